#include "node/file/data_reader.h"
#include "node/transaction/record_reader.h"
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// `first_` has cached the inode of "damaged", and has unsynced writes to "healthy".
class RefusedCommandTest : public NodePairTest {
 protected:
  void SetUp() override {
    NodePairTest::SetUp();
    damaged_ = WriteDurably(first_, "damaged", "text");
    healthy_ = OpenAndAppend(first_, "healthy", "unsynced").handle;
  }

  void RefuseInode(std::optional<Command::Kind> kind = std::nullopt) {
    InterceptFirst([this, kind](const LunCommand& command, CommandPlan& plan) {
      plan.is_refused = command.sector == damaged_.GetAddress().sector &&
                        command.kind == kind.value_or(command.kind);
    });
  }
  int ChangeMode() { return RunForErrno(first_.SetAttributes(root_, damaged_, {.mode = 0600})); }
  void ExpectHealthyFileIntact() {
    EXPECT_EQ(RunForErrno(first_.Sync(healthy_)), 0);
    EXPECT_EQ(ReadText(second_, "healthy"), "unsynced");
  }

  InodeId damaged_;
  FileHandle healthy_ = 0;
};

TEST_P(RefusedCommandTest, BadInodeSectorFailsOnlyItsOwnFile) {
  for (const std::optional<Command::Kind> kind :
       {std::optional(Command::Kind::kCompareAndWrite), std::optional<Command::Kind>()}) {
    RefuseInode(kind);
    for (size_t count = 0; count < 2 * Journal::kMaxUncommittedCount; ++count) {
      ASSERT_EQ(ChangeMode(), EIO);
    }
  }
  ExpectHealthyFileIntact();
}

TEST_P(RefusedCommandTest, RefusedIntentThatReachedTheMediumNeverCommits) {
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == damaged_.GetAddress().sector;
    if (plan.is_refused && command.kind == Command::Kind::kCompareAndWrite) {
      lun_.GetStore().Write(command.sector, command.data);
      world_.Schedule({}, [this] { RefuseInode(); });
    }
  });
  EXPECT_EQ(ChangeMode(), EIO);
  ExpectHealthyFileIntact();
  EXPECT_EQ(Run(second_.GetAttributes(damaged_))->mode, S_IFREG | 0666);
  Heal();
  WriteDurably(first_, "later", "text");
  EXPECT_EQ(Run(first_.GetAttributes(damaged_))->mode, S_IFREG | 0666);
  EXPECT_EQ(ChangeMode(), 0);
}

TEST_P(RefusedCommandTest, RefusedCommitFailsOnlyItsTransaction) {
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = IsCommit(command);
  });
  EXPECT_EQ(ChangeMode(), EIO);
  InterceptFirst([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  ExpectHealthyFileIntact();
  EXPECT_EQ(Run(second_.GetAttributes(damaged_))->mode, S_IFREG | 0666);
}

TEST_P(RefusedCommandTest, WriteLockIsReleasedAfterATransientReadError) {
  OpenAndAppend(first_, "damaged", "", O_TRUNC);
  ASSERT_OK(Run(second_.SetAttributes(root_, damaged_, {.mode = 0640})));
  RefuseInode(Command::Kind::kRead);
  world_.RunFor(5s);
  Heal();
  EXPECT_EQ(RunForErrno(second_.GetAttributes(damaged_)), 0);
}

INSTANTIATE_TEST_SUITE_P(Fencing, RefusedCommandTest, testing::Bool(), GetFencingModeName);

// Metadata that is wrong although its checksum is right.
using InvalidMetadataTest = NodePairTest;

TEST_P(InvalidMetadataTest, IntentOfAnIncarnationBeyondTheJournalTableCausesNoRead) {
  const RecordAddress address = WriteDurably(first_, "file", "text").GetAddress();
  const Superblock& superblock = first_.GetSuperblock();
  lun_.GetStore().Write(address.sector, EncodeRecord({address.allocation_id,
                                                      {Incarnation(UINT32_MAX), 1},
                                                      EncodeBody(Inode()),
                                                      EncodeBody(Inode())},
                                                     superblock.volume_key, address.sector));
  InterceptFirst([&](const LunCommand& command, CommandPlan& /*plan*/) {
    EXPECT_LT(command.sector, first_device_.GetEndSector());
  });
  Volume volume(process_, first_device_, superblock);
  RecordReader reader(volume);
  EXPECT_TRUE(HasErrorKind(Run(reader.Read(address)), ErrorKind::kCorruption));
}

TEST_P(InvalidMetadataTest, CachedExtentDoesNotServeALongerOneWithItsChecksum) {
  const InodeId id = WriteDurably(first_, "file", "text");
  Volume volume(process_, first_device_, first_.GetSuperblock());
  RecordReader records(volume);
  DataReader reader(volume);
  Extent extent = Run(records.ReadValue<Inode>(id.GetAddress()))->extents.at(0);
  Bytes byte(1);
  ASSERT_OK(Run(reader.ReadExtent(extent, 0, byte, Priority::kData)));
  ++extent.block_count;
  EXPECT_TRUE(HasErrorKind(Run(reader.ReadExtent(extent, kBlockSize, byte, Priority::kData)),
                           ErrorKind::kChecksumMismatch));
}

INSTANTIATE_TEST_SUITE_P(Fencing, InvalidMetadataTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
