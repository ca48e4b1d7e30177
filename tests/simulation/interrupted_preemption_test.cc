// A SCSI target removes a key before it has ended the key's commands. A second recoverer finds the
// key missing, and cannot tell whether they have ended.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

TEST(InterruptedPreemptionTest, SecondRecovererQuarantinesThePool) {
  SimulatedCluster cluster(
      1, {.node_count = 3, .lun = {.has_reservations = true, .max_abort_duration = 1s}});
  World& world = cluster.GetWorld();
  SimulatedLun& lun = cluster.GetLun();
  const Duration lease_period = cluster.GetLeasePeriod();
  ASSERT_OK(cluster.MountAll());
  const uint64_t victim_key = lun.GetReservations().GetKeys().at(cluster.GetNode(0).name);

  const Operation& opener = CreateFile(cluster, 0, {cluster.GetRoot(), "a"}, 9000);
  std::optional<LunCommand> held_write;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == Command::Kind::kWrite) {
      plan.is_held = plan.is_admitted_early = true;
      held_write = command;
    }
  };
  world.Start(*cluster.GetNode(0).process,
              cluster.Execute(0, {.type = OperationType::kSync, .opener = &opener}));
  ASSERT_OK(cluster.WaitUntil([&] { return held_write.has_value(); }, 1s, "the write"));
  cluster.CrashNode(0);

  size_t recoverer_index = 0;
  cluster.GetHooks().on_takeover = [&](SimulatedProcess& recoverer) {
    recoverer_index = cluster.GetNodeIndex(recoverer);
  };
  ASSERT_OK(cluster.WaitUntil([&] { return lun.IsAbortPending(victim_key); }, lease_period,
                              "the removal of the key"));
  cluster.CrashNode(recoverer_index);
  world.RunFor(2 * lease_period);
  EXPECT_GT(cluster.CheckVolumeCopy().value().quarantined_block_count, 0);

  // The cluster's WriteChecker requires this write to hit the quarantine.
  lun.ReleaseHeldCommands();
  world.RunFor(1s);
  EXPECT_TRUE(std::ranges::equal(lun.GetStore().ReadSector(held_write->sector),
                                 std::span(held_write->data).first(kSectorSize)));
  ASSERT_OK(RunFinalCheck(cluster));
}

}  // namespace
}  // namespace diskbound
