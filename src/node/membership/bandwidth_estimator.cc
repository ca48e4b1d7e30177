#include "node/membership/bandwidth_estimator.h"

namespace diskbound {

void BandwidthEstimator::AddTable(const SlotTable& table, Instant now) {
  // Per sample, so that the estimate follows a LUN that has become slower.
  constexpr double kDecayFactor = 0.9;
  if (now - sample_time_ < sample_interval_) {
    return;
  }
  const Duration elapsed_time = now - std::exchange(sample_time_, now);
  const std::map<Incarnation, NodeStatistics> previous = std::exchange(statistics_, {});
  double rate = 0;
  for (const SlotEntry& slot : table) {
    if (!IsLive(slot)) {
      continue;
    }
    const NodeStatistics& current = statistics_[slot.value.incarnation] = slot.value.statistics;
    if (const auto known = previous.find(slot.value.incarnation);
        known != previous.end() && current.written_bytes > known->second.written_bytes) {
      // A late heartbeat covers a longer time, and a node's clock can step.
      const double nanoseconds = std::max(
          static_cast<double>(elapsed_time.count()),
          static_cast<double>(current.wall_time) - static_cast<double>(known->second.wall_time));
      rate += static_cast<double>(current.written_bytes - known->second.written_bytes) * 1e9 /
              nanoseconds;
    }
  }
  bandwidth_ = std::max(rate, bandwidth_ * kDecayFactor);
}

}  // namespace diskbound
