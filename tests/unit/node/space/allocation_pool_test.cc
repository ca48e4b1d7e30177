// AllocationPool and GroupSearch, on a slot that no node uses.
#include "support/simulated_volume.h"

namespace diskbound {
namespace {

class GroupSearchTest : public SimulatedVolumeTest {
 protected:
  static constexpr uint64_t kGroupCount = 6;

  void SetUp() override {
    Format({.pool_record_count = 2, .groups_per_region = 2, .group_count = kGroupCount});
    session = &StartSession();
    search.emplace(session->GetRunner(), damage, kGroupCount);
  }

  std::set<uint64_t> FindGroups(bool trusts_hints) {
    std::set<uint64_t> groups;
    for (uint64_t step = 0; step < kGroupCount; ++step) {
      const auto candidates = Run(search->Find(UINT64_MAX, kGroupCount, trusts_hints)).value();
      for (const GroupSearch::Candidate& candidate : candidates) {
        groups.insert(candidate.group);
      }
    }
    return groups;
  }

  // The session's own pool has taken the other groups.
  void ExpectEveryFreeGroup(const std::set<uint64_t>& groups) {
    EXPECT_GE(groups.size(), kGroupCount - superblock.pool_record_count);
    for (uint64_t group = 0; group < kGroupCount; ++group) {
      EXPECT_TRUE(groups.contains(group) || CountFreeBlocks(group) < kBlocksPerGroup / 2) << group;
    }
  }
  size_t CountFreeBlocks(uint64_t group) {
    return (~ReadRecord<Group>(superblock.GetGroupAddress(group)).allocated).count();
  }

  Session* session = nullptr;
  DamageMap damage;
  std::optional<GroupSearch> search;
};

TEST_F(GroupSearchTest, ReturnsNoMoreGroupsThanNeeded) {
  EXPECT_EQ(Run(search->Find(1, kGroupCount, /*trusts_hints=*/true)).value().size(), 1);
  EXPECT_EQ(Run(search->Find(UINT64_MAX, 1, /*trusts_hints=*/true)).value().size(), 1);
}

TEST_F(GroupSearchTest, InitializesEveryGroup) {
  ExpectEveryFreeGroup(FindGroups(/*trusts_hints=*/true));
  for (uint64_t region = 0; region < kGroupCount / 2; ++region) {
    EXPECT_EQ(ReadRecord<Region>(superblock.GetRegionAddress(region)).initialized_group_count, 2);
  }
  ExpectCleanVolume();
}

TEST_F(GroupSearchTest, SkipsDamagedGroupsAndCorrectsHintsOnRequest) {
  FindGroups(/*trusts_hints=*/true);
  for (uint64_t group = 0; group < kGroupCount; ++group) {
    damage.AddGroup(group);
  }
  EXPECT_THAT(FindGroups(/*trusts_hints=*/true), testing::IsEmpty());
  damage.ClearGroups();
  EXPECT_THAT(FindGroups(/*trusts_hints=*/true), testing::IsEmpty());
  ExpectEveryFreeGroup(FindGroups(/*trusts_hints=*/false));
  ExpectEveryFreeGroup(FindGroups(/*trusts_hints=*/true));
}

class AllocationPoolTest : public GroupSearchTest {
 protected:
  void SetUp() override {
    GroupSearchTest::SetUp();
    std::ranges::copy(FindGroups(/*trusts_hints=*/true), std::back_inserter(groups));
    std::erase_if(groups,
                  [&](uint64_t group) { return CountFreeBlocks(group) < kBlocksPerGroup / 2; });
    slot =
        SlotIndex((session->GetMembership().GetSlotIndex().GetValue() + 1) % superblock.slot_count);
    records.emplace(session->GetRunner(), slot);
    pool.emplace(session->GetRunner(), *records, damage);
  }

  uint64_t GrowPool(uint64_t group, uint64_t block_count, bool uses_volume_reserve = false) {
    return Run(pool->Grow({{.group = group}}, block_count, uses_volume_reserve)).value();
  }

  std::vector<uint64_t> groups;
  SlotIndex slot;
  std::optional<PoolRecords> records;
  std::optional<AllocationPool> pool;
};

TEST_F(AllocationPoolTest, GrowLeavesTheVolumeReserveUnlessAsked) {
  GrowPool(groups[0], kBlocksPerGroup);
  EXPECT_EQ(CountFreeBlocks(groups[0]), kGroupReserveSize);
  EXPECT_EQ(GrowPool(groups[0], kBlocksPerGroup, /*uses_volume_reserve=*/true), kGroupReserveSize);
}

TEST_F(AllocationPoolTest, EvictionFreesTheRecordOfAGroupWithoutTakenBlocks) {
  ASSERT_EQ(GrowPool(groups[0], 5), 5);
  const BlockRun run = pool->Take(2);
  ASSERT_EQ(GrowPool(groups[1], 9), 9);
  EXPECT_EQ(GrowPool(groups[2], 7), 0);
  EXPECT_FALSE(Run(pool->EvictGroup(8)).value());
  pool->PutBack(run);
  EXPECT_TRUE(Run(pool->EvictGroup(8)).value());
  EXPECT_EQ(GrowPool(groups[2], 7), 7);
  EXPECT_EQ(pool->GetFreeCount(), 16);
}

TEST_F(AllocationPoolTest, ShrinkKeepsTakenBlocks) {
  const size_t free_count = CountFreeBlocks(groups[0]);
  GrowPool(groups[0], 40);
  EXPECT_EQ(pool->Take(32, /*large_file=*/BlockNumber(1)).count, 32);
  ASSERT_OK(Run(pool->Shrink(40)));
  EXPECT_EQ(records->GetUnconsumedCount(), 32);
  EXPECT_EQ(CountFreeBlocks(groups[0]), free_count - 32);
  EXPECT_EQ(ReadRecord<PoolRecord>(superblock.GetPoolAddress(slot, 0)).blocks.count(), 32);
}

TEST_F(AllocationPoolTest, RetiredBlockIsFreedAndNotTakenAgain) {
  GrowPool(groups[0], 1);
  const BlockRun run = pool->Take(1);
  pool->Retire(run);
  session->GetChannel().GetTasks().Spawn(pool->FreeRetiredBlocks());
  world.RunFor(superblock.GetHeartbeatInterval());
  EXPECT_EQ(records->GetUnusedRecordCount(), 2);
  GrowPool(groups[0], 1);
  EXPECT_EQ(pool->Take(1).block, run.block + 1);
}

}  // namespace
}  // namespace diskbound
