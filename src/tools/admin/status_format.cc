#include "tools/admin/status_format.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "tools/admin/health.h"
#include "tools/admin/text.h"

namespace diskbound {
namespace {

double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

std::string DescribeScrub(std::string_view label, const std::optional<ScrubResult>& scrub) {
  return !scrub ? ""
                : fmt::format(
                      "{} {:%F %T} UTC: {} of {} inodes read, {} problems, {} files unverified\n",
                      label, fmt::gmtime(scrub->end_time / std::nano::den),
                      FormatSize(scrub->verified_bytes), scrub->inode_count, scrub->problem_count,
                      scrub->unverified_count);
}

nlohmann::ordered_json ConvertScrubToJson(const std::optional<ScrubResult>& scrub) {
  if (!scrub) {
    return nullptr;
  }
  return {{"start_time_seconds", scrub->start_time / std::nano::den},
          {"end_time_seconds", scrub->end_time / std::nano::den},
          {"inode_count", scrub->inode_count},
          {"read_bytes", scrub->verified_bytes},
          {"problem_count", scrub->problem_count},
          {"unverified_count", scrub->unverified_count}};
}

std::string DescribeIncarnation(const VolumeStatus& status, Incarnation incarnation) {
  const NodeStatus* node = status.FindNode(incarnation);
  return node ? QuoteText(node->slot.node_name) : fmt::format("incarnation {}", incarnation);
}

std::string DescribeState(const VolumeStatus& status, const NodeStatus& node) {
  if (node.slot.state == SlotState::kLive && !node.is_heartbeating) {
    return fmt::format("silent for {:.1f} s or more", ConvertToSeconds(node.unchanged_duration));
  }
  if (node.slot.state == SlotState::kRecovering) {
    return node.slot.recoverer == kNoIncarnation
               ? "awaiting recovery"
               : "in recovery by " + DescribeIncarnation(status, node.slot.recoverer);
  }
  return fmt::format("{}{}", GetSlotStateName(node.slot.state),
                     node.is_heartbeating && node.slot.needs_space ? ", short of space" : "");
}

std::string FormatSummary(const VolumeStatus& status) {
  std::string text = fmt::format(
      "volume {}, lease period {} s, {} incarnations remaining\n"
      "space: {}, {} used, {} free, {} in quarantine\n"
      "inodes: {}, {} awaiting reclamation\n"
      "slots: {} live, {} recovering, {} quarantined, {} free\n",
      status.uuid, ConvertToSeconds(status.lease_period), status.remaining_incarnation_count,
      FormatSize(status.capacity_bytes), FormatSize(status.used_bytes),
      FormatSize(status.free_bytes), FormatSize(status.quarantined_bytes), status.inode_count,
      status.orphan_count, status.CountNodes(SlotState::kLive),
      status.CountNodes(SlotState::kRecovering), status.CountNodes(SlotState::kQuarantined),
      status.free_slot_count);
  text += DescribeScrub("last scrub, finished", status.last_scrub);
  text += DescribeScrub("unfinished scrub, as of", status.unfinished_scrub);
  if (status.growable_bytes > 0) {
    text += fmt::format("`diskbound grow` can add {}\n", FormatSize(status.growable_bytes));
  }
  if (status.is_low_on_incarnations) {
    text += fmt::format(
        "warning: {} incarnation numbers remain, and nothing can mount once they are used; copy "
        "the files to a new volume, from a mount or with `diskbound extract`\n",
        status.remaining_incarnation_count);
  }
  if (status.is_in_maintenance) {
    text +=
        "in maintenance: no node can mount until `diskbound fsck --repair` or `diskbound upgrade` "
        "has finished\n";
  }
  if (status.has_lost_write) {
    text +=
        "read-only: the array has lost a write; unmount all nodes, and run `diskbound fsck "
        "--repair --verify-data`\n";
  }
  if (!status.damaged_slots.empty()) {
    text += fmt::format("damaged slots: {}; run `diskbound fsck`\n",
                        fmt::join(status.damaged_slots, ", "));
  }
  for (const NodeStatus& node : status.nodes) {
    if (node.slot.deferred_error_count > 0) {
      text += fmt::format(
          "warning: lost writes that the array has reported to the slot of node {}: {}; see the "
          "logs\n",
          QuoteText(node.slot.node_name), node.slot.deferred_error_count);
    }
  }
  std::map<CallCounterState, std::vector<std::string>> node_names;
  for (const NodeStatus& node : status.nodes) {
    if (node.slot.state == SlotState::kLive &&
        node.slot.call_counter_state != CallCounterState::kOn) {
      node_names[node.slot.call_counter_state].push_back(QuoteText(node.slot.node_name));
    }
  }
  for (const auto& [state, names] : node_names) {
    text += fmt::format("{}, on {}: {}\n", kNoCallCountersText, fmt::join(names, ", "),
                        DescribeCallCounterState(state));
  }
  return text;
}

std::string FormatNodeReports(const VolumeStatus& status) {
  constexpr std::string_view kRowFormat = "{:<20} {:<8} {:>7} {:>8} {:>10} {:>9}  {}\n";
  std::string rows;
  for (const NodeStatus& node : status.nodes) {
    if (node.is_heartbeating && node.report) {
      rows += fmt::format(
          kRowFormat, QuoteText(node.slot.node_name), absl::CEscape(node.report->release),
          node.report->error_count, node.report->warning_count,
          fmt::format("{:.1f} ms", node.GetHeartbeatDelaySeconds() * 1e3),
          fmt::format("{:+} s", std::llround(ConvertToSeconds(node.clock_skew))),
          node.report->options.empty() ? "defaults" : absl::CEscape(node.report->options));
    }
  }
  return rows.empty() ? ""
                      : "\n" +
                            fmt::format(kRowFormat, "NODE", "RELEASE", "ERRORS", "WARNINGS",
                                        "LATENCY", "SKEW", "OPTIONS") +
                            rows;
}

nlohmann::ordered_json ConvertReportToJson(const std::optional<NodeReport>& report) {
  if (!report) {
    return nullptr;
  }
  const nlohmann::ordered_json last_error = {{"time", FormatWallTime(report->last_error.wall_time)},
                                             {"message", report->last_error.message}};
  return {{"release", report->release},
          {"options", report->options},
          {"warning_count", report->warning_count},
          {"error_count", report->error_count},
          {"last_error", report->error_count > 0 ? last_error : nullptr}};
}

}  // namespace

std::string FormatStatus(const VolumeStatus& status) {
  constexpr std::string_view kRowFormat = "{:>4}  {:<20} {:>11} {:>10} {:>8}  {}\n";
  std::string text = FormatSummary(status);
  if (!status.nodes.empty()) {
    text +=
        "\n" + fmt::format(kRowFormat, "SLOT", "NODE", "INCARNATION", "WINDOW", "ORPHANS", "STATE");
  }
  for (const NodeStatus& node : status.nodes) {
    text += fmt::format(kRowFormat, node.slot_index, QuoteText(node.slot.node_name),
                        node.slot.incarnation, FormatSize(node.GetPoolBytes()),
                        node.slot.orphan_count, DescribeState(status, node));
  }
  return text + FormatNodeReports(status);
}

std::string FormatActivity(const VolumeStatus& status) {
  constexpr std::string_view kRowFormat =
      "{:<16} {:>8} {:>8} {:>8} {:>10} {:>10} {:>10} {:>9}  {}\n";
  const auto format_row = [&](std::string_view name, const NodeRates& rates, double delay,
                              std::string_view state) {
    return fmt::format(kRowFormat, name, std::llround(rates.creates), std::llround(rates.renames),
                       std::llround(rates.unlinks), FormatSize(std::llround(rates.read_bytes)),
                       FormatSize(std::llround(rates.written_bytes)), std::llround(rates.conflicts),
                       fmt::format("{:.1f} ms", delay * 1e3), state);
  };
  NodeRates total;
  double max_delay = 0;
  std::string rows;
  for (const NodeStatus& node : status.nodes) {
    for (const auto rate :
         {&NodeRates::creates, &NodeRates::renames, &NodeRates::unlinks, &NodeRates::read_bytes,
          &NodeRates::written_bytes, &NodeRates::conflicts}) {
      total.*rate += node.rates.*rate;
    }
    std::string state = DescribeState(status, node);
    if (node.is_heartbeating) {
      max_delay = std::max(max_delay, node.GetHeartbeatDelaySeconds());
      if (const Incarnation awaited = node.slot.statistics.awaited_incarnation;
          awaited != kNoIncarnation) {
        state += ", waits for " + DescribeIncarnation(status, awaited);
      }
    }
    rows += format_row(QuoteText(node.slot.node_name), node.rates, node.GetHeartbeatDelaySeconds(),
                       state);
  }
  return FormatSummary(status) + "\n" +
         fmt::format(kRowFormat, "NODE", "CREATE/s", "RENAME/s", "UNLINK/s", "READ/s", "WRITE/s",
                     "CONFLICT/s", "HEARTBEAT", "STATE") +
         format_row("all", total, max_delay, "") + rows;
}

nlohmann::ordered_json ConvertToJson(const VolumeStatus& status) {
  auto nodes = nlohmann::ordered_json::array();
  for (const NodeStatus& node : status.nodes) {
    const NodeStatistics& counts = node.slot.statistics;
    nodes.push_back({{"slot", node.slot_index},
                     {"name", node.slot.node_name},
                     {"incarnation", node.slot.incarnation},
                     {"state", GetSlotStateName(node.slot.state)},
                     {"is_heartbeating", node.is_heartbeating},
                     {"unchanged_seconds", ConvertToSeconds(node.unchanged_duration)},
                     {"heartbeat_delay_seconds", node.GetHeartbeatDelaySeconds()},
                     {"clock_skew_seconds", ConvertToSeconds(node.clock_skew)},
                     {"report", ConvertReportToJson(node.report)},
                     {"recoverer", node.slot.recoverer},
                     {"awaited_incarnation", counts.awaited_incarnation},
                     {"process_id", node.slot.process.process_id},
                     {"window_bytes", node.GetPoolBytes()},
                     {"orphan_count", node.slot.orphan_count},
                     {"needs_space", node.slot.needs_space},
                     {"deferred_error_count", node.slot.deferred_error_count},
                     {"call_counters", DescribeCallCounterState(node.slot.call_counter_state)},
                     {"totals",
                      {{"creates", counts.create_count},
                       {"renames", counts.rename_count},
                       {"unlinks", counts.unlink_count},
                       {"read_bytes", counts.read_bytes},
                       {"written_bytes", counts.written_bytes},
                       {"commits", counts.commit_count},
                       {"conflicts", counts.conflict_count}}},
                     {"rates",
                      {{"creates", node.rates.creates},
                       {"renames", node.rates.renames},
                       {"unlinks", node.rates.unlinks},
                       {"read_bytes", node.rates.read_bytes},
                       {"written_bytes", node.rates.written_bytes},
                       {"commits", node.rates.commits},
                       {"conflicts", node.rates.conflicts}}}});
  }
  return {{"uuid", status.uuid},
          {"lease_period_seconds", ConvertToSeconds(status.lease_period)},
          {"slot_count", status.slot_count},
          {"free_slot_count", status.free_slot_count},
          {"damaged_slots", status.damaged_slots},
          {"remaining_incarnation_count", status.remaining_incarnation_count},
          {"is_low_on_incarnations", status.is_low_on_incarnations},
          {"is_in_maintenance", status.is_in_maintenance},
          {"capacity_bytes", status.capacity_bytes},
          {"used_bytes", status.used_bytes},
          {"free_bytes", status.free_bytes},
          {"window_bytes", status.pool_bytes},
          {"quarantined_bytes", status.quarantined_bytes},
          {"growable_bytes", status.growable_bytes},
          {"inode_count", status.inode_count},
          {"orphan_count", status.orphan_count},
          {"last_scrub", ConvertScrubToJson(status.last_scrub)},
          {"unfinished_scrub", ConvertScrubToJson(status.unfinished_scrub)},
          {"problems", ListHealthProblems(status)},
          {"nodes", nodes}};
}

}  // namespace diskbound
