#include "tools/admin/metrics.h"

#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "tools/admin/health.h"

namespace diskbound {
namespace {

// Prometheus rejects a whole file for one label that is not UTF-8.
std::string EscapeLabel(const std::string& text) {
  const auto valid_text =
      nlohmann::json::parse(nlohmann::json(text).dump(-1, ' ', /*ensure_ascii=*/false,
                                                      nlohmann::json::error_handler_t::replace))
          .get<std::string>();
  return absl::StrReplaceAll(valid_text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
}

struct Metric {
  std::string_view name;
  std::string_view help;
  double value = 0;
};

Metric MakeMetric(std::string_view name, std::string_view help, double value) {
  return {name, help, value};
}

std::vector<Metric> GetVolumeMetrics(const VolumeStatus& status) {
  return {
      MakeMetric("capacity_bytes", "Space for files and directories.", status.capacity_bytes),
      MakeMetric("used_bytes", "Space that inodes own, deleted ones included.", status.used_bytes),
      MakeMetric("free_bytes", "Space that is neither used nor quarantined.", status.free_bytes),
      MakeMetric("quarantined_bytes", "Space that a node that was taken over could still write.",
                 status.quarantined_bytes),
      MakeMetric("inodes", "Files and directories, deleted ones included.", status.inode_count),
      MakeMetric("orphans", "Deleted files awaiting reclamation.", status.orphan_count),
      MakeMetric("remaining_incarnations", "Mounts and unmounts that the volume has left.",
                 status.remaining_incarnation_count),
      MakeMetric("low_on_incarnations", "1 if at most a quarter of the incarnations remain.",
                 status.is_low_on_incarnations),
      MakeMetric("in_maintenance", "1 if no node can mount.", status.is_in_maintenance),
      MakeMetric("problems", "Conditions that `status --check` lists.",
                 ListHealthProblems(status).size()),
      MakeMetric("live_slots", "Slots with a lease.", status.CountNodes(SlotState::kLive)),
      MakeMetric("recovering_slots", "Slots that were taken over and await recovery.",
                 status.CountNodes(SlotState::kRecovering)),
      MakeMetric("quarantined_slots", "Slots in quarantine.",
                 status.CountNodes(SlotState::kQuarantined)),
      MakeMetric("free_slots", "Slots for further nodes.", status.free_slot_count),
      MakeMetric("damaged_slots", "Slots whose record is damaged.", status.damaged_slots.size())};
}

std::vector<Metric> GetNodeMetrics(const NodeStatus& node) {
  const NodeStatistics& counts = node.slot.statistics;
  const NodeReport report = node.report.value_or(NodeReport());
  return {
      MakeMetric("node_up", "1 if the node is heartbeating.", node.is_heartbeating),
      MakeMetric("node_incarnation", "Changes with each mount and rejoin.",
                 node.slot.incarnation.GetValue()),
      MakeMetric("node_heartbeat_delay_seconds", "Duration of the previous heartbeat.",
                 node.GetHeartbeatDelaySeconds()),
      MakeMetric("node_clock_skew_seconds", "How far the node's clock is ahead of this host's.",
                 std::chrono::duration<double>(node.clock_skew).count()),
      MakeMetric("node_errors_total", "Errors logged.", report.error_count),
      MakeMetric("node_warnings_total", "Warnings logged.", report.warning_count),
      MakeMetric("node_window_bytes", "Space that only this node may allocate, or its quarantine.",
                 node.GetPoolBytes()),
      MakeMetric("node_waiting", "1 if the node waited for a peer's lock.",
                 node.is_heartbeating && counts.awaited_incarnation != kNoIncarnation),
      MakeMetric("node_creates_total", "Files created.", counts.create_count),
      MakeMetric("node_renames_total", "Renames.", counts.rename_count),
      MakeMetric("node_unlinks_total", "Names removed.", counts.unlink_count),
      MakeMetric("node_read_bytes_total", "Bytes read.", counts.read_bytes),
      MakeMetric("node_written_bytes_total", "Bytes written.", counts.written_bytes),
      MakeMetric("node_commits_total", "Transactions committed.", counts.commit_count),
      MakeMetric("node_conflicts_total", "Transactions retried after a conflict.",
                 counts.conflict_count),
      MakeMetric("node_deferred_errors_total", "Lost writes that the array has reported.",
                 node.slot.deferred_error_count)};
}

std::string FormatMetricHeader(const Metric& metric) {
  return fmt::format("# HELP diskbound_{0} {1}\n# TYPE diskbound_{0} {2}\n", metric.name,
                     metric.help, metric.name.ends_with("_total") ? "counter" : "gauge");
}

}  // namespace

std::string FormatMetrics(const VolumeStatus& status) {
  std::string text;
  for (const Metric& metric : GetVolumeMetrics(status)) {
    text += FormatMetricHeader(metric) + fmt::format("diskbound_{}{{volume=\"{}\"}} {}\n",
                                                     metric.name, status.uuid, metric.value);
  }
  // The samples of one metric must be adjacent.
  std::vector<std::string> families;
  std::string info_samples;
  for (const NodeStatus& node : status.nodes) {
    const std::string labels = fmt::format(R"(volume="{}",slot="{}",node="{}")", status.uuid,
                                           node.slot_index, EscapeLabel(node.slot.node_name));
    if (node.report) {
      info_samples +=
          fmt::format("diskbound_node_info{{{},release=\"{}\",options=\"{}\"}} 1\n", labels,
                      EscapeLabel(node.report->release), EscapeLabel(node.report->options));
    }
    const std::vector<Metric> metrics = GetNodeMetrics(node);
    for (size_t index = 0; index < metrics.size(); ++index) {
      if (index == families.size()) {
        families.push_back(FormatMetricHeader(metrics[index]));
      }
      families[index] +=
          fmt::format("diskbound_{}{{{}}} {}\n", metrics[index].name, labels, metrics[index].value);
    }
  }
  if (!info_samples.empty()) {
    families.push_back(FormatMetricHeader({"node_info", "The release and the mount options."}) +
                       info_samples);
  }
  return fmt::format("{}{}", text, fmt::join(families, ""));
}

}  // namespace diskbound
