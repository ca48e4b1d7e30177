// The node ids that lookups get.
#include "frontend/kernel/node_id_table.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

class NodeIdTableTest : public testing::Test {
 protected:
  static constexpr uint64_t kRootNodeId = 1;

  NodeIdTable table_{InodeId{BlockNumber(2), 1}};
  const InodeId inode_ = {BlockNumber(3), 1};
};

// Bug 1873.
TEST_F(NodeIdTableTest, RetiredNodeIdIsNotReused) {
  const uint64_t node_id = table_.AddLookup({inode_});
  table_.RetireNodeId(node_id);
  table_.RemoveLookups(node_id, 1);
  EXPECT_NE(table_.AddLookup({inode_}), node_id);
}

TEST_F(NodeIdTableTest, ExclusionGivesAFileATemporaryNodeId) {
  const uint64_t node_id = table_.AddLookup({inode_});
  const uint64_t temporary_node_id = table_.AddLookup({inode_}, node_id);
  EXPECT_NE(temporary_node_id, node_id);
  EXPECT_TRUE(table_.IsTemporary(temporary_node_id));
  table_.RemoveLookups(temporary_node_id, 1);
  EXPECT_EQ(table_.AddLookup({inode_}), node_id);
}

TEST_F(NodeIdTableTest, DirectoryKeepsItsNodeIdOnlyAfterALocalMove) {
  const uint64_t parent = table_.AddLookup({{BlockNumber(4), 1}, kRootNodeId});
  const uint64_t node_id = table_.AddLookup({inode_, kRootNodeId});
  table_.SetParent(node_id, parent);
  EXPECT_EQ(table_.AddLookup({inode_, parent}), node_id);
  EXPECT_NE(table_.AddLookup({inode_, kRootNodeId}), node_id);
}

}  // namespace
}  // namespace diskbound
