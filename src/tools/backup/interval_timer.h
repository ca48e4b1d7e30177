// Paces the progress reports and the checkpoints of a loop.
#pragma once

#include <chrono>

namespace diskbound {

class IntervalTimer {
 public:
  explicit IntervalTimer(std::chrono::seconds interval = std::chrono::seconds(1))
      : interval_(interval) {}

  // Returns true at most once per interval.
  bool IsDue() {
    const auto now = std::chrono::steady_clock::now();
    if (now < start_ + interval_) {
      return false;
    }
    start_ = now;
    return true;
  }

 private:
  std::chrono::seconds interval_;
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
};

}  // namespace diskbound
