// The number of bytes that one class of commands may have in flight, from their round-trip times.
#pragma once

#include <cstddef>

#include "base/runtime.h"

namespace diskbound {

// Delay-based AIMD. The window grows until the queueing delay, the round-trip time less the lowest
// recent one, exceeds a threshold. It then shrinks by enough to empty the LUN's queue. All nodes
// see the same queue and shrink together, so each of them keeps seeing the true base latency,
// including one that joined a busy LUN.
//
// Jitter lifts the mean round trip above the lowest one without any queue. So the base latency is
// the lowest upper bound on a period's true mean, and a period's delay omits its sampling error.
//
// A queue that the windows cause falls only when they shrink. One that falls by itself is from
// bursts of compare-and-writes or from jitter, and raises the threshold of a node that falls
// behind. journal/admission-control.md has the measurements.
class CongestionWindow {
 public:
  static constexpr size_t kMinSize = 64 << 10;
  static constexpr size_t kMaxSize = 64 << 20;

  CongestionWindow(size_t initial_size, Duration delay_threshold)
      : size_(initial_size), delay_threshold_(delay_threshold) {}

  [[nodiscard]] size_t GetSize() const { return size_; }
  // Records that a command had to wait. A window that limits nothing does not grow.
  void MarkLimiting() { is_limiting_ = true; }
  // No delay reduces the window below what `bytes_per_second` need on an idle LUN: a queue of
  // compare-and-writes looks like one of data, but does not shrink with the window.
  void SetBandwidthShare(double bytes_per_second) { bandwidth_share_ = bytes_per_second; }
  // `jitter` is JitterEstimator::GetJitter() for this window's commands.
  void SetJitter(Duration jitter) { jitter_ = jitter; }
  // Records a command of `byte_count` bytes that the device answered.
  void AddSample(size_t byte_count, Instant send_time, Instant now);

 private:
  // The mean round trip of a period. Its error is computed on use, because the first periods
  // precede any measurement of the jitter.
  struct PeriodMean {
    Duration round_trip = std::chrono::hours(1);
    int sample_count = 1;
  };

  // From 0 without a backlog to 1 after a long one.
  [[nodiscard]] double GetBacklogFactor() const;
  // The standard error that the current jitter gives `mean`.
  [[nodiscard]] Duration GetSamplingError(const PeriodMean& mean) const;
  // The highest true mean that can plausibly have yielded `mean`.
  [[nodiscard]] Duration GetUpperBound(const PeriodMean& mean) const;
  void UpdateBaseLatency(const PeriodMean& mean, Instant now);
  void AdjustSize(Duration round_trip, Duration sampling_error, Duration base_latency);

  size_t size_;
  Duration delay_threshold_;
  Duration jitter_{};
  Duration previous_round_trip_{};
  // The mean fall of the round trip from one period to the next that no decrease explains.
  Duration noise_{};

  // A sampling period ends when a command that was sent in it completes.
  Instant period_start_ = Instant::min();
  Duration period_sum_{};
  int period_sample_count_ = 0;
  size_t period_byte_count_ = 0;
  bool is_limiting_ = false;
  // For how long commands have had to wait in every period.
  Duration backlog_time_{};
  // Slow start: no period has shown a queue yet.
  bool is_starting_ = true;
  // Counts the periods of a backoff from 1; 0 between backoffs.
  int backoff_period_ = 0;
  int periods_without_queue_ = 0;

  // The base latency is the lowest round trip of this epoch and the one before.
  Instant epoch_start_{};
  int epoch_decrease_count_ = 0;
  PeriodMean epoch_minimum_;
  PeriodMean base_latency_;
  // Of all time, among commands of at least kMinSize. It includes their transfer time, which is no
  // queueing delay, so it is a lower bound on the base latency of a period of such commands.
  Duration lowest_large_round_trip_ = Duration::max();

  double bandwidth_share_ = 0;
  // Of all time. The base latency can include the queue that the shares cause, and would creep.
  PeriodMean lowest_round_trip_;
};

}  // namespace diskbound
