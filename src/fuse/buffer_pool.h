// Reusable buffers for the largest FUSE request or reply.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "device/block_device.h"

namespace diskbound {

// A buffer may outlive the pool. The most recently released buffer is reused first, because it is
// the most likely to be in the CPU cache.
class BufferPool {
  // The kernel refuses to fill a buffer that lacks room for the headers of the largest write.
  using Storage = std::array<uint8_t, kMaxTransferSize + 4096>;
  static constexpr size_t kMaxIdleCount = 32;

  using IdleList = std::vector<std::unique_ptr<Storage>>;

  struct Releaser {
    void operator()(Storage* storage) const {
      std::unique_ptr<Storage> owner(storage);
      if (idle->size() < kMaxIdleCount) {
        idle->push_back(std::move(owner));
      }
    }
    std::shared_ptr<IdleList> idle;
  };

 public:
  using Buffer = std::unique_ptr<Storage, Releaser>;

  // The contents are unspecified.
  Buffer Acquire() {
    if (idle_->empty()) {
      return {new Storage, {idle_}};
    }
    Buffer buffer(idle_->back().release(), {idle_});
    idle_->pop_back();
    return buffer;
  }

 private:
  std::shared_ptr<IdleList> idle_ = std::make_shared<IdleList>();
};

}  // namespace diskbound
