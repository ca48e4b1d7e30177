#include <gtest/gtest-spi.h>

#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

// `first_` has unsynced writes to "file", and has just become unresponsive. `peer_handle_` is a
// handle of `second_` from before those writes.
class LossMarkTest : public NodePairTest {
 protected:
  static constexpr const char* kMarkName = "user.diskbound.lost_writes";

  void SetUp() override {
    NodePairTest::SetUp();
    id_ = WriteDurably(first_, "file", "synced");
    peer_handle_ = Open(second_);
    writer_handle_ = OpenAndOverwrite(first_);
    StallFirst();
  }

  void WaitForTakeover() { world_.RunFor(kLeasePeriod); }
  void RejoinAfterTakeover() {
    WaitForTakeover();
    Heal();
    first_.Release(writer_handle_);
  }
  FileHandle Open(Filesystem& node, int flags = O_RDWR) {
    return Run(node.Open(root_, id_, flags)).value();
  }
  FileHandle OpenAndOverwrite(Filesystem& node, int flags = O_RDWR) {
    const FileHandle handle = Open(node, flags);
    CHECK(Run(node.Write(root_, handle, 0, Bytes{'S'})));
    return handle;
  }
  // The commands after the data of an O_SYNC write arrive `request_delay` late.
  void ExpectNoLossOfRunningWrite(Duration request_delay) {
    Heal();
    const FileHandle handle = OpenAndOverwrite(first_, O_RDWR | O_SYNC);
    // A heartbeat reveals the takeover while the data write is still in flight.
    bool has_write_started = false;
    InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
      if (command.kind == Command::Kind::kWrite) {
        has_write_started = true;
        plan.reply_delay = kLeasePeriod * 5 / 4;
      } else if (has_write_started) {
        plan.request_delay = request_delay;
      }
    });
    const auto write = world_.Start(process_, Append(first_, handle, " second"));
    world_.RunFor(kLeasePeriod * 9 / 10);
    Heal();
    ASSERT_TRUE(has_write_started && write->has_value());
    EXPECT_EQ(Sync(first_, handle), 0);
    EXPECT_EQ(Rename(first_), 0);
    EXPECT_EQ(ReadText(second_, "published"), **write ? "Synced second" : "Synced");
  }
  int Rename(Filesystem& node) {
    return RunForErrno(
        node.Rename(root_, MakeName("file"), MakeName("published"), RenameMode::kReplace));
  }
  int Link(Filesystem& node) { return RunForErrno(node.Link(root_, id_, MakeName("link"))); }
  int Sync(Filesystem& node, FileHandle handle) { return RunForErrno(node.Sync(handle)); }
  int RemoveMark(Filesystem& node, const Credentials& caller = {}) {
    return RunForErrno(node.RemoveExtendedAttribute(caller, id_, kMarkName));
  }
  void RefuseDataWritesOfFirst() {
    InterceptFirst([](const LunCommand& command, CommandPlan& plan) {
      plan.is_refused = command.kind == Command::Kind::kWrite;
      plan.refusal_status = IoStatus::kNoSpace;
    });
  }

  InodeId id_;
  FileHandle peer_handle_ = 0;
  FileHandle writer_handle_ = 0;
};

TEST_P(LossMarkTest, EveryRenameAndLinkFailsOnEveryNode) {
  RejoinAfterTakeover();
  for (Filesystem* node : {&second_, &first_, &second_, &first_}) {
    EXPECT_EQ(Rename(*node), EIO);
    EXPECT_EQ(Link(*node), EIO);
    EXPECT_EQ(ReadText(*node, "file"), "synced");
  }
}

TEST_P(LossMarkTest, LinkFailsOnANodeWithoutAHandle) {
  second_.Release(peer_handle_);
  RejoinAfterTakeover();
  EXPECT_EQ(Link(second_), EIO);
  // The next holder of the write lock replaces the void lock by the mark.
  const FileHandle handle = OpenAndOverwrite(first_);
  ASSERT_EQ(Sync(first_, handle), 0);
  EXPECT_EQ(Link(second_), EIO);
}

TEST_P(LossMarkTest, SyncReportsTheLossOnceAndOnlyThroughAnOlderHandle) {
  EXPECT_EQ(Sync(second_, peer_handle_), EIO);
  EXPECT_EQ(Sync(second_, peer_handle_), 0);
  EXPECT_EQ(Sync(second_, OpenAndOverwrite(second_)), 0);
  EXPECT_EQ(Sync(second_, peer_handle_), 0);
  EXPECT_EQ(Rename(second_), EIO);
}

