// The fixture of the tests of Publish and of unnamed files.
#pragma once

#include "support/node_pair_fixture.h"
#include "testing/simulator/offline_tools.h"
#include "testing/simulator/random.h"

namespace diskbound {

class PublicationTest : public NodePairTest {
 protected:
  static Bytes GenerateBytes(size_t size) {
    Bytes bytes(size);
    Random(size).FillBytes(bytes);
    return bytes;
  }

  // Reads through `second_`. Returns nothing if the entry does not exist.
  std::optional<Bytes> ReadOnPeer(const EntryName& entry) {
    const Result<Attributes> attributes = Run(second_.Lookup(root_, entry));
    if (HasErrorCode(attributes, ENOENT)) {
      return std::nullopt;
    }
    const FileHandle handle = Run(second_.Open(root_, attributes.value().id, O_RDONLY)).value();
    Bytes contents(Run(second_.GetAttributes(attributes->id)).value().size + 1);
    contents.resize(Run(second_.Read(handle, 0, contents)).value());
    second_.Release(handle);
    return contents;
  }

  // Counts the commands of `first_` other than reads and heartbeats.
  void StartCounting() {
    InterceptFirst([this](const LunCommand& command, CommandPlan& /*plan*/) {
      if (command.priority != Priority::kHeartbeat) {
        write_count_ += command.kind == Command::Kind::kWrite ? 1 : 0;
        swap_count_ += command.kind == Command::Kind::kCompareAndWrite ? 1 : 0;
      }
    });
  }

  // Checks, after reclamation and an unmount, that only `inode_count` linked inodes remain.
  void ExpectCleanVolume(uint64_t inode_count) {
    Heal();
    ASSERT_OK(Run(first_.Unmount()));
    ASSERT_OK(Run(second_.Unmount()));
    const CheckReport report = CheckStore(lun_.GetStore(), /*verify_data=*/true).value();
    EXPECT_EQ(report.used_inode_count, inode_count);
    EXPECT_EQ(report.orphan_inode_count, 0);
  }

  const Credentials user_ = {.uid = 1000, .gid = 1000};
  size_t write_count_ = 0;
  size_t swap_count_ = 0;
};

}  // namespace diskbound
