// Recognizes a program that writes a file continuously.
#pragma once

#include "base/runtime.h"

namespace diskbound {

class WriteStream {
 public:
  void BeginWrite(Instant now, size_t size) {
    byte_count_ = (IsContinuous(now) ? byte_count_ : 0) + size;
    hold_byte_count_ += size;
    ++running_write_count_;
  }
  void EndWrite(Instant now) {
    --running_write_count_;
    end_time_ = now;
  }
  // Records a release of the write lock. A stream ends if it wrote little since the previous one.
  void EndHold() {
    const uint64_t hold_byte_count = std::exchange(hold_byte_count_, 0);
    if (byte_count_ > kMinByteCount) {
      byte_count_ = std::min(byte_count_, hold_byte_count);
    }
  }
  // The bytes written since the last gap of kMaxGap.
  [[nodiscard]] uint64_t GetByteCount() const { return byte_count_; }
  // Whether more than kMinByteCount bytes have been written without a gap of kMaxGap, up to `now`.
  [[nodiscard]] bool IsActive(Instant now) const {
    return byte_count_ > kMinByteCount && IsContinuous(now);
  }

 private:
  static constexpr uint64_t kMinByteCount = 1 << 20;
  static constexpr Duration kMaxGap = std::chrono::milliseconds(50);

  [[nodiscard]] bool IsContinuous(Instant now) const {
    return running_write_count_ > 0 || now - end_time_ < kMaxGap;
  }

  uint64_t byte_count_ = 0;
  uint64_t hold_byte_count_ = 0;
  size_t running_write_count_ = 0;
  Instant end_time_{};
};

}  // namespace diskbound
