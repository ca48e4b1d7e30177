// Reusable buffers of one size, in huge pages.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/result.h"

namespace diskbound {

// FUSE pins the node's memory page by page for each copy, which is cheaper within a huge page (see
// journal/data-path.md). The first `kPooledCount` buffers in use share one mapping, which takes
// memory as they are first written. Further buffers come from the heap.
//
// A buffer may outlive the pool. The most recently released one is reused first, because it is the
// most likely to be in the CPU cache.
template <size_t kBufferSize, size_t kPooledCount>
class BufferPool {
  using Storage = std::array<uint8_t, kBufferSize>;

  struct Mapping {
    static constexpr size_t kHugePageSize = 2 << 20;
    // Linux aligns a mapping to huge pages only if its size is a multiple of theirs.
    static constexpr size_t kSize =
        (kPooledCount * kBufferSize + kHugePageSize - 1) / kHugePageSize * kHugePageSize;

    Mapping()
        : start(mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
      CHECK(start != MAP_FAILED);
      madvise(start, kSize, MADV_HUGEPAGE);
      for (size_t index = kPooledCount; index-- > 0;) {
        idle_buffers.push_back(static_cast<Storage*>(start) + index);
      }
    }
    Mapping(const Mapping&) = delete;
    ~Mapping() { munmap(start, kSize); }

    void* const start;
    std::vector<Storage*> idle_buffers;
  };

  struct Releaser {
    void operator()(Storage* storage) const {
      if (mapping) {
        mapping->idle_buffers.push_back(storage);
      } else {
        delete storage;
      }
    }
    // Null for a buffer from the heap.
    std::shared_ptr<Mapping> mapping;
  };

 public:
  using Buffer = std::unique_ptr<Storage, Releaser>;

  // Takes the page faults of the first `buffer_count` buffers now. In a virtual machine, the first
  // write to a huge page can stall the thread for milliseconds.
  void Prefault(size_t buffer_count) {
    madvise(GetMapping().start, std::min(buffer_count, kPooledCount) * kBufferSize,
            MADV_POPULATE_WRITE);
  }

  // The contents are unspecified.
  Buffer Acquire() {
    if (GetMapping().idle_buffers.empty()) {
      return {new Storage, {}};
    }
    Buffer buffer(mapping_->idle_buffers.back(), {mapping_});
    mapping_->idle_buffers.pop_back();
    return buffer;
  }

 private:
  Mapping& GetMapping() {
    if (!mapping_) {
      mapping_ = std::make_shared<Mapping>();
    }
    return *mapping_;
  }

  std::shared_ptr<Mapping> mapping_;
};

}  // namespace diskbound
