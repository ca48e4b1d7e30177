// An unmap that executes late. The simulator checks it like a plain write of zeros.
#include "support/scenario_support.h"
#include "support/trim_volume.h"

namespace diskbound {
namespace {

class TrimTest : public FencingModeTest {
 protected:
  static constexpr uint64_t kDeletedSize = 12 << 20;

  // Leaves free blocks that have been written, beside a file.
  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    CloseFile(cluster, CreateFile(cluster, 0, {root, "kept"}, 100'000));
    WriteFile(0, "deleted", kDeletedSize);
    ASSERT_EQ(cluster.Run(0, {.type = OperationType::kUnlink, .entry = {root, "deleted"}}).error,
              0);
    world.RunFor(2 * cluster.GetLeasePeriod());
  }

  // Stops early if the volume is full.
  void WriteFile(size_t node_index, const std::string& name, uint64_t max_size) {
    const Operation& opener = CreateFile(cluster, node_index, {root, name}, 0);
    for (uint64_t size = kMaxTransferSize; size >= kBlockSize && max_size >= size;) {
      const Operation& write =
          cluster.Run(node_index, {.type = OperationType::kWrite, .opener = &opener, .size = size});
      max_size -= write.error == 0 ? size : 0;
      size /= write.error == 0 ? 1 : 4;
    }
    CloseFile(cluster, opener);
  }

  Task<> TrimOnFirstNode() { result = co_await TrimVolume(*cluster.GetNode(0).filesystem); }

  void StartTrimAndHoldFirstUnmap() {
    cluster.GetHooks().intercept_command = [this](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.is_unmap && !std::exchange(has_held_unmap, true);
    };
    world.Start(*cluster.GetNode(0).process, TrimOnFirstNode());
    ASSERT_TRUE(world.RunUntil([&] { return has_held_unmap; }, cluster.GetLeasePeriod()));
  }

  void FillVolumeAndReleaseUnmap() {
    WriteFile(1, "filler", UINT64_MAX);
    cluster.GetLun().ReleaseHeldCommands();
    world.RunFor(std::chrono::seconds(1));
    ASSERT_OK(cluster.GetStatus());
    ASSERT_OK(cluster.CheckVolumeCopy(/*verify_data=*/true));
  }

  SimulatedCluster cluster{1, GetOptions(2)};
  World& world = cluster.GetWorld();
  const InodeId root = cluster.GetRoot();
  std::optional<Result<uint64_t>> result;
  bool has_held_unmap = false;
};

TEST_P(TrimTest, UnmapsDeletedBlocksAndFreesThemAgain) {
  world.Run(*cluster.GetNode(0).process, TrimOnFirstNode());
  ASSERT_OK(*result);
  // The node's pool may hold one group of them.
  EXPECT_GE(**result, kDeletedSize - kBlocksPerGroup * kBlockSize);
  ASSERT_OK(cluster.CheckVolumeCopy(/*verify_data=*/true));
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(TrimTest, NeedsRoot) {
  const Credentials user = {.uid = 1000};
  EXPECT_TRUE(HasErrorCode(
      world.Run(*cluster.GetNode(0).process, cluster.GetNode(0).filesystem->TrimFreeSpace(user, 0)),
      EPERM));
}

TEST_P(TrimTest, UnmapOfAPausedNodeDestroysNothingAfterItsTakeover) {
  ASSERT_NO_FATAL_FAILURE(StartTrimAndHoldFirstUnmap());
  cluster.PauseNode(0);
  world.RunFor(2 * cluster.GetLeasePeriod());
  ASSERT_EQ(cluster.GetTakeoverCount(), 1);
  ASSERT_NO_FATAL_FAILURE(FillVolumeAndReleaseUnmap());
  cluster.ResumeNode(0);
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(TrimTest, UnmapThatHasTimedOutDestroysNothing) {
  cluster.RecordFault(cluster.GetLeasePeriod());
  ASSERT_NO_FATAL_FAILURE(StartTrimAndHoldFirstUnmap());
  world.RunFor(2 * cluster.GetLeasePeriod());
  ASSERT_TRUE(result && !*result);
  ASSERT_NO_FATAL_FAILURE(FillVolumeAndReleaseUnmap());
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(TrimTest, RejoinDrainsAnUnmapThatHasTimedOut) {
  cluster.RecordFault(cluster.GetLeasePeriod());
  cluster.GetLun().GetOptions().supports_drain = false;
  ASSERT_NO_FATAL_FAILURE(StartTrimAndHoldFirstUnmap());
  world.RunFor(cluster.GetLeasePeriod());
  cluster.PauseNode(0);
  world.RunFor(2 * cluster.GetLeasePeriod());
  cluster.GetLun().GetOptions().supports_drain = true;
  cluster.ResumeNode(0);
  world.RunFor(cluster.GetLeasePeriod());
  ASSERT_NO_FATAL_FAILURE(FillVolumeAndReleaseUnmap());
}

INSTANTIATE_TEST_SUITE_P(Fencing, TrimTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
