// Recognizes a program that writes a file continuously.
#pragma once

#include <algorithm>
#include <optional>

#include "base/runtime.h"

namespace diskbound {

// See StreamScheduler.
struct StreamTurn {
  // 0 until the file has had a stream.
  uint64_t ticket = 0;
  // Written with this ticket.
  uint64_t byte_count = 0;
};

class WriteStream {
 public:
  void BeginWrite(Instant now, size_t size) {
    byte_count_ = (IsContinuous(now) ? byte_count_ : 0) + size;
    hold_byte_count_ += size;
    last_gap_ = running_write_count_ > 0 ? Duration() : now - end_time_;
    // A file's first write has no gap that could show a pace.
    const Duration earlier_lead = lead_ ? std::max(*lead_ - last_gap_, Duration()) : Duration(1);
    lead_ = std::min(earlier_lead + kMaxGap * static_cast<int64_t>(size) / int64_t{kMinByteCount},
                     2 * kMaxGap);
    is_paced_ = earlier_lead == Duration() || lead_ < kMaxGap / 2;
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
  // Whether the program's own gaps kept it below kMinByteCount per kMaxGap at its last write.
  [[nodiscard]] bool IsPaced() const { return is_paced_; }
  // Makes the next write count as paced.
  void ResetPace() { lead_ = Duration(); }
  // The bytes written since the last gap of kMaxGap.
  [[nodiscard]] uint64_t GetByteCount() const { return byte_count_; }
  // Whether more than kMinByteCount bytes have been written without a gap of kMaxGap, up to `now`.
  [[nodiscard]] bool IsActive(Instant now) const {
    return byte_count_ > kMinByteCount && IsContinuous(now);
  }
  // Whether a write is running, or has ended within `max_gap` before `now`.
  [[nodiscard]] bool IsContinuous(Instant now, Duration max_gap = kMaxGap) const {
    return running_write_count_ > 0 || now - end_time_ < max_gap;
  }
  // Whether both the gap before the last write and the time since its end are below `max_gap`.
  [[nodiscard]] bool IsNextWriteExpected(Instant now, Duration max_gap) const {
    return last_gap_ < max_gap && IsContinuous(now, max_gap);
  }

 private:
  static constexpr uint64_t kMinByteCount = 1 << 20;
  static constexpr Duration kMaxGap = std::chrono::milliseconds(50);

  uint64_t byte_count_ = 0;
  uint64_t hold_byte_count_ = 0;
  size_t running_write_count_ = 0;
  Instant end_time_{};
  Duration last_gap_ = Duration::max();
  // The gaps that the recent writes would still need for that pace. Nothing before the first write.
  std::optional<Duration> lead_;
  bool is_paced_ = false;
};

}  // namespace diskbound
