// After its takeover, a node's summary of the free space counts its own usage twice.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;
using SpaceWaitTakeoverTest = FencingModeTest;

// The reply to each read of the writer is delayed in turn, while a peer takes it over and frees
// space. Its heartbeats are held, so only its journal shows it the takeover.
TEST_P(SpaceWaitTakeoverTest, NodeThatIsTakenOverWhileItWaitsForSpaceDoesNotReportEnospc) {
  for (int read_index = 0;; ++read_index) {
    SCOPED_TRACE(read_index);
    SimulatedClusterOptions options = GetOptions(2);
    options.format.group_count = 2;
    options.lun.command_timeout = 3 * options.format.lease_period;
    SimulatedCluster cluster(1, options);
    World& world = cluster.GetWorld();
    ASSERT_OK(cluster.MountAll());
    const EntryName victim = {cluster.GetRoot(), "victim"};
    CloseFile(cluster, CreateFile(cluster, 0, victim, kMaxTransferSize));
    const Operation& filler = CreateFile(cluster, 0, {cluster.GetRoot(), "filler"}, 0);
    const Operation append = {.type = kWrite, .opener = &filler, .size = kMaxTransferSize / 4};
    while (cluster.Run(0, append).error == 0) {
    }
    ASSERT_EQ(cluster.Run(0, {.type = kSync, .opener = &filler}).error, 0);
    world.RunFor(cluster.GetLeasePeriod() / 4);

    SimulatedProcess& writer = *cluster.GetNode(0).process;
    int read_count = 0;
    cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
      if (command.process != &writer) {
        return;
      }
      if (command.priority == Priority::kHeartbeat) {
        plan.is_held = read_count > read_index;
      } else if (command.kind == Command::Kind::kRead && read_count++ == read_index) {
        plan.reply_delay = cluster.GetLeasePeriod() * 3 / 2;
      }
    };
    const auto write = world.Start(writer, cluster.Execute(0, append));
    ASSERT_OK(cluster.WaitUntil([&] { return read_count > read_index || write->has_value(); },
                                cluster.GetLeasePeriod(), "the read"));
    if (write->has_value()) {
      EXPECT_EQ((**write)->error, ENOSPC);
      EXPECT_GT(read_index, 1);
      return;
    }
    cluster.RecordFault(2 * cluster.GetLeasePeriod());
    world.RunFor(cluster.GetLeasePeriod() / 100);
    // The delayed read belongs to a background task, and the volume is still full.
    if (write->has_value()) {
      EXPECT_EQ((**write)->error, ENOSPC);
      continue;
    }
    ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = victim}).error, 0);
    world.RunFor(cluster.GetLeasePeriod() * 8 / 5);
    ASSERT_EQ(cluster.GetTakeoverCount(), 1);
    cluster.Heal();
    ASSERT_OK(cluster.WaitUntil([&] { return write->has_value(); }, cluster.GetLeasePeriod(),
                                "the write"));
    EXPECT_THAT((**write)->error, testing::AnyOf(0, ETIMEDOUT));
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, SpaceWaitTakeoverTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
