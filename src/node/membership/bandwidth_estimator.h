// Measures the LUN's write bandwidth from the byte counts in all nodes' heartbeats.
#pragma once

#include <map>

#include "node/membership/slot_table.h"

namespace diskbound {

// The estimate is the highest recent rate of all nodes together, so it is a lower bound that
// becomes exact when the LUN is saturated. It only tunes admission control.
class BandwidthEstimator {
 public:
  // Tables that are closer together than `sample_interval` are ignored, so that the nodes' write
  // buffers do not inflate a rate.
  explicit BandwidthEstimator(Duration sample_interval) : sample_interval_(sample_interval) {}

  void AddTable(const SlotTable& table, Instant now);
  // Bytes per second.
  [[nodiscard]] double GetBandwidth() const { return bandwidth_; }

 private:
  const Duration sample_interval_;
  Instant sample_time_{};
  std::map<Incarnation, NodeStatistics> statistics_;
  double bandwidth_ = 0;
};

}  // namespace diskbound
