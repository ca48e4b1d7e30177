#include "node/file/extent_cache.h"

#include <gtest/gtest.h>

#include "support/virtual_runtime.h"

namespace diskbound {
namespace {

TEST(ExtentCacheTest, EvictsTheLeastRecentlyUsedBeyondItsCapacity) {
  VirtualRuntime runtime;
  const auto load = std::make_shared<ExtentLoad>(ExtentLoad{Event(runtime)});
  const auto make_extent = [](uint64_t block) {
    return Extent{.block = BlockNumber(block), .block_count = 2};
  };
  ExtentCache cache;
  cache.SetCapacity(5 * kBlockSize);
  cache.Insert(make_extent(10), load);
  cache.Insert(make_extent(20), load);
  cache.Insert(make_extent(20), load);
  ASSERT_TRUE(cache.Find(make_extent(10)));
  cache.Insert(make_extent(30), load);
  EXPECT_EQ(cache.GetSize(), 4 * kBlockSize);
  EXPECT_FALSE(cache.Find(make_extent(20)));
  EXPECT_TRUE(cache.Find(make_extent(10)) && cache.Find(make_extent(30)));
}

}  // namespace
}  // namespace diskbound
