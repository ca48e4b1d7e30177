#include "base/block_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <vector>

namespace diskbound {
namespace {

class BlockCacheTest : public testing::Test {
 protected:
  BlockCacheTest() { cache_.Enable(); }
  ~BlockCacheTest() override { cache_.Disable(); }

  BlockCache cache_;
};

TEST_F(BlockCacheTest, ReusesTheMostRecentlyFreedBlockOfASizeClass) {
  void* const first = cache_.Allocate(100);
  void* const second = cache_.Allocate(100);
  cache_.Free(second, 100);
  cache_.Free(first, 100);
  EXPECT_EQ(cache_.Allocate(97), first);
  EXPECT_EQ(cache_.Allocate(112), second);
  cache_.Free(first, 97);
  cache_.Free(second, 112);
}

TEST_F(BlockCacheTest, BlockFromADisabledCacheHoldsEverySizeThatReusesIt) {
  BlockCache disabled_cache;
  for (size_t size = 0; size <= BlockCache::kMaxBlockSize + 1; ++size) {
    cache_.Free(disabled_cache.Allocate(size), size);
    void* const block = cache_.Allocate(size + 1);
    EXPECT_GE(malloc_usable_size(block), size + 1);
    cache_.Free(block, size + 1);
  }
}

TEST_F(BlockCacheTest, KeepsABoundedNumberOfBlocks) {
  constexpr size_t kSize = BlockCache::kMaxBlockSize;
  constexpr size_t kCapacity = BlockCache::kMaxBytesPerClass / kSize;
  std::vector<void*> blocks(2 * kCapacity);
  for (void*& block : blocks) {
    block = cache_.Allocate(kSize);
  }
  for (void* const block : blocks) {
    cache_.Free(block, kSize);
  }
  void* const reused = cache_.Allocate(kSize);
  EXPECT_EQ(reused, blocks[kCapacity - 1]);
  cache_.Free(reused, kSize);
}

}  // namespace
}  // namespace diskbound
