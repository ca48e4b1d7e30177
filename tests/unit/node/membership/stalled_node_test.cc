// A node whose heartbeats are answered while its other commands stall (bugs 307 and 308).
#include "base/coverage.h"
#include "support/key_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class StalledNodeTest : public KeyFixture {
 protected:
  // `first_` has an unsynced write, and `second_` has the file open.
  void PrepareWriter() {
    reader_ = OpenFile(second_, O_RDONLY);
    writer_ = OpenFile(first_, O_WRONLY);
    ASSERT_OK(Run(first_.Write(root_, writer_, 0, Bytes(3, 'n'))));
    TakeBranchCounts();
  }
  void StallFirstCommands(Command::Kind kind) {
    InterceptFirst([kind](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.kind == kind && command.priority != Priority::kHeartbeat;
    });
  }
  void StallRequestPolls() {
    const SectorNumber sector =
        first_.GetSuperblock().GetRequestListAddress(FindFirstSlot()).sector;
    InterceptFirst([sector](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.kind == Command::Kind::kRead && command.sector == sector;
    });
  }

  // Repeats timeouts, as KernelCache does.
  Task<Status> HandlePageFault() {
    for (;;) {
      const Result<PreparedPages> pages = co_await second_.PreparePageRead(reader_, false);
      if (!HasErrorCode(pages, ETIMEDOUT)) {
        co_return pages.map([](const PreparedPages&) {});
      }
    }
  }
  void ExpectSuccessAfterTakeover(Task<Status> call) {
    const auto status = world_.Start(process_, std::move(call));
    ASSERT_TRUE(world_.RunUntil([&] { return status->has_value(); }, kLeasePeriod));
    EXPECT_THAT(status->value(), Succeeds());
    EXPECT_EQ(GetBranchCount("membership.takeover"), 1);
  }
  void ExpectWritesSurvive() {
    Heal();
    EXPECT_EQ(GetBranchCount("membership.takeover"), 0);
    EXPECT_THAT(Run(first_.Sync(writer_)), Succeeds());
    EXPECT_EQ(ReadText(second_, "file"), "nnn");
  }

  FileHandle reader_ = 0;
  FileHandle writer_ = 0;
};

TEST_P(StalledNodeTest, PageFaultBesideStalledWritesEndsWithinALeasePeriod) {
  PrepareWriter();
  StallFirstCommands(Command::Kind::kWrite);
  ExpectSuccessAfterTakeover(HandlePageFault());
  Heal();
  EXPECT_EQ(RunForErrno(first_.Sync(writer_)), EIO);
  EXPECT_EQ(ReadText(first_, "file"), "old");
}

TEST_P(StalledNodeTest, PageFaultBesideStalledCompareAndWritesEndsWithinALeasePeriod) {
  PrepareWriter();
  StallFirstCommands(Command::Kind::kCompareAndWrite);
  ExpectSuccessAfterTakeover(HandlePageFault());
}

TEST_P(StalledNodeTest, CloseBesideStalledPollsSucceedsWithinALeasePeriod) {
  writer_ = OpenFile(second_, O_WRONLY);
  ASSERT_OK(Run(Append(second_, writer_, "er")));
  StallRequestPolls();
  OpenFile(first_, O_RDONLY);
  TakeBranchCounts();
  ExpectSuccessAfterTakeover(second_.Flush(writer_));
}

TEST_P(StalledNodeTest, PushAfterTheCommitEndsWithinALeasePeriod) {
  OpenFile(first_, O_RDONLY);
  writer_ = OpenFile(second_, O_WRONLY | O_SYNC);
  lun_.SetInterceptor([this](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.initiator == "first" && command.priority != Priority::kHeartbeat &&
                   ReadStoredInode().size > 3;
  });
  TakeBranchCounts();
  ExpectSuccessAfterTakeover(Append(second_, writer_, "er"));
}

TEST_P(StalledNodeTest, StallThatEndsInTimeLosesNothing) {
  PrepareWriter();
  StallFirstCommands(Command::Kind::kCompareAndWrite);
  const auto fault = world_.Start(process_, HandlePageFault());
  world_.RunFor(15s);
  EXPECT_GT(GetBranchCount("membership.heartbeat_withheld"), 0);
  ExpectWritesSurvive();
  EXPECT_THAT(fault->value(), Succeeds());
}

TEST_P(StalledNodeTest, CallsWithARetryableErrorCauseNoTakeover) {
  PrepareWriter();
  StallFirstCommands(Command::Kind::kCompareAndWrite);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(RunForErrno(second_.Open(root_, file_, O_RDONLY)), ETIMEDOUT);
  }
  ExpectWritesSurvive();
}

TEST_P(StalledNodeTest, StallOnAllNodesCausesNoTakeover) {
  const OpenedFile other = OpenAndAppend(second_, "other", "unsynced");
  PrepareWriter();
  lun_.SetInterceptor([](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.kind == Command::Kind::kWrite;
  });
  const auto sync = world_.Start(process_, second_.Sync(other.handle));
  const auto fault = world_.Start(process_, HandlePageFault());
  world_.RunFor(kLeasePeriod * 3 / 2);
  ExpectWritesSurvive();
}

TEST_P(StalledNodeTest, SlowCommandsCauseNoTakeover) {
  lun_.GetOptions().command_timeout = first_.GetSuperblock().GetTiming().command_timeout;
  for (const Duration heartbeat_delay : {0s, 10s}) {
    SCOPED_TRACE(heartbeat_delay / 1s);
    PrepareWriter();
    InterceptFirst([heartbeat_delay](const LunCommand& command, CommandPlan& plan) {
      plan.request_delay = command.priority == Priority::kHeartbeat ? heartbeat_delay : 10s;
    });
    const auto fault = world_.Start(process_, HandlePageFault());
    world_.RunFor(4 * kLeasePeriod);
    ExpectWritesSurvive();
    EXPECT_THAT(fault->value(), Succeeds());
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, StalledNodeTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
