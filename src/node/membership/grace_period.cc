#include "node/membership/grace_period.h"

#include "format/slot_area.h"

namespace diskbound {
namespace {

// The first heartbeat may have been prepared before the grace period began. The second is prepared
// after every earlier lookup has started, and the third after the opens that follow those lookups.
constexpr uint64_t kGracePeriodHeartbeatCount = 3;

bool IsPinning(const Slot& slot) {
  return std::ranges::count(slot.open_inodes, kPinningMarker) > 0;
}

bool ListsOpenFiles(const Slot& slot) { return slot.heartbeat_count > 0 && !IsPinning(slot); }

}  // namespace

bool GracePeriod::HeartbeatTarget::IsReached(const FailureDetector& detector) const {
  const ReportCounts counts = detector.GetReportCounts(slot);
  const uint64_t required_count = IsPinning(detector.GetTable()[slot].value)
                                      ? kPinningHeartbeatCount
                                      : kGracePeriodHeartbeatCount;
  return HasLeft(detector.GetTable()) ||
         std::max(counts.sector_count - start_counts.sector_count,
                  counts.backup_count - start_counts.backup_count) >= required_count;
}

GracePeriod::GracePeriod(const FailureDetector& detector) {
  const SlotTable& table = detector.GetTable();
  for (const SlotIndex index : table.GetIndexes()) {
    if (IsLive(table[index])) {
      targets_.push_back({index, table[index].value.incarnation, detector.GetReportCounts(index)});
    }
  }
}

Task<std::optional<GracePeriod>> GracePeriod::Start(FailureDetector& detector) {
  const uint64_t earlier_read_number = detector.GetIssuedReadNumber();
  while (detector.GetCompletedReadNumber() <= earlier_read_number) {
    if (!co_await detector.WaitForHeartbeat()) {
      co_return std::nullopt;
    }
  }
  co_return GracePeriod(detector);
}

bool GracePeriod::HasEnded(const FailureDetector& detector) const {
  return std::ranges::all_of(
      targets_, [&](const HeartbeatTarget& target) { return target.IsReached(detector); });
}

bool GracePeriod::HasEndedForResponsiveNodes(const FailureDetector& detector) const {
  return std::ranges::all_of(targets_, [&](const HeartbeatTarget& target) {
    return target.IsReached(detector) ||
           (ListsOpenFiles(detector.GetTable()[target.slot].value) &&
            detector.GetMissedHeartbeatCount(target.slot) >= kUnresponsiveHeartbeatCount);
  });
}

std::vector<SkippedNode> GracePeriod::GetAwaitedNodes(const FailureDetector& detector) const {
  std::vector<SkippedNode> nodes;
  for (const HeartbeatTarget& target : targets_) {
    if (!target.IsReached(detector)) {
      const Slot& slot = detector.GetTable()[target.slot].value;
      nodes.push_back({target.slot, target.incarnation, slot.heartbeat_count,
                       slot.unlisted_key_rows == 0 && ListsOpenFiles(slot)});
    }
  }
  return nodes;
}

bool GracePeriod::HasMembershipChanged(const SlotTable& table) const {
  return std::ranges::any_of(targets_,
                             [&](const HeartbeatTarget& target) { return target.HasLeft(table); });
}

}  // namespace diskbound