TEST_P(LossMarkTest, SyncReportsASecondLossOfAMarkedFile) {
  RejoinAfterTakeover();
  const FileHandle handle = Open(second_);
  EXPECT_EQ(Sync(second_, peer_handle_), EIO);
  OpenAndOverwrite(first_);
  StallFirst();
  EXPECT_EQ(Sync(second_, handle), EIO);
  EXPECT_EQ(Sync(second_, peer_handle_), EIO);
}

TEST_P(LossMarkTest, SyncReportsALossUnderALockThatPrecedesTheOpen) {
  Heal();
  OpenAndOverwrite(first_);
  const auto open = world_.Start(process_, second_.Open(root_, id_, O_RDONLY));
  // Each commit keeps the lock and begins an epoch, which ends the wait of Open.
  const FileHandle synchronous_handle = Open(first_, O_RDWR | O_SYNC);
  ASSERT_OK(Run(Append(first_, synchronous_handle, " committed")));
  while (!open->has_value()) {
    ASSERT_OK(Run(first_.Write(root_, writer_handle_, 0, Bytes{'T'})));
    world_.RunFor(std::chrono::milliseconds(1));
  }
  ASSERT_OK(Run(Append(first_, writer_handle_, " lost")));
  StallFirst();
  EXPECT_EQ(Sync(second_, open->value().value()), EIO);
}

TEST_P(LossMarkTest, AppendKeepsAnUnreportedMark) {
  WaitForTakeover();
  ASSERT_OK(Run(Append(second_, Open(second_), " later")));
  EXPECT_EQ(Rename(second_), EIO);
}

TEST_P(LossMarkTest, AppendKeepsTheMarkOfALossThatFollowedTheReport) {
  RejoinAfterTakeover();
  ASSERT_EQ(Rename(second_), EIO);
  OpenAndOverwrite(first_);
  StallFirst();
  WaitForTakeover();
  ASSERT_OK(Run(Append(second_, Open(second_), " later")));
  EXPECT_EQ(Rename(second_), EIO);
}

TEST_P(LossMarkTest, AppendClearsAReportedMarkButNotTheReportToAnOlderHandle) {
  WaitForTakeover();
  ASSERT_EQ(Rename(second_), EIO);
  // The append finds the lock held.
  ASSERT_OK(Run(Append(second_, OpenAndOverwrite(second_), " later")));
  EXPECT_EQ(Rename(second_), 0);
  EXPECT_EQ(Sync(second_, peer_handle_), EIO);
}

TEST_P(LossMarkTest, FailedAppendKeepsTheMark) {
  RejoinAfterTakeover();
  ASSERT_EQ(Rename(first_), EIO);
  RefuseDataWritesOfFirst();
  EXPECT_EQ(RunForErrno(Append(first_, Open(first_, O_RDWR | O_SYNC), "refused")), ENOSPC);
  Heal();
  EXPECT_EQ(Rename(second_), EIO);
}

TEST_P(LossMarkTest, RewriteOnAPeerClearsTheLossForEveryNode) {
  RejoinAfterTakeover();
  WriteDurably(second_, "file", "rewritten");
  EXPECT_EQ(Rename(first_), 0);
  EXPECT_EQ(Sync(second_, peer_handle_), 0);
}

TEST_P(LossMarkTest, UserWithWritePermissionRemovesTheMark) {
  WaitForTakeover();
  ASSERT_OK(Run(second_.SetAttributes(root_, id_, {.mode = 0644})));
  EXPECT_EQ(RemoveMark(second_, {.uid = 1, .gid = 1}), EACCES);
  EXPECT_EQ(RunForErrno(second_.SetExtendedAttribute(root_, id_, kMarkName, "", 0)), EPERM);
  EXPECT_EQ(RemoveMark(second_), 0);
  EXPECT_EQ(RemoveMark(second_), ENODATA);
  EXPECT_EQ(Rename(second_), 0);
}

TEST_P(LossMarkTest, FileThatWasSyncedRepeatedlyIsNotMarked) {
  Heal();
  for (int count = 0; count < 3; ++count) {
    ASSERT_OK(Run(Append(first_, writer_handle_, "more")));
    ASSERT_EQ(Sync(first_, writer_handle_), 0);
  }
  StallFirst();
  WaitForTakeover();
  EXPECT_EQ(Rename(second_), 0);
}

