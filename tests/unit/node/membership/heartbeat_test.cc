#include <gtest/gtest.h>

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

}  // namespace
}  // namespace diskbound
