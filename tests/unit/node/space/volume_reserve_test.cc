// A node that joins a full volume has no blocks of its own, and must still be able to free space.
#include "node/space/reserves.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class VolumeReserveTest : public FencingModeTest {
 protected:
  static constexpr size_t kFileBlockCount = 40;

  static SimulatedClusterOptions GetSmallVolumeOptions() {
    SimulatedClusterOptions options = GetOptions(2);
    options.format.group_count = 2;
    return options;
  }

  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    cluster.GetWorld().Run(*cluster.GetNode(1).process, cluster.Unmount(1));
    ASSERT_OK(cluster.WaitUntil([&] { return !cluster.GetNode(1).IsRunning(); },
                                cluster.GetLeasePeriod(), "the unmount"));
    CreateSparseFile();
    FillVolume();
    ASSERT_OK(cluster.MountAll());
  }
  void TearDown() override {
    if (!HasFailure()) {
      ASSERT_OK(RunFinalCheck(cluster));
    }
  }

  // Each block is an extent, so a partial truncation has to write tree nodes.
  void CreateSparseFile() {
    const Operation& opener = CreateFile(cluster, 0, {root, "sparse"}, 0);
    for (uint64_t index = 0; index < kFileBlockCount; ++index) {
      ASSERT_EQ(cluster
                    .Run(0, {.type = kWrite,
                             .opener = &opener,
                             .offset = 2 * index * kBlockSize,
                             .size = kBlockSize})
                    .error,
                0);
    }
    file = CloseFile(cluster, opener);
    for (const char* name : {"user.first", "user.second"}) {
      ASSERT_EQ(
          cluster
              .Run(
                  0,
                  {.type = kSetExtendedAttribute, .inode = file, .size = 8, .attribute_name = name})
              .error,
          0);
    }
  }

  void FillVolume() {
    const Operation& filler = CreateFile(cluster, 0, {root, "filler"}, 0);
    while (cluster.Run(0, {.type = kWrite, .opener = &filler, .size = 16 * kBlockSize}).error ==
           0) {
    }
    CloseFile(cluster, filler);
    int error = 0;
    for (int index = 0; error == 0; ++index) {
      error =
          cluster.Run(0, {.type = kMakeDirectory, .entry = {root, std::to_string(index)}}).error;
    }
    ASSERT_EQ(error, ENOSPC);
  }

  int TruncateFile() {
    return cluster
        .Run(1, {.type = kTruncate, .inode = file, .size = kFileBlockCount * kBlockSize + 100})
        .error;
  }

  SimulatedCluster cluster{1, GetSmallVolumeOptions()};
  const InodeId root = cluster.GetRoot();
  InodeId file;
};

TEST_P(VolumeReserveTest, LateNodeTruncatesAFile) { EXPECT_EQ(TruncateFile(), 0); }

TEST_P(VolumeReserveTest, LateNodeRemovesAnExtendedAttribute) {
  EXPECT_EQ(
      cluster
          .Run(1, {.type = kRemoveExtendedAttribute, .inode = file, .attribute_name = "user.first"})
          .error,
      0);
}

TEST_P(VolumeReserveTest, NewLinksLeaveTheReserveAlone) {
  size_t no_space_count = 0;
  for (size_t index = 0; index < 200; ++index) {
    const int error =
        cluster.Run(1, {.type = kLink, .entry = {root, MakeLongName(index)}, .inode = file}).error;
    ASSERT_THAT(error, testing::AnyOf(0, ENOSPC));
    no_space_count += error == ENOSPC ? 1 : 0;
  }
  // That many successes would have used up the volume reserve.
  ASSERT_GE(no_space_count, GetVolumeReserveSize(2));
  EXPECT_EQ(TruncateFile(), 0);
}

TEST_P(VolumeReserveTest, StatisticsDoNotOfferTheReserve) {
  SimulatedNode& node = cluster.GetNode(0);
  const SpaceStatistics space =
      cluster.GetWorld().Run(*node.process, node.filesystem->GetSpaceStatistics()).value();
  EXPECT_GE(space.free_block_count, 32);
  EXPECT_EQ(space.available_block_count, 0);
}

class DeadNodeLockReserveTest : public VolumeReserveTest {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    for (int index = 0; index < 64; ++index) {
      files.push_back(
          CloseFile(cluster, CreateFile(cluster, 0, {root, fmt::format("lock-{}", index)}, 0)));
    }
    FillVolume();
  }

  // Locks further files until one fails. Returns how many it has locked.
  size_t ExhaustLockReserve(size_t node_index) {
    for (size_t lock_count = 0;; ++lock_count) {
      const Operation& opener =
          cluster.Run(node_index, {.type = kOpen, .inode = files.at(next_file_index++)});
      const Operation lock = {.type = kSetLock,
                              .opener = &opener,
                              .lock = {.kind = LockKind::kFlock, .mode = LockMode::kExclusive}};
      if (const int error = cluster.Run(node_index, lock).error) {
        EXPECT_EQ(error, ENOLCK);
        return lock_count;
      }
    }
  }

  std::vector<InodeId> files;
  size_t next_file_index = 0;
};

TEST_P(DeadNodeLockReserveTest, ReturnsAfterTheTakeoverAndNotBefore) {
  ASSERT_GE(ExhaustLockReserve(0), kGroupReserveSize);
  EXPECT_EQ(ExhaustLockReserve(1), 0);
  cluster.CrashNode(0);
  cluster.GetWorld().RunFor(2 * cluster.GetLeasePeriod());
  const size_t lock_count = ExhaustLockReserve(1);
  EXPECT_GE(lock_count, kGroupReserveSize);
}

INSTANTIATE_TEST_SUITE_P(Fencing, DeadNodeLockReserveTest, testing::Bool(), GetFencingModeName);
INSTANTIATE_TEST_SUITE_P(Fencing, VolumeReserveTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
