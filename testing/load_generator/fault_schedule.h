// Kills, pauses and restarts the processes of a local cluster during a benchmark.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "testing/local_cluster/local_cluster.h"

namespace diskbound::bench {

enum class FaultKind : uint8_t { kKillNode, kPauseNode, kKillDiskServer, kPauseDiskServer };

struct ScheduledFault {
  FaultKind kind = FaultKind::kKillNode;
  Duration start_offset{};
  // Until the restart or resume. The default is 1.5 lease periods for a node, which forces a
  // takeover, and a quarter of one for the disk server.
  std::optional<Duration> duration;
  // The default is nodes 1, 2, 3 and so on, in the order of the faults.
  std::optional<size_t> node_index;
  // Set by ExpandFaults() for a disk server fault that lasts two lease periods or longer. With
  // `io_timeout`, calls may then fail on every node.
  bool is_outage = false;
};

// A fault that has happened.
struct FaultRecord {
  // Whether an operation on `node` from `operation_start` to `operation_end` may have been slowed
  // or failed because that node itself was the victim, or because of an outage.
  [[nodiscard]] bool Impairs(size_t node, Instant operation_start, Instant operation_end) const {
    return (is_outage || node_index == node) && operation_start <= recovery_end &&
           operation_end >= start;
  }

  std::string description;
  std::optional<size_t> node_index;
  bool is_outage = false;
  Instant start{};
  Instant end{};
  // One lease period after `end`, by which time the victim must have rejoined.
  Instant recovery_end{};
};

// Parses KIND@START[+DURATION][:NODE], for example "pause-node@5s+30s:2".
Result<ScheduledFault> ParseFault(std::string_view text);

// Checks `faults` against `cluster`, repeats them every `period` (unless that is zero) up to
// `run_duration`, and fills in the defaults.
Result<std::vector<ScheduledFault>> ExpandFaults(const std::vector<ScheduledFault>& faults,
                                                 Duration period, Duration run_duration,
                                                 const LocalCluster& cluster);

// Injects one expanded fault now, and undoes it after its duration.
Result<FaultRecord> InjectFault(const ScheduledFault& fault, const LocalCluster& cluster,
                                const std::function<void(std::string_view)>& print_progress);

}  // namespace diskbound::bench
