// The names of directories that the kernel may use without a lookup.
#include "frontend/fuse/node_id_table.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

// The directory `node_id_` is cached as "old" in the root.
class NodeIdTableTest : public testing::Test {
 protected:
  static constexpr uint64_t kRootNodeId = 1;

  NodeIdTableTest() {
    table_.SetName(node_id_, "old");
    table_.RecordCachedName(node_id_);
  }

  NodeIdTable table_{InodeId{BlockNumber(2), 1}};
  const NodeIdTable::Key key_ = {InodeId{BlockNumber(3), 1}, kRootNodeId};
  const uint64_t node_id_ = table_.AddLookup(key_);
};

TEST_F(NodeIdTableTest, CachedDirectoryGetsAnotherNodeIdAfterAPeersRename) {
  table_.RetireIfRenamed(key_, "old");
  EXPECT_EQ(table_.AddLookup(key_), node_id_);
  table_.RetireIfRenamed(key_, "new");
  EXPECT_NE(table_.AddLookup(key_), node_id_);
}

TEST_F(NodeIdTableTest, CachedDirectoryKeepsItsNodeIdAfterALocalRename) {
  table_.SetName(node_id_, "new");
  EXPECT_EQ(table_.FindCachedName(kRootNodeId, "old"), 0);
  table_.RetireIfRenamed(key_, "new");
  EXPECT_EQ(table_.AddLookup(key_), node_id_);
}

TEST_F(NodeIdTableTest, CachedNameEndsWithItsNodeId) {
  EXPECT_EQ(table_.FindCachedName(kRootNodeId, "old"), node_id_);
  table_.RemoveLookups(node_id_, 1);
  EXPECT_EQ(table_.FindCachedName(kRootNodeId, "old"), 0);
}

}  // namespace
}  // namespace diskbound