TEST_P(LossMarkTest, UnacknowledgedSynchronousWriteIsNoLoss) {
  Heal();
  const FileHandle handle = OpenAndOverwrite(first_, O_RDWR | O_SYNC);
  StallFirst();
  const auto write = world_.Start(process_, Append(first_, handle, " second"));
  WaitForTakeover();
  Heal();
  ASSERT_TRUE(write->has_value());
  EXPECT_EQ(Sync(first_, handle), 0);
  EXPECT_EQ(Rename(first_), 0);
  EXPECT_EQ(ReadText(second_, "published"), **write ? "Synced second" : "Synced");
}

TEST_P(LossMarkTest, UnacknowledgedSynchronousWriteThatOutlastsTheIncarnationIsNoLoss) {
  ExpectNoLossOfRunningWrite(kLeasePeriod);
}

TEST_P(LossMarkTest, UnacknowledgedSynchronousWriteThatIsRevokedBeforeItsTimeoutIsNoLoss) {
  ExpectNoLossOfRunningWrite(kLeasePeriod * 7 / 8);
}

// Bug 3502.
TEST_P(LossMarkTest, FileThatWasClosedEmptyIsNotMarked) {
  Heal();
  const FileHandle handle = Run(first_.Create(root_, MakeName("empty"), 0644, O_WRONLY))->handle;
  ASSERT_EQ(RunForErrno(first_.Flush(handle)), 0);
  StallFirst();
  WaitForTakeover();
  EXPECT_EQ(RunForErrno(second_.Rename(root_, MakeName("empty"), MakeName("published"),
                                       RenameMode::kReplace)),
            0);
}

TEST_P(LossMarkTest, CleanLockOfOneIncarnationDoesNotHideTheLossOfAnother) {
  Heal();
  OpenAndOverwrite(first_, O_RDWR | O_SYNC);
  StallFirst();
  RejoinAfterTakeover();
  ASSERT_EQ(Sync(first_, OpenAndOverwrite(first_)), 0);
  ASSERT_EQ(Link(second_), 0);
  OpenAndOverwrite(second_);
  lun_.SetInterceptor([](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.initiator == "second";
  });
  WaitForTakeover();
  EXPECT_EQ(Rename(first_), EIO);
}

TEST_P(LossMarkTest, FailedSynchronousWriteDoesNotSilentlyDiscardEarlierWrites) {
  Heal();
  const FileHandle synchronous_handle = Open(first_, O_RDWR | O_SYNC);
  ASSERT_OK(Run(Append(first_, writer_handle_, " accepted")));
  RefuseDataWritesOfFirst();
  EXPECT_EQ(RunForErrno(Append(first_, synchronous_handle, " refused")), ENOSPC);
  Heal();
  EXPECT_EQ(Sync(first_, writer_handle_), 0);
  EXPECT_EQ(ReadText(second_, "file"), "Synced accepted");
  EXPECT_EQ(Rename(second_), 0);
}

TEST_P(LossMarkTest, TruncatingOpenNeedsNoJournalAfterItsCommit) {
  Heal();
  OpenAndOverwrite(second_);
  // The first commit takes the write lock, and the second truncates.
  int commit_count = 0;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    commit_count += IsCommit(command) ? 1 : 0;
    const Superblock& superblock = first_.GetSuperblock();
    plan.is_refused = commit_count >= 2 && command.kind == Command::Kind::kRead &&
                      command.sector >= superblock.GetJournalTableSector() &&
                      command.sector < superblock.GetJournalTableEnd();
  });
  ASSERT_OK(Run(first_.Open(root_, id_, O_WRONLY | O_TRUNC)));
  Heal();
  EXPECT_EQ(ReadText(second_, "file"), "");
}

// Bug 214: after its commit, the node reads the key table to push the size.
TEST_P(LossMarkTest, OpenBugTruncatingOpenFailsAfterItsCommit) {
  Heal();
  OpenAndOverwrite(second_);
  int commit_count = 0;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    commit_count += IsCommit(command) ? 1 : 0;
    plan.is_refused = commit_count >= 2 && command.kind == Command::Kind::kRead;
  });
  const int open_errno = RunForErrno(first_.Open(root_, id_, O_WRONLY | O_TRUNC));
  // Any other error would deny the effect.
  ASSERT_THAT(open_errno, testing::AnyOf(0, EIO));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(open_errno, 0), "open_errno");
  Heal();
  EXPECT_EQ(ReadText(second_, "file"), "");
}

INSTANTIATE_TEST_SUITE_P(Fencing, LossMarkTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
