#include "base/block_cache.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

namespace diskbound {

void BlockCache::Enable() {
  for (size_t size = kGranularity; size <= kMaxBlockSize; size = GetBlockSize(size + 1)) {
    const uint32_t capacity = kMaxBytesPerClass / size;
    auto* const blocks = static_cast<void**>(std::malloc(capacity * sizeof(void*)));
    GetSizeClass(size) = {.blocks = blocks, .capacity = blocks != nullptr ? capacity : 0};
  }
}

void BlockCache::Disable() {
  for (SizeClass& size_class : classes_) {
    std::for_each_n(size_class.blocks, size_class.block_count, std::free);
    std::free(static_cast<void*>(size_class.blocks));
    size_class = {};
  }
}

void* BlockCache::AllocateFromHeap(size_t size) {
  auto* const block = static_cast<uint8_t*>(std::malloc(size));
  if (!uses_huge_pages_ || block == nullptr) {
    return block;
  }
  // The size and alignment of mimalloc's segments. Neither call changes the contents of memory, so
  // another layout or a failure costs only speed.
  constexpr size_t kSegmentSize = 32 << 20;
  const auto address = reinterpret_cast<uintptr_t>(block);
  const size_t index = address / kSegmentSize % advised_segments_.size();
  if (!advised_segments_[index]) {
    advised_segments_[index] = true;
    const int saved_errno = errno;
    uint8_t* const segment = block - address % kSegmentSize;
    madvise(segment, kSegmentSize, MADV_HUGEPAGE);
    // The start of a segment has small pages already.
    constexpr size_t kTouchedSize = 4 << 20;
    madvise(segment, kTouchedSize, MADV_COLLAPSE);
    errno = saved_errno;
  }
  return block;
}

}  // namespace diskbound
