#include "tools/admin/health.h"

#include "base/units.h"
#include "tools/admin/text.h"

namespace diskbound {
namespace {

// An error counts for this long, so that a daily check finds it.
constexpr Duration kErrorLifetime = std::chrono::hours(25);
// Volumes are meant to run at 95% full.
constexpr uint64_t kMinFreePercent = 2;

void AddNodeProblems(const NodeStatus& node, std::vector<std::string>& problems) {
  const std::string subject = "node " + QuoteText(node.slot.node_name);
  if (node.slot.state != SlotState::kLive) {
    problems.push_back(fmt::format("{} has failed, and its slot is {}", subject,
                                   GetSlotStateName(node.slot.state)));
    return;
  }
  if (!node.is_heartbeating) {
    problems.push_back(subject + " has stopped heartbeating");
  }
  // Both times are from the node's clock.
  if (node.report && node.report->error_count > 0 &&
      node.report->last_error.wall_time > node.slot.statistics.wall_time - kErrorLifetime.count()) {
    problems.push_back(fmt::format("{} has logged an error at {}: {}", subject,
                                   FormatWallTime(node.report->last_error.wall_time),
                                   QuoteText(node.report->last_error.message)));
  }
}

}  // namespace

std::vector<std::string> ListHealthProblems(const VolumeStatus& status) {
  std::vector<std::string> problems;
  if (status.is_in_maintenance) {
    problems.emplace_back("the volume is in maintenance");
  }
  if (status.has_lost_write) {
    problems.emplace_back("the array has reported lost writes, so nodes refuse changes");
  }
  if (status.free_bytes < status.capacity_bytes / 100 * kMinFreePercent) {
    problems.push_back(fmt::format("only {} of {} are free", FormatSize(status.free_bytes),
                                   FormatSize(status.capacity_bytes)));
  }
  if (status.is_low_on_incarnations) {
    problems.push_back(
        fmt::format("only {} incarnations remain", status.remaining_incarnation_count));
  }
  if (status.last_scrub && status.last_scrub->problem_count > 0) {
    problems.push_back(
        fmt::format("the last scrub found {} problems", status.last_scrub->problem_count));
  }
  if (status.last_scrub && status.last_scrub->unverified_count > 0) {
    problems.push_back(fmt::format("the last scrub could not verify {} files",
                                   status.last_scrub->unverified_count));
  }
  for (const SlotIndex index : status.damaged_slots) {
    problems.push_back(fmt::format("slot {} is damaged", index));
  }
  for (const NodeStatus& node : status.nodes) {
    AddNodeProblems(node, problems);
  }
  return problems;
}

}  // namespace diskbound
