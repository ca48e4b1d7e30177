// File data in a node's memory, by extent.
#pragma once

#include <list>
#include <memory>

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "base/synchronization.h"
#include "format/inode_records.h"

namespace diskbound {

// A whole extent that is being read, or has been.
struct ExtentLoad {
  Event done;
  // Null if the load failed.
  std::shared_ptr<const uint8_t> data;
  // Whether a read has taken more than a block of it.
  bool has_large_read = false;
};

// Evicts the least recently used extents. It is keyed by address, size and checksum, so it never
// needs invalidation.
class ExtentCache {
 public:
  // In bytes.
  void SetCapacity(size_t capacity) { capacity_ = capacity; }
  [[nodiscard]] size_t GetCapacity() const { return capacity_; }
  [[nodiscard]] size_t GetSize() const { return size_; }

  // Returns null if `extent` is absent.
  std::shared_ptr<ExtentLoad> Find(const Extent& extent);
  void Insert(const Extent& extent, std::shared_ptr<ExtentLoad> load);

  // Reports that `extent` has been read to its end. Most data is read once, so the first such read
  // evicts it, and only a repetition keeps it.
  void RecordConsumption(const Extent& extent);
  bool WasConsumed(const Extent& extent) { return consumed_.Find(GetKey(extent)) != nullptr; }

 private:
  using Key = std::tuple<BlockNumber, uint8_t, uint64_t>;
  struct Entry {
    Extent extent;
    std::shared_ptr<ExtentLoad> load;
  };

  static Key GetKey(const Extent& extent) {
    return {extent.block, extent.block_count, extent.checksum};
  }
  void Erase(Extent extent);

  size_t capacity_ = kDefaultDataCacheBytes;
  size_t size_ = 0;
  // The most recently used is last.
  std::list<Entry> entries_;
  absl::flat_hash_map<Key, std::list<Entry>::iterator> positions_;
  BoundedCache<Key, bool> consumed_{kConsumedExtentHistorySize};
};

}  // namespace diskbound
