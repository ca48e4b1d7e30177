#include <gtest/gtest.h>

#include "base/concurrency.h"
#include "node/membership/open_file_reporter.h"
#include "unit/node/session/slot_support.h"

namespace diskbound {
namespace {

TEST(HeartbeatTest, OneLostHeartbeatEvictsNobody) {
  SimulatedCluster cluster(1, {.lun = {.command_timeout = std::chrono::seconds(19)}});
  ASSERT_TRUE(cluster.MountAll());
  bool is_lost = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.priority == Priority::kHeartbeat &&
        command.kind == Command::Kind::kCompareAndWrite) {
      plan.is_request_lost = !std::exchange(is_lost, true);
    }
  };
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod() * 3);
  EXPECT_TRUE(is_lost);
  EXPECT_EQ(cluster.GetTakeoverCount(), 0);
}

TEST(HeartbeatTest, RenewalWaitsForNoOtherCommand) {
  SimulatedCluster cluster(1, {});
  ASSERT_TRUE(cluster.MountAll());
  // With this many open files, a heartbeat also uses the open lists.
  for (size_t index = 0; index <= Slot::kMaxOpenInodeCount; ++index) {
    CreateFile(cluster, 1, {cluster.GetRoot(), std::to_string(index)}, 0);
  }
  const RecordAddress slot = Superblock::GetSlotAddress(FindSlotIndex(cluster, 1));
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    const bool is_renewal =
        command.kind == Command::Kind::kCompareAndWrite && command.sector == slot.sector;
    plan.is_request_lost = command.process == cluster.GetNode(1).process && !is_renewal;
  };
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod() * 3);
  EXPECT_EQ(cluster.GetTakeoverCount(), 0);
}

TEST(HeartbeatTest, SimultaneousHeartbeatsBothGetAReport) {
  SimulatedCluster cluster(1, {});
  SimulatedProcess& process = cluster.GetWorld().StartProcess(cluster.GetWorld().AddMachine());
  SimulatedDevice device(cluster.GetLun(), process, "reporter");
  Volume volume(process, device, cluster.GetSuperblock());
  WriteChannel channel(volume);
  OpenFileReporter reporter(channel,
                            []() -> Task<Result<OpenFileReport>> { co_return OpenFileReport(); });
  const auto request_report = [&]() -> Task<uint64_t> {
    co_await reporter.RequestReport();
    co_return reporter.GetLatestReport().number;
  };
  EXPECT_THAT(cluster.GetWorld().Run(process, WhenBoth(request_report(), request_report())),
              testing::Pair(1, 1));
  process.Crash();
}

TEST(HeartbeatTest, SlowJoinKeepsItsSlot) {
  for (const bool delays_reads : {false, true}) {
    SimulatedCluster cluster(1, {.lun = {.command_timeout = std::chrono::seconds(19)}});
    cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
      if (command.process == cluster.GetNode(1).process &&
          (delays_reads || command.kind != Command::Kind::kRead)) {
        plan.request_delay = cluster.GetLeasePeriod() / 2;
      }
    };
    cluster.StartNode(0);
    cluster.StartNode(1);
    ASSERT_OK(cluster.WaitUntil([&] { return cluster.GetNode(1).is_mounted; },
                                100 * cluster.GetLeasePeriod(), "the mount"));
    cluster.GetWorld().RunFor(3 * cluster.GetLeasePeriod());
    EXPECT_EQ(cluster.GetTakeoverCount(), 0);
  }
}

// The parameter says whether the heartbeats in the slots' backups are late too.
class LateHeartbeatTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { ASSERT_OK(cluster.MountAll()); }

  void DelayHeartbeats() {
    cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
      if (command.kind == Command::Kind::kCompareAndWrite &&
          (command.sector - kSlotTableSector < cluster.GetSuperblock().slot_count ||
           (GetParam() && command.priority == Priority::kHeartbeat))) {
        plan.request_delay = lease_period / 2;
      }
    };
  }

  SimulatedCluster cluster{1,
                           {.node_count = 3, .lun = {.command_timeout = std::chrono::seconds(19)}}};
  const Duration lease_period = cluster.GetLeasePeriod();
  const VolumeView view{cluster.GetLun().GetStore(), cluster.GetSuperblock()};
  const EntryName entry = {cluster.GetRoot(), "file"};
};

TEST_P(LateHeartbeatTest, OnlyTheDeadNodeIsTakenOverWithinTwoLeasePeriods) {
  const RecordAddress journal =
      cluster.GetSuperblock().GetJournalAddress(CreateFile(cluster, 1, entry, 0).incarnation);
  DelayHeartbeats();
  // The node dies just after it has sent a heartbeat.
  cluster.GetWorld().RunFor(lease_period * 5 + lease_period / 16);
  cluster.CrashNode(1);
  ASSERT_OK(cluster.WaitUntil([&] { return view.ReadRecord<Journal>(journal).value().is_closed; },
                              2 * lease_period, "the takeover"));
  cluster.GetWorld().RunFor(lease_period * 5);
  EXPECT_EQ(cluster.GetTakeoverCount(), 1);
}

TEST_P(LateHeartbeatTest, FollowingStallOfAllWritesEvictsNobody) {
  DelayHeartbeats();
  cluster.GetWorld().RunFor(lease_period * 2);
  const Instant end = cluster.GetWorld().Now() + 3 * lease_period;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind != Command::Kind::kRead && cluster.GetWorld().Now() < end) {
      plan.request_delay += end - cluster.GetWorld().Now();
    }
  };
  cluster.GetWorld().RunFor(lease_period * 5);
  EXPECT_EQ(cluster.GetTakeoverCount(), 0);
}

INSTANTIATE_TEST_SUITE_P(Backups, LateHeartbeatTest, testing::Bool());

using LateSlotTableTest = LateHeartbeatTest;

TEST_P(LateSlotTableTest, ReclamationContinuesAndKeepsOpenFiles) {
  DelayHeartbeats();
  for (int count = 0; count < 10; ++count) {
    const Operation& opener = CreateFile(cluster, 1, entry, 0);
    ASSERT_EQ(cluster.Run(0, {.type = OperationType::kUnlink, .entry = entry}).error, 0);
    const InodeId closed = CloseFile(cluster, CreateFile(cluster, 1, entry, 1));
    ASSERT_EQ(cluster.Run(0, {.type = OperationType::kUnlink, .entry = entry}).error, 0);
    cluster.GetWorld().RunFor(lease_period * 9 / 20);
    EXPECT_TRUE(cluster.IsReclaimed(closed));
    EXPECT_FALSE(cluster.IsReclaimed(opener.inode));
  }
}

INSTANTIATE_TEST_SUITE_P(Backups, LateSlotTableTest, testing::Values(false));

}  // namespace
}  // namespace diskbound
