#include "testing/load_generator/fault_schedule.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "base/units.h"
#include "testing/load_generator/report.h"

namespace diskbound::bench {
namespace {

bool TargetsNode(FaultKind kind) {
  return kind == FaultKind::kKillNode || kind == FaultKind::kPauseNode;
}

std::pair<std::string, std::string> SplitAt(const std::string& text, char separator) {
  return absl::StrSplit(text, absl::MaxSplits(separator, 1));
}

Status CheckOverlaps(const std::vector<ScheduledFault>& schedule) {
  std::map<std::optional<size_t>, Duration> end_by_target;
  for (const ScheduledFault& fault : schedule) {
    Duration& end = end_by_target[fault.node_index];
    if (fault.start_offset < end) {
      return MakeError(EINVAL, "two faults of {} overlap at {} s",
                       ClusterMember{fault.node_index}.GetName(), ToSeconds(fault.start_offset));
    }
    end = fault.start_offset + *fault.duration;
  }
  return {};
}

}  // namespace

Result<ScheduledFault> ParseFault(std::string_view text) {
  static const std::map<std::string, FaultKind> kinds = {
      {"kill-node", FaultKind::kKillNode},
      {"pause-node", FaultKind::kPauseNode},
      {"kill-disk-server", FaultKind::kKillDiskServer},
      {"pause-disk-server", FaultKind::kPauseDiskServer}};
  const auto [kind_and_times, node] = SplitAt(std::string(text), ':');
  const auto [kind, times] = SplitAt(kind_and_times, '@');
  const auto [start, duration] = SplitAt(times, '+');
  size_t node_index = 0;
  if (!kinds.contains(kind) || start.empty() ||
      (!node.empty() && !(TargetsNode(kinds.at(kind)) && absl::SimpleAtoi(node, &node_index)))) {
    return MakeError(EINVAL,
                     "invalid fault '{}': expected KIND@START[+DURATION][:NODE], where KIND is "
                     "kill-node, pause-node, kill-disk-server or pause-disk-server",
                     text);
  }
  ScheduledFault fault{.kind = kinds.at(kind)};
  ASSIGN_OR_RETURN(fault.start_offset, ParseDuration(start));
  if (!duration.empty()) {
    ASSIGN_OR_RETURN(fault.duration, ParseDuration(duration));
  }
  if (!node.empty()) {
    fault.node_index = node_index;
  }
  return fault;
}

Result<std::vector<ScheduledFault>> ExpandFaults(const std::vector<ScheduledFault>& faults,
                                                 Duration period, Duration run_duration,
                                                 const LocalCluster& cluster) {
  std::vector<ScheduledFault> schedule;
  for (ScheduledFault fault : faults) {
    if (fault.start_offset >= run_duration) {
      return MakeError(EINVAL, "the fault at {} s starts after the end of --duration",
                       ToSeconds(fault.start_offset));
    }
    if (fault.node_index >= cluster.GetNodeCount()) {
      return MakeError(EINVAL, "a fault names node {}, but the cluster has {} nodes",
                       *fault.node_index, cluster.GetNodeCount());
    }
    if (fault.kind == FaultKind::kKillDiskServer && !cluster.IsPersistent()) {
      return MakeError(EINVAL, "kill-disk-server would erase a volume that is in --memory");
    }
    const Duration lease_period = cluster.GetLeasePeriod();
    fault.duration =
        fault.duration.value_or(TargetsNode(fault.kind) ? lease_period * 3 / 2 : lease_period / 4);
    fault.is_outage = !TargetsNode(fault.kind) && *fault.duration >= 2 * lease_period;
    do {
      schedule.push_back(fault);
      fault.start_offset += period;
    } while (period > Duration::zero() && fault.start_offset < run_duration);
  }
  std::ranges::sort(schedule, {}, &ScheduledFault::start_offset);
  size_t victim_count = 0;
  for (ScheduledFault& fault : schedule) {
    if (TargetsNode(fault.kind) && !fault.node_index) {
      fault.node_index = ++victim_count % cluster.GetNodeCount();
    }
  }
  RETURN_IF_ERROR(CheckOverlaps(schedule));
  return schedule;
}

Result<FaultRecord> InjectFault(const ScheduledFault& fault, const LocalCluster& cluster,
                                const std::function<void(std::string_view)>& print_progress) {
  const bool is_kill =
      fault.kind == FaultKind::kKillNode || fault.kind == FaultKind::kKillDiskServer;
  const ClusterMember member{fault.node_index};
  FaultRecord record{
      .description = fmt::format("{} {}", is_kill ? "kill" : "pause", member.GetName()),
      .node_index = fault.node_index,
      .is_outage = fault.is_outage,
      .start = GetTime()};
  RETURN_IF_ERROR(is_kill ? cluster.Kill(member) : cluster.Pause(member));
  print_progress(fmt::format("{} for {} s", record.description, ToSeconds(*fault.duration)));
  SleepUntil(record.start + *fault.duration);
  RETURN_IF_ERROR(is_kill ? cluster.Restart(member) : cluster.Resume(member));
  print_progress(fmt::format("{} {}", is_kill ? "restarted" : "resumed", member.GetName()));
  record.end = GetTime();
  record.recovery_end = record.end + cluster.GetLeasePeriod();
  return record;
}

}  // namespace diskbound::bench
