// Memory for coroutine frames.
#pragma once

#include <array>
#include <cstddef>
#include <new>
#include <utility>

#include "runtime/knob.h"

namespace diskbound::internal {

// A request creates and destroys dozens of frames. Reusing the most recently freed one keeps them
// in the CPU cache, which a general allocator does not (journal/publish-speed.md).
class FramePool {
 public:
  ~FramePool() {
    for (size_t index = 0; index < lists_.size(); ++index) {
      while (lists_[index].count > 0) {
        ::operator delete(Allocate(index * kGranularity));
      }
    }
  }

  void* Allocate(size_t size) {
    const size_t index = GetIndex(size);
    if (index >= lists_.size() || lists_[index].count == 0) {
      return ::operator new(index * kGranularity);
    }
    FreeList& list = lists_[index];
    --list.count;
    return std::exchange(list.head, list.head->next);
  }

  void Free(void* frame, size_t size) {
    const size_t index = GetIndex(size);
    if (index >= lists_.size() || lists_[index].count == size_t(KNOB(XPOOL, kMaxFreeCount))) {
      ::operator delete(frame);
      return;
    }
    FreeList& list = lists_[index];
    ++list.count;
    list.head = new (frame) FreeFrame{list.head};
  }

 private:
  static constexpr size_t kGranularity = 128;
  // AddressSanitizer must see every frame freed.
  static constexpr size_t kMaxFreeCount = __has_feature(address_sanitizer) ? 0 : 128;

  struct FreeFrame {
    FreeFrame* next;
  };
  struct FreeList {
    FreeFrame* head = nullptr;
    size_t count = 0;
  };

  static size_t GetIndex(size_t size) { return (size + kGranularity - 1) / kGranularity; }

  std::array<FreeList, 32> lists_;
};

// The base of a promise type. A frame may be freed on another thread than its creator's.
struct PooledFrame {
  static void* operator new(size_t size) { return pool.Allocate(size); }
  static void operator delete(void* frame, size_t size) { pool.Free(frame, size); }

  static constinit inline thread_local FramePool pool;
};

}  // namespace diskbound::internal
