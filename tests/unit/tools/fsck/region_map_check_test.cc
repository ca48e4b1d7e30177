// The check and the repair of region maps, and of the runs of pool records.
#include <gmock/gmock.h>

#include "support/volume_builder.h"
#include "tools/fsck/repair.h"

namespace diskbound {
namespace {

using testing::ElementsAre;

// Of the mapped groups of one region, the first is free and has a record, the second is free and
// unwritten, and the third is unwritten and in a quarantine.
class RegionMapCheckTest : public testing::Test, protected VolumeBuilder {
 protected:
  static constexpr uint64_t kFirstGroup = kFirstMappedGroup;

  RegionMapCheckTest() : VolumeBuilder(512 << 20) {
    Put(superblock.GetGroupAddress(kFirstGroup), Group{BlockMask(1)});
    Put(superblock.GetGroupAddress(kFirstGroup + 1), Group{~BlockMask()});
    Put(region_address,
        Region{.initialized_group_count = 4, .free_groups = 0b0110, .unwritten_groups = 0b1100});
    Put(pool_address,
        PoolRecord{.owner = AddNodeSlot(SlotIndex(1), SlotState::kQuarantined),
                   .runs = {{superblock.GetFirstBlock(kFirstGroup + 3), kBlocksPerGroup}}});
  }

  // Returns the types of the problems, after repairing them.
  std::set<ProblemType> CheckAndRepair() {
    std::set<ProblemType> types;
    for (const Problem& problem : Check().problems) {
      types.insert(problem.type);
    }
    EXPECT_TRUE(runtime.Run(RepairVolume(runtime, device, {}, /*were_hosts_reset=*/true)));
    EXPECT_TRUE(Check().IsClean());
    return types;
  }
  void EditRegion(std::function<void(Region&)> edit) { Edit(region_address, std::move(edit)); }

  const RecordAddress region_address =
      superblock.GetRegionAddress(kFirstGroup / superblock.groups_per_region);
  const RecordAddress pool_address = superblock.GetPoolAddress(SlotIndex(1), 0);
};

TEST_F(RegionMapCheckTest, CountsMapsAndRuns) {
  const CheckReport report = Check();
  EXPECT_TRUE(report.IsClean());
  EXPECT_EQ(report.quarantined_block_count, kBlocksPerGroup);
  EXPECT_EQ(report.free_block_count, report.capacity_block_count - kBlocksPerGroup);
  EXPECT_EQ(report.fragmented_block_count, 0);
  Put(superblock.GetGroupAddress(kFirstGroup), Group{BlockMask(0b11)});
  EXPECT_EQ(Check().fragmented_block_count, kBlocksPerGroup - 2);
}

TEST_F(RegionMapCheckTest, OwnedGroupLeavesTheMap) {
  EditRegion([](Region& region) { region.free_groups.set(3); });
  EXPECT_THAT(CheckAndRepair(), ElementsAre(ProblemType::kUnallocatedBlock));
  EXPECT_EQ(Get<Region>(region_address).free_groups, RegionMap(0b0110));
}

TEST_F(RegionMapCheckTest, LeakedGroupsAreFreed) {
  EditRegion([](Region& region) { region.free_groups.reset(); });
  EXPECT_THAT(CheckAndRepair(), ElementsAre(ProblemType::kLeakedBlock));
}

TEST_F(RegionMapCheckTest, GroupIsNotFreeInBothTheMapAndItsRecord) {
  Put(superblock.GetGroupAddress(kFirstGroup + 1), Group());
  EXPECT_THAT(CheckAndRepair(), ElementsAre(ProblemType::kBadRecord));
}

TEST_F(RegionMapCheckTest, UnwrittenGroupHasNoUsedRecord) {
  Put(superblock.GetGroupAddress(kFirstGroup + 3), Group{BlockMask(1)});
  EXPECT_THAT(CheckAndRepair(), ElementsAre(ProblemType::kBadRecord));
}

TEST_F(RegionMapCheckTest, MapHasOnlyMappedGroups) {
  EditRegion([](Region& region) { region.free_groups.set(0); });
  EXPECT_THAT(CheckAndRepair(), ElementsAre(ProblemType::kBadRecord));
}

TEST_F(RegionMapCheckTest, LostMapsRestoreNoUncommittedInode) {
  Put(InodeId{superblock.GetFirstBlock(kFirstGroup + 1), 7}.GetAddress(),
      Inode{.mode = S_IFREG | 0644, .link_count = 1});
  FlipBit(region_address.sector);
  EXPECT_EQ(Check().problem_count, 1);
  EXPECT_THAT(CheckAndRepair(), ElementsAre(ProblemType::kBadRecord));
  EXPECT_EQ(Check().used_inode_count, 0);
}

TEST_F(RegionMapCheckTest, OverlappingRunsAreACrossLink) {
  Edit<PoolRecord>(pool_address,
                   [](PoolRecord& pool) { pool.runs.push_back({pool.runs.front().block + 1, 1}); });
  EXPECT_THAT(CheckAndRepair(), ElementsAre(ProblemType::kCrossLinkedBlock));
}

TEST_F(RegionMapCheckTest, RunLiesInTheDataArea) {
  Edit<PoolRecord>(pool_address,
                   [](PoolRecord& pool) { pool.runs.push_back({BlockNumber(2), 1}); });
  EXPECT_THAT(CheckAndRepair(), ElementsAre(ProblemType::kBadPool, ProblemType::kLeakedBlock));
}

}  // namespace
}  // namespace diskbound
