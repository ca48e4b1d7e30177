// On a full volume, `first_` replaces blocks while `second_` takes every block that becomes free.
#include "node/space/reserves.h"
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

class NodeReserveTest : public NodePairTest {
 protected:
  // Calls `change_file` on files that have an extended attribute and `extent_count` extents.
  void ExpectConstantReserve(uint64_t extent_count, std::function<int(InodeId)> change_file) {
    // Keeps the files out of the group whose reserve is used first.
    for (int index = 0; index < 8; ++index) {
      WriteDurably(first_, fmt::format("archive-{}", index), std::string(kMaxTransferSize, '\0'));
    }
    std::vector<InodeId> files;
    while (files.size() < 4 * kNodeReserveSize) {
      const OpenedFile file = OpenAndAppend(first_, std::to_string(files.size()), "");
      for (uint64_t index = 0; index < extent_count; ++index) {
        ASSERT_OK(Run(first_.Write(root_, file.handle, 2 * index * kBlockSize, Bytes(2, 'x'))));
      }
      ASSERT_OK(Run(first_.Sync(file.handle)));
      first_.Release(file.handle);
      files.push_back(file.attributes.id);
      ASSERT_EQ(SetExtendedAttribute(files.back(), 1), 0);
    }
    const FileHandle filler = OpenAndAppend(second_, "filler", "").handle;
    FillVolume(filler, kMaxTransferSize);
    const uint64_t initial_count = FillVolume(filler, kBlockSize);
    // `second_` wins each race for a block in the bitmap.
    InterceptFirst([](const LunCommand& /*command*/, CommandPlan& plan) {
      plan.request_delay = std::chrono::milliseconds(100);
    });
    world_.Start(process_, RetryWrites(filler));
    for (const InodeId id : files) {
      ASSERT_EQ(change_file(id), 0);
      world_.RunFor(kLeasePeriod / 10);
      ASSERT_GE(Run(second_.GetSpaceStatistics()).value().free_block_count + kNodeReserveSize,
                initial_count);
    }
  }

  int SetExtendedAttribute(InodeId id, size_t size) {
    return RunForErrno(
        first_.SetExtendedAttribute(root_, id, "user.name", std::string(size, 'x'), 0));
  }
  int TruncateFile(InodeId id, uint64_t size) {
    return RunForErrno(first_.SetAttributes(root_, id, {.size = size}));
  }

 private:
  Task<> RetryWrites(FileHandle handle) {
    for (const std::string data(kBlockSize, '\0');;) {
      std::ignore = co_await Append(second_, handle, data);
    }
  }

  // Returns the free block count afterwards.
  uint64_t FillVolume(FileHandle handle, size_t write_size) {
    while (Run(Append(second_, handle, std::string(write_size, '\0')))) {
    }
    return Run(second_.GetSpaceStatistics()).value().free_block_count;
  }
};

TEST_P(NodeReserveTest, PartialTruncationsKeepIt) {
  ExpectConstantReserve(1, [this](InodeId id) { return TruncateFile(id, 1); });
}

TEST_P(NodeReserveTest, TruncationsThroughGarbageInodesKeepIt) {
  ExpectConstantReserve(Inode::kMaxExtentCount + 1,
                        [this](InodeId id) { return TruncateFile(id, 0); });
}

TEST_P(NodeReserveTest, ExtendedAttributeChangesKeepIt) {
  ExpectConstantReserve(0, [this](InodeId id) { return SetExtendedAttribute(id, 2); });
}

INSTANTIATE_TEST_SUITE_P(Fencing, NodeReserveTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
