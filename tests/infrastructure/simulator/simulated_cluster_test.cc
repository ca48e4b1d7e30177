// The checks that SimulatedCluster makes while its nodes run.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class SimulatedClusterTest : public FencingModeTest {
 protected:
  static SimulatedClusterOptions GetSmallVolumeOptions() {
    SimulatedClusterOptions options = GetOptions(1);
    options.format.group_count = 2;
    return options;
  }

  void SetUp() override { ASSERT_OK(cluster.MountAll()); }

  SimulatedCluster cluster{1, GetSmallVolumeOptions()};
  World& world = cluster.GetWorld();
  const EntryName entry = {cluster.GetRoot(), "file"};
};

TEST_P(SimulatedClusterTest, RejectsATransactionThatStartsAfterItsOperationHasReturned) {
  const InodeId file = CloseFile(cluster, CreateFile(cluster, 0, entry, 0));
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == file.GetAddress().sector;
  };
  cluster.RecordFault(4 * cluster.GetLeasePeriod());
  ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = entry}).error, ETIMEDOUT);
  cluster.Heal();
  world.RunFor(cluster.GetLeasePeriod());
  ASSERT_OK(cluster.GetStatus());

  // This call is not in the history, like a task that has outlived the failed unlink.
  const SimulatedNode& node = cluster.GetNode(0);
  ASSERT_OK(world.Run(*node.process, node.filesystem->Unlink(Credentials(), entry)));
  ASSERT_FALSE(cluster.GetStatus());
  EXPECT_THAT(cluster.GetStatus().error().message,
              testing::HasSubstr("a transaction started after its operation had returned"));
}

TEST_P(SimulatedClusterTest, VolumeIsFullOnlyForARequestThatWouldUseTheReserves) {
  world.RunFor(cluster.GetLeasePeriod());
  const CheckReport report = cluster.CheckVolumeCopy().value();
  const uint64_t usable_count = report.free_block_count - report.capacity_block_count / 64 - 32;
  EXPECT_TRUE(cluster.WasVolumeFull(world.Now(), usable_count * kBlockSize));
  EXPECT_FALSE(cluster.WasVolumeFull(world.Now(), (usable_count - 1) * kBlockSize));
}

TEST_P(SimulatedClusterTest, VolumeWasFullOnlyForACallThatStartedBeforeBlocksWereFreed) {
  const Operation& opener = CreateFile(cluster, 0, entry, 0);
  while (cluster.Run(0, {.type = kWrite, .opener = &opener, .size = 8 * kBlockSize}).error == 0) {
  }
  const Instant full_time = world.Now();
  ASSERT_EQ(cluster.Run(0, {.type = kTruncate, .inode = opener.inode, .size = 0}).error, 0);
  world.RunFor(cluster.GetLeasePeriod() / 2);
  EXPECT_TRUE(cluster.WasVolumeFull(full_time, kBlockSize));
  EXPECT_FALSE(cluster.WasVolumeFull(world.Now(), kBlockSize));
}

INSTANTIATE_TEST_SUITE_P(Fencing, SimulatedClusterTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
