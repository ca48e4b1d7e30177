#include "infrastructure/disk_server/server_fixture.h"
#include "testing/disk_server/service_queue.h"

namespace diskbound {
namespace {

using enum IoStatus;
using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(ServiceQueueTest, ResourcesOverlapButNothingOvertakes) {
  disk_server::ServiceQueue queue;
  queue.SetLimits(1'000'000, 100);
  EXPECT_EQ(queue.Enqueue(0ms, 5000, false).departure, 5ms);
  EXPECT_EQ(queue.Enqueue(0ms, 1000, true).departure, 16ms);
  EXPECT_EQ(queue.Enqueue(0ms, 1000, false).departure, 16ms);
  EXPECT_EQ(queue.Enqueue(0ms, 13'000, false).departure, 20ms);
  EXPECT_EQ(queue.Enqueue(1s, 1000, false).departure, 1001ms);  // Idle time earns no credit.
}

TEST(ServiceQueueTest, CompareAndWriteCountsAsTwoCommands) {
  disk_server::ServiceQueue queue;
  queue.SetLimits(1'000'000, 0, 100);
  EXPECT_EQ(queue.Enqueue(0ms, 1000, false).departure, 11ms);
  EXPECT_EQ(queue.Enqueue(0ms, 1000, true).departure, 31ms);
  EXPECT_EQ(queue.Enqueue(0ms, 1000, false).departure, 41ms);
}

class DiskFaultTest : public ServerFixture {
 protected:
  DiskFaultTest() {
    options_.trace_path = directory_.GetPath() / "trace";
    options_.has_reservations = true;
    StartServer();
  }

  // Tests assert only lower bounds, which hold on any machine.
  Duration MeasureCompareAndWrites(BlockDevice& device, size_t count) {
    const Sector zeros{};
    const Instant start_time = loop_.Now();
    std::vector<Task<IoStatus>> commands;
    while (commands.size() < count) {
      commands.push_back(device.CompareAndWrite(SectorNumber(0), zeros, zeros));
    }
    EXPECT_THAT(loop_.Run(WhenAll(std::move(commands))), testing::Each(kOk));
    return loop_.Now() - start_time;
  }

  void SetProfile(const disk_server::Profile& profile) {
    SendControl({{"action", "profile"}, {"profile", profile}});
  }
  void ClearFaults() { ASSERT_THAT(disk_server::ClearFaults(location_), Succeeds()); }
};

TEST_F(DiskFaultTest, ProfileDelaysCommandsAndCountsBusyTime) {
  BlockDevice& device = Connect("node");
  SetProfile({.latency_ns = 300'000});
  for (int iteration = 0; iteration < 200; ++iteration) {
    ASSERT_GE(MeasureCompareAndWrites(device, 1), 300us);
  }
  SetProfile({.caw_rate = 1000});
  EXPECT_GE(MeasureCompareAndWrites(device, 50), 50ms);
  SetProfile({.bandwidth = 1'024'000});
  EXPECT_GE(MeasureCompareAndWrites(device, 40), 40ms);
  SetProfile({.command_rate = 1000});
  EXPECT_GE(MeasureCompareAndWrites(device, 20), 40ms);
  const auto total = GetValue(disk_server::FetchCounters(location_)).total;
  EXPECT_EQ(Duration(total.caw_busy_ns), 50ms);
  EXPECT_EQ(Duration(total.transfer_busy_ns), 40ms);
}

TEST_F(DiskFaultTest, RulesAddLatencyJitterAndLimits) {
  BlockDevice& device = Connect("node");
  AddFault({.latency_ns = 20'000'000});
  AddFault({.caw_rate = 1000});
  EXPECT_GE(MeasureCompareAndWrites(device, 30), 50ms);
  ClearFaults();
  AddFault({.jitter_ns = 40'000'000});
  EXPECT_GE(MeasureCompareAndWrites(device, 60), 20ms);
}

TEST_F(DiskFaultTest, RuleSelectsByInitiatorKindSectorAndCount) {
  BlockDevice& selected = Connect("selected");
  AddFault({.initiator = "selected",
            .kinds = {"write"},
            .first_sector = 10,
            .last_sector = 11,
            .skip_count = 1,
            .count = 2,
            .fail = true});
  EXPECT_EQ(Write(selected, SectorNumber(10), 1), kOk);
  EXPECT_EQ(Write(Connect("other"), SectorNumber(10), 2), kOk);
  EXPECT_EQ(CompareAndWrite(selected, SectorNumber(10), 2, 3), kOk);
  EXPECT_EQ(Write(selected, SectorNumber(9), 4), kOk);
  EXPECT_EQ(Write(selected, SectorNumber(12), 4), kOk);
  EXPECT_EQ(Write(selected, SectorNumber(11), 4), kFailed);
  EXPECT_EQ(loop_.Run(selected.Write(SectorNumber(9), std::vector<uint8_t>(2 * kSectorSize))),
            kFailed);
  EXPECT_EQ(Read(selected, SectorNumber(10)), 3);
  EXPECT_EQ(Write(selected, SectorNumber(10), 5), kOk);
}

TEST_F(DiskFaultTest, FullPoolRefusesWritesAndServesReads) {
  BlockDevice& device = Connect("node");
  EXPECT_EQ(Write(device, SectorNumber(10), 1), kOk);
  ASSERT_THAT(RunDiskbound({"fault", location_, "--no-space", "--count", "2"}), ExitsWith(0));
  EXPECT_EQ(Write(device, SectorNumber(10), 2), IoStatus::kNoSpace);
  EXPECT_EQ(Read(device, SectorNumber(10)), 1);
  EXPECT_EQ(CompareAndWrite(device, SectorNumber(10), 1, 3), IoStatus::kNoSpace);
  EXPECT_EQ(CompareAndWrite(device, SectorNumber(10), 1, 4), kOk);
  EXPECT_THAT(RunDiskbound({"fault", location_, "--no-space", "--kind", "read"}).standard_error,
              testing::HasSubstr("expected write or caw"));
}

TEST_F(DiskFaultTest, DelayedCommandHasNoEffectYetAndBlocksNoOther) {
  BlockDevice& device = Connect("node");
  AddFault({.kinds = {"write"}, .latency_ns = Duration(1h).count()});
  const PendingStatus status = StartWrite(device, SectorNumber(0), 1);
  EXPECT_EQ(Read(device, SectorNumber(0)), 0);
  EXPECT_EQ(*status, std::nullopt);
}

TEST_F(DiskFaultTest, StallEndsWithItsRule) {
  BlockDevice& device = Connect("node");
  AddFault({.kinds = {"write"}, .stall = true});
  const PendingStatus status = StartWrite(device, SectorNumber(0), 1);
  EXPECT_EQ(Read(device, SectorNumber(0)), 0);
  ClearFaults();
  EXPECT_EQ(WaitForStatus(status), kOk);

  const Instant start_time = loop_.Now();
  AddFault({.duration_ns = 100'000'000, .stall = true});
  EXPECT_EQ(Read(device, SectorNumber(0)), 1);
  EXPECT_GE(loop_.Now() - start_time, 100ms);
}

TEST_F(DiskFaultTest, LostReplyLeavesTheCommandExecutedOnce) {
  BlockDevice& device = Connect("node", kShortTimeout);
  AddFault({.count = 1, .drop_reply = true});
  EXPECT_EQ(CompareAndWrite(device, SectorNumber(0), 0, 1), kUnknown);
  EXPECT_EQ(Read(Connect("reader"), SectorNumber(0)), 1);
  EXPECT_THAT(ReadTrace(), ElementsAre("node caw ok", "reader read ok"));
}

TEST_F(DiskFaultTest, HeldCommandsAreReleasedInTheRequestedOrder) {
  BlockDevice& device = Connect("node");
  AddFault({.kinds = {"write"}, .hold = true});
  for (const auto& [order, last_value] : {std::pair("arrival", 2), std::pair("reverse", 1)}) {
    const PendingStatus first = StartWrite(device, SectorNumber(0), 1);
    const PendingStatus second = StartWrite(device, SectorNumber(0), 2);
    WaitForHeldCount(2);
    EXPECT_EQ(SendControl({{"action", "release"}, {"order", order}})["released_count"], 2);
    EXPECT_EQ(WaitForStatus(first), kOk);
    EXPECT_EQ(WaitForStatus(second), kOk);
    EXPECT_EQ(Read(device, SectorNumber(0)), last_value);
  }
}

TEST_F(DiskFaultTest, HeldCommandSurvivesItsSenderItsRuleAndANewLogin) {
  AddFault({.hold = true});
  StartWrite(Connect("node"), SectorNumber(0), 1);
  WaitForHeldCount(1);
  loop_.DestroyTasks();
  devices_.clear();
  ClearFaults();
  BlockDevice& successor = Connect("node");
  EXPECT_EQ(Read(successor, SectorNumber(0)), 0);
  ReleaseHeldCommands();
  EXPECT_EQ(Read(successor, SectorNumber(0)), 1);
}

TEST_F(DiskFaultTest, LateReplyOfATimedOutReadTouchesNoBuffer) {
  BlockDevice& device = Connect("node", kShortTimeout);
  AddFault({.count = 1, .hold = true});
  Sector buffer = MakeSector(7);
  EXPECT_EQ(loop_.Run(device.Read(SectorNumber(0), buffer)), kUnknown);
  ReleaseHeldCommands();
  EXPECT_EQ(Read(device, SectorNumber(0)), 0);
  EXPECT_EQ(buffer, MakeSector(7));
}

TEST_F(DiskFaultTest, DrainAbortsTimedOutCommandsButNotAwaitedOnes) {
  BlockDevice& device = Connect("node", 2s);
  AddFault({.kinds = {"write"}, .hold = true});
  EXPECT_EQ(Write(device, SectorNumber(0), 1), kUnknown);
  const PendingStatus awaited = StartWrite(device, SectorNumber(1), 1);
  ASSERT_THAT(loop_.Run(device.Drain()), Succeeds());
  ReleaseHeldCommands();
  EXPECT_EQ(WaitForStatus(awaited), kOk);
  EXPECT_EQ(Read(device, SectorNumber(0)), 0);
}

TEST_F(DiskFaultTest, DrainEndsOtherConnectionsOfTheSameNameOnly) {
  BlockDevice& earlier = Connect("node");
  BlockDevice& drainer = Connect("node");
  AddFault({.hold = true});
  const std::array statuses = {StartWrite(earlier, SectorNumber(0), 1),
                               StartWrite(Connect("node"), SectorNumber(1), 1),
                               StartWrite(Connect("other"), SectorNumber(2), 1)};
  WaitForHeldCount(3);
  ASSERT_THAT(loop_.Run(drainer.Drain()), Succeeds());
  EXPECT_EQ(WaitForStatus(statuses[0]), kUnknown);
  EXPECT_EQ(WaitForStatus(statuses[1]), kUnknown);
  ClearFaults();
  ReleaseHeldCommands();
  EXPECT_EQ(WaitForStatus(statuses[2]), kOk);
  EXPECT_EQ(Read(earlier, SectorNumber(0)), 0);
  EXPECT_EQ(Read(drainer, SectorNumber(1)), 0);
}

TEST_F(DiskFaultTest, SecondLoginThatReadsDisturbsNothing) {
  BlockDevice& device = Connect("node");
  ASSERT_THAT(loop_.Run(device.Register(1)), Succeeds());
  AddFault({.kinds = {"write"}, .hold = true});
  const PendingStatus status = StartWrite(device, SectorNumber(0), 1);
  WaitForHeldCount(1);
  EXPECT_EQ(Read(Connect("node"), SectorNumber(0)), 0);
  devices_.pop_back();
  ReleaseHeldCommands();
  EXPECT_EQ(WaitForStatus(status), kOk);
}

TEST_F(DiskFaultTest, OnlyRegistrantsWriteWhileThereAreAny) {
  BlockDevice& member = Connect("member");
  BlockDevice& outsider = Connect("outsider");
  EXPECT_EQ(Write(outsider, SectorNumber(0), 1), kOk);
  ASSERT_THAT(loop_.Run(member.Register(7)), Succeeds());
  EXPECT_EQ(Write(outsider, SectorNumber(0), 2), kReservationConflict);
  EXPECT_EQ(CompareAndWrite(Connect("late"), SectorNumber(0), 1, 2), kReservationConflict);
  EXPECT_TRUE(HasErrorCode(loop_.Run(outsider.PreemptAndAbort(7)), EACCES));
  EXPECT_EQ(Read(outsider, SectorNumber(0)), 1);
  EXPECT_EQ(Write(Connect("member"), SectorNumber(0), 3), kOk);  // The key belongs to the name.
  ASSERT_THAT(loop_.Run(member.Register(0)), Succeeds());
  EXPECT_EQ(Write(outsider, SectorNumber(0), 4), kOk);
}

TEST_F(DiskFaultTest, PreemptOfAReplacedKeyDoesNotReportAFence) {
  BlockDevice& peer = Connect("peer");
  BlockDevice& victim = Connect("shared");
  ASSERT_THAT(loop_.Run(peer.Register(1)), Succeeds());
  ASSERT_THAT(loop_.Run(victim.Register(2)), Succeeds());
  ASSERT_THAT(loop_.Run(Connect("shared").Register(3)), Succeeds());
  EXPECT_TRUE(HasErrorCode(loop_.Run(peer.PreemptAndAbort(2)), ENOENT));
  EXPECT_EQ(Write(victim, SectorNumber(0), 1), kOk);
}

TEST_F(DiskFaultTest, PreemptAbortsQueuedCommandsEvenIfTheVictimRegistersAgain) {
  BlockDevice& winner = Connect("winner");
  BlockDevice& victim = Connect("victim");
  ASSERT_THAT(loop_.Run(winner.Register(1)), Succeeds());
  ASSERT_THAT(loop_.Run(victim.Register(2)), Succeeds());
  AddFault({.count = 1, .hold = true});
  StartWrite(victim, SectorNumber(0), 1);
  WaitForHeldCount(1);
  ASSERT_THAT(loop_.Run(winner.PreemptAndAbort(2)), Succeeds());
  EXPECT_EQ(Write(victim, SectorNumber(0), 2), kReservationConflict);
  ASSERT_THAT(loop_.Run(victim.Register(3)), Succeeds());
  ASSERT_THAT(loop_.Run(winner.PreemptAndAbort(2)), Succeeds());
  ReleaseHeldCommands();
  EXPECT_EQ(CompareAndWrite(victim, SectorNumber(0), 0, 3), kOk);
  EXPECT_THAT(ReadTrace(),
              ElementsAre("winner register ok", "victim register ok", "winner preempt ok",
                          "victim write reservation_conflict", "victim register ok",
                          "winner preempt ok", "victim write aborted", "victim caw ok"));
}

TEST_F(DiskFaultTest, NamesStayTextInTheTrace) {
  Read(Connect("a\"\n{b"), SectorNumber(0));
  Read(Connect("\xFF"), SectorNumber(0));
  EXPECT_THAT(ReadTrace(), ElementsAre("a\"\n{b read ok", "\uFFFD read ok"));
}

}  // namespace
}  // namespace diskbound
