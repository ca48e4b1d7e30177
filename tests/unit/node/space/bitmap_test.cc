#include "node/space/bitmap.h"

#include "support/simulated_volume.h"

namespace diskbound {
namespace {

class BitmapTest : public SimulatedVolumeTest {
 protected:
  void SetUp() override { Format({.groups_per_region = 16, .group_count = 32}); }

  bool IsRejected(BlockNumber block, uint64_t count) {
    GroupMasks masks;
    return HasErrorKind(AddBlocks(superblock, block, count, masks), ErrorKind::kCorruption);
  }
};

TEST_F(BitmapTest, AddBlocksSplitsARunByGroupAndRejectsDuplicates) {
  GroupMasks masks;
  ASSERT_OK(AddBlocks(superblock, superblock.GetFirstBlock(2) - 1, 3, masks));
  EXPECT_EQ(masks, (GroupMasks{{1, BlockMask().set(kBlocksPerGroup - 1)}, {2, BlockMask(0b11)}}));
  EXPECT_TRUE(IsDamage(AddBlocks(superblock, superblock.GetFirstBlock(2) + 1, 1, masks)));
}

TEST_F(BitmapTest, AddBlocksRejectsBlocksThatNoInodeCanOwn) {
  EXPECT_TRUE(IsRejected(superblock.GetFirstBlock(0) - 1, 1));
  EXPECT_TRUE(IsRejected(superblock.GetFirstBlock(0) + 1, 1));
  EXPECT_FALSE(IsRejected(superblock.GetFirstBlock(0) + 2, 1));
  EXPECT_TRUE(IsRejected(superblock.GetFirstBlock(16) - 1, 2));
  EXPECT_TRUE(IsRejected(superblock.GetFirstBlock(uint64_t{16} * superblock.region_capacity), 1));
}

TEST_F(BitmapTest, FreeBlocksRejectsFreeBlocksAndGroupRecords) {
  const Group group = {BlockMask(0b111)};
  for (const uint64_t region : {0, 1}) {
    WriteRecord(superblock.GetRegionAddress(region), Region{.initialized_group_count = 1});
    WriteRecord(superblock.GetGroupAddress(16 * region), group);
  }
  TransactionRunner& runner = StartSession().GetRunner();
  const auto free_block = [&](size_t bit) {
    return Run(runner.Run([&](Transaction& transaction) {
      return FreeBlocks(runner, transaction, {{0, BlockMask().set(bit)}});
    }));
  };
  EXPECT_TRUE(IsDamage(free_block(1)));
  EXPECT_TRUE(IsDamage(free_block(3)));
  ASSERT_OK(free_block(2));
  EXPECT_EQ(ReadRecord<Group>(superblock.GetGroupAddress(0)).allocated, BlockMask(0b11));
}

TEST_F(BitmapTest, ConsumedRunsOfOtherGroupsAreIgnored) {
  const PoolRecord pool = {.group = 1, .blocks = BlockMask(0b1111)};
  const std::vector<BlockRun> runs = {{superblock.GetFirstBlock(1) + 1, 2},
                                      {superblock.GetFirstBlock(2), 4}};
  EXPECT_EQ(GetPoolBlocks(superblock, pool, runs), (GroupMasks{{1, BlockMask(0b1001)}}));
}

}  // namespace
}  // namespace diskbound
