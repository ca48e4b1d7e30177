// Estimates how long compare-and-writes wait in the device's queue.
#pragma once

#include <algorithm>
#include <utility>

#include "base/runtime.h"

namespace diskbound {

// The delay is the recent mean latency less a windowed minimum. A saturated queue never empties, so
// a window does not end while this node keeps sending: the queue would become part of the minimum.
class QueueingEstimator {
 public:
  static constexpr Duration kMinWindowDuration = std::chrono::seconds(10);

  void AddSample(Duration latency, Instant now) {
    const bool was_idle = now - std::exchange(last_sample_time_, now) > kIdleRoundTrips * latency;
    if (was_idle && now - window_start_ >= kMinWindowDuration) {
      base_latency_ = std::exchange(window_minimum_, Duration::max());
      window_start_ = now;
    }
    window_minimum_ = std::min(window_minimum_, latency);
    base_latency_ = std::min(base_latency_, latency);
    delay_ += (latency - base_latency_ - delay_) / kAveragingCount;
  }

  // Omits the mean by which `jitter`, from JitterEstimator, lifts the latency above its minimum,
  // and at least a quarter of the base latency, which an idle device's latency can vary by.
  [[nodiscard]] Duration GetDelay(Duration jitter) const {
    return std::max(delay_ - std::max(base_latency_ / 4, kJitterFactor * jitter), Duration());
  }

 private:
  static constexpr int kIdleRoundTrips = 16;
  static constexpr int kJitterFactor = 2;
  static constexpr int kAveragingCount = 16;

  Instant last_sample_time_{};
  Instant window_start_{};
  Duration window_minimum_ = Duration::max();
  // The minimum of this window and the one before.
  Duration base_latency_ = Duration::max();
  Duration delay_{};
};

}  // namespace diskbound
