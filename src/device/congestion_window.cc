#include "device/congestion_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace diskbound {
namespace {

// An epoch must see the queue emptied, or the queue would become part of the base latency.
constexpr Duration kMinEpochDuration = std::chrono::milliseconds(250);
constexpr int kMinEpochDecreaseCount = 3;

// Growth per period. The constant part evens out the nodes' shares, and the proportional part lets
// a single node fill an idle LUN quickly.
constexpr size_t kAdditiveIncrease = 8 << 10;
constexpr size_t kSlowGrowthDivisor = 256;
constexpr size_t kFastGrowthDivisor = 16;
constexpr int kPeriodsBeforeFastGrowth = 16;
constexpr size_t kStartGrowthDivisor = 4;

// A backoff decreases the window only in its second period, so that the other nodes cross their
// thresholds too. The window then stays as it is while the queue empties.
constexpr int kDecreasePeriod = 2;
constexpr int kBackoffPeriodCount = 5;
// Below 1, so that a base latency that was measured too high is corrected with each decrease.
constexpr double kDrainFactor = 0.9;
// Rounding to whole commands undoes that factor in a smaller window, which therefore shrinks more.
constexpr size_t kMaxRoundedSize = 4 * CongestionWindow::kMinSize;
// A node's share of the bandwidth gets this factor, so that a measured bandwidth can rise.
constexpr double kShareHeadroomFactor = 1.25;
// Limits the harm of a share that is too high. Few nodes, with larger shares, need no lower bound.
constexpr size_t kMaxShareSize = 8 * CongestionWindow::kMinSize;

// The lowest of many periods' means is about this many standard errors below the true mean.
constexpr int kBaseErrorFactor = 2;

constexpr int kNoiseAveragingCount = 32;
// Nodes that start and stop writing cause noise too, up to this fraction of the threshold with
// the smallest window. Larger windows mean fewer nodes, and proportionally less of it.
constexpr int kIgnoredNoiseDivisor = 6;
// As multiples of the other noise: the peaks and the mean of the delay that it indicates.
constexpr int kPeakNoiseFactor = 20;
constexpr int kMeanNoiseFactor = 4;
// A higher threshold delays every node's commands. A node that keeps up with its load does not need
// it, so the noise counts fully only after a backlog of this duration.
constexpr Duration kFullNoiseBacklogTime = std::chrono::seconds(1);
// Time without a backlog counts against it, so the gaps between the files of a stream do not end
// it.
constexpr int kBacklogDecayFactor = 4;
// Among a few nodes, one node's decrease empties the queue before the others react. The threshold
// falls with this power of the window, so that the node with the largest share is that one.
constexpr double kThresholdExponent = -0.06;

}  // namespace

// `round_trip` is the mean of a period: the minimum would favour large windows, with more samples.
void CongestionWindow::AddSample(size_t byte_count, Instant send_time, Instant now) {
  period_sum_ += std::max(now - send_time, Duration(1));
  ++period_sample_count_;
  period_byte_count_ += byte_count;
  if (byte_count >= kMinSize) {
    lowest_large_round_trip_ = std::min(lowest_large_round_trip_, now - send_time);
  }
  if (send_time < period_start_) {
    return;
  }
  const bool is_large = std::exchange(period_byte_count_, 0) / period_sample_count_ >= kMinSize;
  const PeriodMean mean = {period_sum_ / period_sample_count_, period_sample_count_};
  period_sum_ = {};
  period_sample_count_ = 0;
  const Duration round_trip = mean.round_trip;
  UpdateBaseLatency(mean, now);
  const Duration period = now - std::max(period_start_, now - kFullNoiseBacklogTime);
  const Duration busy_time = is_limiting_ ? std::min(period, 2 * round_trip) : Duration();
  backlog_time_ += busy_time - kBacklogDecayFactor * (period - busy_time);
  backlog_time_ = std::clamp(backlog_time_, Duration(), kFullNoiseBacklogTime);
  AdjustSize(
      round_trip, GetSamplingError(mean),
      std::max(GetUpperBound(base_latency_), is_large ? lowest_large_round_trip_ : Duration()));
  period_start_ = now;
  is_limiting_ = false;
}

