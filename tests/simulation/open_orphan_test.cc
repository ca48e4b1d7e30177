// An orphan is freed only on open-file lists that were read after its grace period had ended.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class OpenOrphanTest : public FencingModeTest {
 protected:
  const Operation& CreateOpenFile(const std::string& name) {
    const InodeId id = CloseFile(cluster, CreateFile(cluster, 0, {root, name}, kBlockSize));
    return cluster.Run(1, {.type = kOpen, .inode = id, .flags = O_RDONLY});
  }

  [[nodiscard]] bool IsOpenListRead(const LunCommand& command) const {
    const Superblock& superblock = cluster.GetSuperblock();
    bool is_open_list = false;
    for (const SlotIndex slot : superblock.GetSlotIndexes()) {
      is_open_list |= command.sector == superblock.GetOpenListAddress(slot, 0).sector;
    }
    return is_open_list && command.kind == Command::Kind::kRead;
  }

  SimulatedCluster cluster{1, GetOptions(2)};
  const InodeId root = cluster.GetRoot();
};

TEST_P(OpenOrphanTest, SurvivesAGracePeriodThatEndsDuringASlowReadOfTheOpenLists) {
  ASSERT_OK(cluster.MountAll());
  // Node 1 has more open files than its slot holds. One is an orphan, so node 0 keeps sweeping.
  for (size_t index = 0; index <= Slot::kMaxOpenInodeCount; ++index) {
    CreateOpenFile(std::to_string(index));
  }
  ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = {root, "0"}}).error, 0);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());

  bool is_delayed = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (IsOpenListRead(command) && command.process == cluster.GetNode(0).process &&
        !std::exchange(is_delayed, true)) {
      plan.reply_delay = cluster.GetLun().GetOptions().command_timeout * 9 / 10;
    }
  };
  CreateOpenFile("changes the lists");
  ASSERT_OK(cluster.WaitUntil([&] { return is_delayed; }, cluster.GetLeasePeriod(),
                              "node 0 reads the open lists"));
  const Operation& opener = CreateOpenFile("late");
  ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = {root, "late"}}).error, 0);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());

  EXPECT_EQ(
      cluster.Run(1, {.type = kRead, .opener = &opener, .offset = 0, .size = kBlockSize}).error, 0);
  cluster.Heal();
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(OpenOrphanTest, SurvivesWhileItsNodeCannotWriteTheOpenLists) {
  ASSERT_OK(cluster.MountAll());
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = IsOpenListRead(command) && command.process == cluster.GetNode(1).process;
  };
  for (size_t index = 0; index < Slot::kMaxOpenInodeCount; ++index) {
    CreateOpenFile(std::to_string(index));
  }
  const Operation& opener = CreateOpenFile("unlisted");
  ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = {root, "unlisted"}}).error, 0);
  cluster.GetWorld().RunFor(2 * cluster.GetLeasePeriod());

  EXPECT_EQ(
      cluster.Run(1, {.type = kRead, .opener = &opener, .offset = 0, .size = kBlockSize}).error, 0);
  EXPECT_EQ(cluster.GetTakeoverCount(), 0);
  cluster.Heal();
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(OpenOrphanTest, DoesNotBlockTheLaterOrphansOfAnUnmountedNode) {
  ASSERT_OK(cluster.MountAll());
  CreateOpenFile("open");
  CloseFile(cluster, CreateFile(cluster, 0, {root, "closed"}, kBlockSize));
  // Node 1 reclaims from the queue of node 0 after each unmount.
  for (const char* name : {"open", "closed"}) {
    ASSERT_OK(cluster.MountAll());
    ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = {root, name}}).error, 0);
    cluster.GetWorld().Run(*cluster.GetNode(0).process, cluster.Unmount(0));
    cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
    EXPECT_EQ(cluster.CheckVolumeCopy().value().orphan_inode_count, 1) << name;
  }
  ASSERT_OK(RunFinalCheck(cluster));
}

INSTANTIATE_TEST_SUITE_P(Fencing, OpenOrphanTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
