// Small orphans wait while many nodes delete files, but never while their space is needed.
#include "node/space/reserves.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

class DeferredOrphansTest : public testing::Test {
 protected:
  // So many nodes delay their releases by up to three lease periods.
  static constexpr size_t kNodeCount = 64;

  static SimulatedClusterOptions GetOptions() {
    SimulatedClusterOptions options = {.node_count = kNodeCount};
    options.format.slot_count = kNodeCount + 1;
    options.format.group_count = 1024;
    return options;
  }

  void SetUp() override { ASSERT_OK(cluster.MountAll()); }
  void TearDown() override { EXPECT_THAT(RunFinalCheck(cluster), Succeeds()); }

  InodeId CreateOrphan(size_t node_index, int mebibyte_count) {
    const EntryName entry = {cluster.GetRoot(), "file"};
    const Operation& opener = CreateFile(cluster, node_index, entry, 1);
    for (int index = 0; index < mebibyte_count; ++index) {
      cluster.Run(node_index, {.type = OperationType::kWrite, .opener = &opener, .size = 1 << 20});
    }
    CloseFile(cluster, opener);
    EXPECT_EQ(cluster.Run(node_index, {.type = OperationType::kUnlink, .entry = entry}).error, 0);
    return opener.inode;
  }
  // Returns one small orphan of each of `node_count` nodes, after their grace periods.
  std::vector<InodeId> CreateSmallOrphans(size_t node_count) {
    std::vector<InodeId> orphans(node_count);
    for (size_t index = 0; index < node_count; ++index) {
      orphans[index] = CreateOrphan(index, /*mebibyte_count=*/0);
    }
    WaitForGracePeriod();
    return orphans;
  }
  void WaitForGracePeriod() { cluster.GetWorld().RunFor(cluster.GetLeasePeriod() * 2 / 5); }
  size_t CountUnreleased(const std::vector<InodeId>& orphans) {
    return std::ranges::count_if(orphans, [&](InodeId id) { return !cluster.IsReclaimed(id); });
  }

  SimulatedCluster cluster{1, GetOptions()};
};

TEST_F(DeferredOrphansTest, FewDeletingNodesReleaseAtOnce) {
  EXPECT_EQ(CountUnreleased(CreateSmallOrphans(3)), 0);
}

TEST_F(DeferredOrphansTest, OnlySmallOrphansWaitAndTheirDelayIsBounded) {
  // No merge takes a directory.
  std::vector<InodeId> small_orphans;
  const EntryName entry = {cluster.GetRoot(), "directory"};
  for (size_t index = 0; index < kNodeCount; ++index) {
    small_orphans.push_back(MakeDirectory(cluster, index, entry));
    ASSERT_EQ(cluster.Run(index, {.type = OperationType::kRemoveDirectory, .entry = entry}).error,
              0);
  }
  WaitForGracePeriod();
  const std::vector<InodeId> large_orphans = {CreateOrphan(0, 4), CreateOrphan(1, 4)};
  WaitForGracePeriod();
  EXPECT_EQ(CountUnreleased(large_orphans), 0);
  EXPECT_GT(CountUnreleased(small_orphans), kNodeCount / 2);
  cluster.GetWorld().RunFor(3 * cluster.GetLeasePeriod());
  EXPECT_EQ(CountUnreleased(small_orphans), 0);
}

TEST_F(DeferredOrphansTest, BlocksOfSmallFilesReturnWithinABoundedDelay) {
  const auto count_used_blocks = [&] {
    const SimulatedNode& node = cluster.GetNode(0);
    const SpaceStatistics space =
        cluster.GetWorld().Run(*node.process, node.filesystem->GetSpaceStatistics()).value();
    return space.capacity - space.free_block_count;
  };
  const uint64_t initial_count = count_used_blocks();
  const std::vector<InodeId> small_orphans = CreateSmallOrphans(kNodeCount);
  EXPECT_GT(CountUnreleased(small_orphans), kNodeCount / 2);
  const std::vector<InodeId> large_orphans = {CreateOrphan(0, 4), CreateOrphan(1, 4)};
  WaitForGracePeriod();
  EXPECT_EQ(CountUnreleased(large_orphans), 0);
  cluster.GetWorld().RunFor(3 * cluster.GetLeasePeriod());
  EXPECT_EQ(CountUnreleased(small_orphans), 0);
  // A merge frees the inodes before their blocks.
  EXPECT_EQ(count_used_blocks(), initial_count);
}

TEST_F(DeferredOrphansTest, WaitForSpaceEndsTheDelay) {
  const Operation& opener = CreateFile(cluster, 0, {cluster.GetRoot(), "allocated"}, 0);
  SimulatedNode& node = cluster.GetNode(0);
  World& world = cluster.GetWorld();
  const uint64_t block_count =
      world.Run(*node.process, node.filesystem->GetSpaceStatistics()).value().free_block_count -
      GetVolumeReserveSize(kReserveGroupCount);
  const std::vector<InodeId> orphans = CreateSmallOrphans(kNodeCount);
  ASSERT_GT(CountUnreleased(orphans), kNodeCount / 2);
  ASSERT_OK(world.Run(*node.process, node.filesystem->Allocate({}, node.open_handles.begin()->first,
                                                               {.size = block_count * kBlockSize,
                                                                .keeps_file_size = true})));
  EXPECT_EQ(CountUnreleased(orphans), 0);
  CloseFile(cluster, opener);
}

}  // namespace
}  // namespace diskbound
