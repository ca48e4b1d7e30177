// Cases that random seeds with refused commands have found.
#include "simulator/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class RefusedSectorTest : public FencingModeTest {
 protected:
  void SetUp() override { ASSERT_OK(cluster.MountAll()); }
  void TearDown() override { ASSERT_OK(RunFinalCheck(cluster)); }

  SimulatedCluster cluster{1, GetOptions(2)};
  const EntryName entry = {cluster.GetRoot(), "file"};
};

TEST_P(RefusedSectorTest, NewHandleReportsALossThatTheInodeDoesNotShowYet) {
  const Operation& writer = CreateFile(cluster, 0, entry, 5000);
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind == Command::Kind::kCompareAndWrite &&
                      command.sector == writer.inode.GetAddress().sector;
    plan.refusal_status = IoStatus::kNoSpace;
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  ASSERT_EQ(cluster.Run(0, {.type = kFlush, .opener = &writer}).error, ENOSPC);
  const Operation& reader = cluster.Run(0, {.type = kOpen, .inode = writer.inode});
  cluster.Heal();
  EXPECT_EQ(cluster.Run(0, {.type = kSync, .opener = &reader}).error, EIO);
  EXPECT_EQ(cluster.Run(0, {.type = kSync, .opener = &reader}).error, 0);
}

TEST_P(RefusedSectorTest, StaleCachedEntryDoesNotSpreadAMediumError) {
  const InodeId damaged = CloseFile(cluster, CreateFile(cluster, 0, entry, 1));
  const EntryName moved = {cluster.GetRoot(), "moved"};
  ASSERT_EQ(cluster.Run(1, {.type = kRename, .entry = entry, .target = moved}).error, 0);
  MakeDirectory(cluster, 1, entry);
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == damaged.GetAddress().sector;
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  EXPECT_EQ(cluster.Run(0, {.type = kRemoveDirectory, .entry = entry}).error, 0);
}

INSTANTIATE_TEST_SUITE_P(Fencing, RefusedSectorTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
