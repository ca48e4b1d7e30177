// Reads committed file contents through an extent tree, verifying every checksum.
#pragma once

#include <memory>

#include "base/bounded_cache.h"
#include "base/buffer_pool.h"
#include "base/limits.h"
#include "node/api/shared_range.h"
#include "node/file/extent_cache.h"
#include "node/file/read_limiter.h"
#include "node/volume/immutable_block.h"

namespace diskbound {

using ExtentList = std::vector<Extent>;

inline constexpr uint64_t kMaxExtentSize = kMaxExtentBlockCount * kBlockSize;

inline uint64_t GetBlockCount(uint64_t byte_count) {
  return (byte_count + kBlockSize - 1) / kBlockSize;
}

// The caches are keyed by address, size and checksum, so they never need invalidation. Calls fail
// with kChecksumMismatch if the tree is out of date or damaged.
class DataReader {
 public:
  explicit DataReader(Volume& volume) : volume_(volume) {}

  ExtentCache& GetCache() { return loads_; }
  ReadLimiter& GetLimiter() { return limiter_; }

  Task<Result<std::shared_ptr<const ExtentNode>>> ReadNode(const Extent& pointer);
  void CacheNode(const Extent& pointer, ExtentNode node);
  // Returns the memory of a new cache entry, which the caller must fill before it suspends.
  std::shared_ptr<uint8_t> CacheExtent(const Extent& extent);

  // Appends to `found`, in order, the extents that overlap the file blocks [begin, end), and stops
  // once it holds `max_count`.
  Task<Status> FindExtents(const ExtentList& root, uint64_t begin, uint64_t end, ExtentList& found,
                           size_t max_count = SIZE_MAX);

  // Fills `destination` with the bytes from `offset` on. Holes read as zeros. With `shared`, cached
  // bytes are appended to it instead of being copied.
  Task<Status> Read(const ExtentList& root, uint64_t offset, std::span<uint8_t> destination,
                    SharedRanges* shared = nullptr);
  // Copies the bytes of `extent` from `offset` on, counted from the extent's start.
  Task<Status> ReadExtent(const Extent& extent, size_t offset, std::span<uint8_t> destination,
                          Priority priority, SharedRanges* shared = nullptr,
                          bool is_last_extent = false);

  // Starts to load the extents that overlap the file blocks [begin, end).
  Task<> Prefetch(ExtentList root, uint64_t begin, uint64_t end);

 private:
  using Key = std::tuple<BlockNumber, uint8_t, uint64_t>;
  static Key GetKey(const Extent& extent) {
    return {extent.block, extent.block_count, extent.checksum};
  }
  using Load = ExtentLoad;

  std::shared_ptr<Load> AddLoad(const Extent& extent);
  std::shared_ptr<uint8_t> AllocateBuffer(size_t size);
  Task<Status> RunLoad(Extent extent, Load& load, Priority priority);
  Task<> RunPrefetch(Extent extent, std::shared_ptr<Load> load);

  Volume& volume_;
  BoundedCache<Key, std::shared_ptr<const ExtentNode>> nodes_{kExtentNodeCacheSize};
  ExtentCache loads_;
  ReadLimiter limiter_{volume_.GetRuntime()};
  BufferPool<kMaxExtentSize, kDefaultDataCacheBytes / kMaxExtentSize> full_extent_buffers_;
};

}  // namespace diskbound
