#include "node/space/pool_size_policy.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

TEST(PoolSizePolicyTest, TargetFollowsTheAllocationRate) {
  PoolSizePolicy policy(/*pool_record_count=*/8);
  policy.UpdateShare({.available_block_count = 1 << 30}, /*node_count=*/1);
  for (const uint64_t group_count : {2, 4, 4}) {
    policy.RecordWait();
    EXPECT_EQ(policy.GetTargetSize(), kNodeReserveSize + group_count * kBlocksPerGroup);
  }
  policy.RecordHeartbeat(/*taken_count=*/2 * kBlocksPerGroup);
  EXPECT_FALSE(policy.IsNodeIdle());
  for (const uint64_t group_count : {2, 1, 1}) {
    policy.RecordHeartbeat(/*taken_count=*/0);
    EXPECT_EQ(policy.GetTargetSize(), kNodeReserveSize + group_count * kBlocksPerGroup);
  }
  EXPECT_TRUE(policy.IsNodeIdle());
}

TEST(PoolSizePolicyTest, NodesShareAQuarterOfTheAvailableBlocks) {
  PoolSizePolicy policy(/*pool_record_count=*/8);
  policy.UpdateShare({.available_block_count = 4000}, /*node_count=*/10);
  policy.RecordWait();
  EXPECT_EQ(policy.GetTargetSize(), kNodeReserveSize + 100);
}

}  // namespace
}  // namespace diskbound
