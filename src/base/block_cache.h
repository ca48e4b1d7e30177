// Recently freed heap blocks, by size.
#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <new>

namespace diskbound {

// A call allocates and frees dozens of coroutine frames. Reusing the most recently freed block
// keeps them in the CPU cache, and takes a few instructions (journal/cpu-per-tile.md).
//
// Every block comes from malloc, so it may be passed to free or to any other BlockCache. Not
// thread-safe. It has no destructor: call Disable() to free the cached blocks.
class BlockCache {
 public:
  static constexpr size_t kMaxBlockSize = 4096;
  // Further blocks of a size class are freed.
  static constexpr size_t kMaxBytesPerClass = 64 << 10;

  // Returns null if there is no memory.
  void* Allocate(size_t size) {
    if (size > kMaxBlockSize) {
      return std::malloc(size);
    }
    SizeClass& size_class = GetSizeClass(size);
    return size_class.block_count > 0 ? size_class.blocks[--size_class.block_count]
                                      : AllocateFromHeap(GetBlockSize(size));
  }

  // `size` was the argument of Allocate.
  void Free(void* block, size_t size) {
    if (size <= kMaxBlockSize && block != nullptr) {
      if (SizeClass& size_class = GetSizeClass(size);
          size_class.block_count < size_class.capacity) {
        size_class.blocks[size_class.block_count++] = block;
        return;
      }
    }
    std::free(block);
  }

  // Starts to keep freed blocks. The cache must be disabled, as it is initially.
  void Enable();
  void Disable();
  // Requests huge pages for the parts of the heap that later small blocks come from. A fork would
  // split them.
  void EnableHugePages() { uses_huge_pages_ = true; }

 private:
  static constexpr size_t kGranularity = __STDCPP_DEFAULT_NEW_ALIGNMENT__;

  // An array, because the link in a free block would miss the CPU cache.
  struct SizeClass {
    void** blocks = nullptr;
    uint32_t block_count = 0;
    uint32_t capacity = 0;
  };

  static constexpr size_t GetBlockSize(size_t size) {
    const size_t step = size <= 128 ? kGranularity : 64;
    return size == 0 ? step : (size + step - 1) & ~(step - 1);
  }

  SizeClass& GetSizeClass(size_t size) { return classes_[GetBlockSize(size) / kGranularity - 1]; }
  void* AllocateFromHeap(size_t size);

  std::array<SizeClass, kMaxBlockSize / kGranularity> classes_{};
  bool uses_huge_pages_ = false;
  // Indexed by the segment number, modulo the size. A collision leaves a segment in small pages.
  std::bitset<4096> advised_segments_;
};

// The cache of operator new, in an executable that links the module `heap`.
inline constinit thread_local BlockCache thread_block_cache;

}  // namespace diskbound
