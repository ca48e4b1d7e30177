// A quarantined slot's `pool_block_count` is lowered only after its blocks have been freed.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using QuarantineCountTest = FencingModeTest;

TEST_P(QuarantineCountTest, PeerCorrectsTheCountAfterAnInterruptedRelease) {
  SimulatedCluster cluster(1, GetOptions(2));
  World& world = cluster.GetWorld();
  ASSERT_OK(cluster.MountAll());
  cluster.CrashNode(0);
  world.RunFor(2 * cluster.GetLeasePeriod());
  ASSERT_GT(cluster.CheckVolumeCopy().value().quarantined_block_count, 0);

  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_request_lost = command.process == cluster.GetNode(0).process &&
                           command.kind == Command::Kind::kCompareAndWrite &&
                           command.sector - kSlotTableSector < cluster.GetSuperblock().slot_count;
  };
  cluster.StartNode(0);
  world.RunFor(cluster.GetLeasePeriod() / 2);
  cluster.CrashNode(0);
  ASSERT_EQ(cluster.CheckVolumeCopy().value().quarantined_block_count, 0);

  world.RunFor(2 * cluster.GetLeasePeriod());
  const SimulatedNode& peer = cluster.GetNode(1);
  const SpaceStatistics statistics =
      world.Run(*peer.process, peer.filesystem->GetSpaceStatistics()).value();
  EXPECT_EQ(statistics.free_block_count, statistics.capacity);
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(QuarantineCountTest, SpaceCheckerCountsAnUnfinishedReleaseOnceBesideOtherFrees) {
  SimulatedCluster cluster(1, GetOptions(2));
  World& world = cluster.GetWorld();
  ASSERT_OK(cluster.MountAll());
  const InodeId file =
      CloseFile(cluster, CreateFile(cluster, 1, {cluster.GetRoot(), "file"}, 100 * kBlockSize));
  cluster.CrashNode(0);
  world.RunFor(10 * cluster.GetLeasePeriod());
  const CheckReport report = cluster.CheckVolumeCopy().value();
  ASSERT_GT(report.quarantined_block_count, 0);
  const uint64_t usable_size =
      (report.free_block_count - report.capacity_block_count / 64 - 32) * kBlockSize;
  const Instant quarantine_time = world.Now();

  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_request_lost = command.process == cluster.GetNode(0).process &&
                           command.kind == Command::Kind::kCompareAndWrite &&
                           command.sector - kSlotTableSector < cluster.GetSuperblock().slot_count;
  };
  cluster.StartNode(0);
  world.RunFor(cluster.GetLeasePeriod() / 100);
  const CheckReport released_report = cluster.CheckVolumeCopy().value();
  ASSERT_EQ(released_report.quarantined_block_count, 0);
  const Instant release_time = world.Now();
  ASSERT_EQ(cluster.Run(1, {.type = OperationType::kTruncate, .inode = file, .size = 0}).error, 0);
  ASSERT_GT(cluster.CheckVolumeCopy().value().free_block_count, released_report.free_block_count);

  for (const Instant start : {quarantine_time, release_time}) {
    EXPECT_TRUE(cluster.WasVolumeFull(start, usable_size));
    EXPECT_FALSE(cluster.WasVolumeFull(start, usable_size - kBlockSize));
  }
  EXPECT_FALSE(cluster.WasVolumeFull(world.Now(), usable_size));
}

// With reservations, a takeover leaves no quarantine.
INSTANTIATE_TEST_SUITE_P(Fencing, QuarantineCountTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
