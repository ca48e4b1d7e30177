// The timing of every completed operation of one kind. It takes 16 bytes per operation, and gives
// exact percentiles.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "testing/load_generator/fault_schedule.h"
#include "testing/load_generator/report.h"

namespace diskbound::bench {

class OperationLog {
 public:
  struct Totals {
    uint64_t count = 0;
    uint64_t bytes = 0;
  };

  explicit OperationLog(size_t node_count) : nodes_(node_count) {}

  // Thread-safe. In an open loop, `start` is when the operation was due, not when it was issued.
  void Record(size_t node_index, Instant start, Instant end, uint64_t bytes = 0);
  // Thread-safe.
  [[nodiscard]] Totals GetTotals() const;

  // Rates and latencies since `phase_start`: overall, of the slowest and fastest of the first
  // `node_count` nodes (unless that is zero), for each `interval` (likewise), and around `faults`.
  [[nodiscard]] Json Summarize(Instant phase_start, size_t node_count, Duration interval,
                               const std::vector<FaultRecord>& faults) const;

 private:
  struct Sample {
    Instant start;
    Instant end;
  };
  struct alignas(64) NodeLog {
    mutable std::mutex mutex;
    std::deque<Sample> samples;
    uint64_t bytes = 0;
  };

  // Calls `visit` with each sample, and whether a fault had impaired its node.
  template <typename Visitor>
  void VisitSamples(const std::vector<FaultRecord>& faults, Visitor visit) const;
  [[nodiscard]] Json SummarizeIntervals(Instant phase_start, Instant end, Duration interval,
                                        const std::vector<FaultRecord>& faults) const;
  [[nodiscard]] Json SummarizeSurvivors(Instant phase_start, Instant end,
                                        const std::vector<FaultRecord>& faults) const;

  std::vector<NodeLog> nodes_;
};

}  // namespace diskbound::bench