double CongestionWindow::GetBacklogFactor() const {
  return 1.0 * backlog_time_ / kFullNoiseBacklogTime;
}

Duration CongestionWindow::GetSamplingError(const PeriodMean& mean) const {
  // During a long backlog the noise covers the jitter, and counting it twice would lengthen the
  // queue.
  const double weight = 1 - GetBacklogFactor() * GetBacklogFactor();
  return std::chrono::duration_cast<Duration>(jitter_ * weight / std::sqrt(mean.sample_count));
}

Duration CongestionWindow::GetUpperBound(const PeriodMean& mean) const {
  return mean.round_trip + kBaseErrorFactor * GetSamplingError(mean);
}

void CongestionWindow::UpdateBaseLatency(const PeriodMean& mean, Instant now) {
  if (epoch_decrease_count_ >= kMinEpochDecreaseCount && now - epoch_start_ >= kMinEpochDuration) {
    base_latency_ = std::exchange(epoch_minimum_, {});
    epoch_start_ = now;
    epoch_decrease_count_ = 0;
  }
  for (PeriodMean* minimum : {&lowest_round_trip_, &epoch_minimum_, &base_latency_}) {
    if (GetUpperBound(mean) < GetUpperBound(*minimum)) {
      *minimum = mean;
    }
  }
}

void CongestionWindow::AdjustSize(Duration round_trip, Duration sampling_error,
                                  Duration base_latency) {
  const Duration min_threshold = std::max(delay_threshold_, base_latency / 3);
  const Duration fall = std::exchange(previous_round_trip_, round_trip) - round_trip;
  if (backoff_period_ < kDecreasePeriod) {
    noise_ += (std::clamp(fall, Duration(), min_threshold) - noise_) / kNoiseAveragingCount;
  }
  const Duration ignored_noise = min_threshold / kIgnoredNoiseDivisor * kMinSize / size_;
  const auto noise = std::chrono::duration_cast<Duration>(
      std::max(noise_ - ignored_noise, Duration()) * GetBacklogFactor());
  const auto threshold = std::max(min_threshold, kPeakNoiseFactor * noise) *
                         std::pow(1.0 * size_ / kMinSize, kThresholdExponent);
  const Duration delay = round_trip - base_latency - sampling_error;
  is_starting_ = is_starting_ && delay < threshold / 2;
  if (is_starting_) {
    size_ += is_limiting_ ? size_ / kStartGrowthDivisor : 0;
  } else if (backoff_period_ > 0 || delay > threshold) {
    backoff_period_ = (backoff_period_ + 1) % kBackoffPeriodCount;
    periods_without_queue_ = 0;
    if (backoff_period_ == kDecreasePeriod) {
      const Duration target = std::min(base_latency + kMeanNoiseFactor * noise, round_trip);
      size_ *= kDrainFactor * target.count() / round_trip.count();
      if (size_ < kMaxRoundedSize) {
        size_ -= std::min({size_, kMinSize / 2, (kMaxRoundedSize - size_) / 2});
      }
      ++epoch_decrease_count_;
    }
  } else if (is_limiting_) {
    periods_without_queue_ =
        delay > threshold / 4 ? 0 : std::min(periods_without_queue_ + 1, kPeriodsBeforeFastGrowth);
    const bool is_fast = periods_without_queue_ == kPeriodsBeforeFastGrowth;
    size_ += kAdditiveIncrease + size_ / (is_fast ? kFastGrowthDivisor : kSlowGrowthDivisor);
  }
  const double share_size =
      kShareHeadroomFactor * bandwidth_share_ *
      std::chrono::duration<double>(GetUpperBound(lowest_round_trip_)).count();
  const auto min_size =
      static_cast<size_t>(std::clamp<double>(share_size, kMinSize, kMaxShareSize));
  size_ = std::clamp(size_, min_size, kMaxSize);
}

}  // namespace diskbound
