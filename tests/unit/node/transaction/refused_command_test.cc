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

class RefusedRollbackTest : public RefusedCommandTest {
 protected:
  // Creates `file_count` files. The device then accepts one intent in each inode, and refuses its
  // commit and its rollback with `status`.
  std::vector<InodeId> CreateFilesAndRefuseRollbacks(size_t file_count, IoStatus status) {
    std::vector<InodeId> ids;
    for (size_t index = 0; index < file_count; ++index) {
      ids.push_back(WriteDurably(first_, std::to_string(index), "text"));
      swap_counts_[ids.back().GetAddress().sector] = 0;
    }
    world_.RunFor(kLeasePeriod);
    healthy_ = OpenAndAppend(first_, "healthy", "unsynced").handle;
    // A rejoin must be able to close the journal.
    const Instant journal_fault_end = world_.Now() + 100ms;
    InterceptFirst([=, this](const LunCommand& command, CommandPlan& plan) {
      const auto found = swap_counts_.find(command.sector);
      if (IsCommit(command)) {
        plan.is_refused = world_.Now() < journal_fault_end;
      } else if (command.kind == Command::Kind::kCompareAndWrite && found != swap_counts_.end()) {
        plan.is_refused = ++found->second > 1;
      }
      plan.refusal_status = status;
    });
    return ids;
  }

  std::map<SectorNumber, int> swap_counts_;
};

TEST_P(RefusedRollbackTest, FullThinPoolDoesNotEndTheIncarnation) {
  const std::vector<InodeId> ids =
      CreateFilesAndRefuseRollbacks(2 * Journal::kMaxUncommittedCount, IoStatus::kNoSpace);
  for (const InodeId id : ids) {
    ASSERT_EQ(RunForErrno(first_.SetAttributes(root_, id, {.mode = 0600})), ENOSPC);
  }
  Heal();
  ExpectHealthyFileIntact();
  for (const InodeId id : ids) {
    EXPECT_EQ(Run(second_.GetAttributes(id))->mode, S_IFREG | 0666);
    EXPECT_EQ(RunForErrno(first_.SetAttributes(root_, id, {.mode = 0600})), 0);
  }
}

TEST_P(RefusedRollbackTest, MediumErrorsInMoreThanHalfOfTheJournalEntriesEndTheIncarnation) {
  const std::vector<InodeId> ids =
      CreateFilesAndRefuseRollbacks(Journal::kMaxUncommittedCount / 2 + 1, IoStatus::kFailed);
  for (const InodeId id : ids) {
    ASSERT_NE(RunForErrno(first_.SetAttributes(root_, id, {.mode = 0600})), 0);
  }
  Heal();
  EXPECT_EQ(RunForErrno(first_.Sync(healthy_)), EIO);
  EXPECT_EQ(ChangeMode(), 0);
}

INSTANTIATE_TEST_SUITE_P(Fencing, RefusedRollbackTest, testing::Bool(), GetFencingModeName);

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
