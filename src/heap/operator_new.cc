// Replaces operator new and operator delete in the executable.
#include "base/block_cache.h"

namespace {

using diskbound::thread_block_cache;

// Only the main thread, which runs the event loop, caches blocks, so an exiting thread leaks none.
[[gnu::constructor]] void EnableBlockCache() { thread_block_cache.Enable(); }

[[noreturn, gnu::noinline]] void ThrowBadAlloc() { throw std::bad_alloc(); }

}  // namespace

void* operator new(size_t size) {
  void* const block = thread_block_cache.Allocate(size);
  if (block == nullptr) [[unlikely]] {
    ThrowBadAlloc();
  }
  return block;
}

void operator delete(void* block, size_t size) noexcept { thread_block_cache.Free(block, size); }

void operator delete(void* block) noexcept { std::free(block); }

// mimalloc's version does not call the operator above, and would not round `size` up.
void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return thread_block_cache.Allocate(size);
}
