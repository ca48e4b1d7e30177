#include "node/membership/grace_period.h"

#include "format/slot_area.h"

namespace diskbound {
namespace {

// The first heartbeat may have been prepared before the grace period began. The second is prepared
// after every earlier lookup has started, and the third after the opens that follow those lookups.
constexpr uint64_t kGracePeriodHeartbeatCount = 3;
// A node that has missed this many heartbeats is unresponsive.
constexpr int kUnresponsiveHeartbeatCount = 3;

}  // namespace

bool GracePeriod::HeartbeatTarget::IsReached(const FailureDetector& detector) const {
  const ReportCounts counts = detector.GetReportCounts(slot);
  return HasLeft(detector.GetTable()) ||
         std::max(counts.sector_count - start_counts.sector_count,
                  counts.backup_count - start_counts.backup_count) >= kGracePeriodHeartbeatCount;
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
    const SlotEntry& slot = detector.GetTable()[target.slot];
    const bool lists_open_files =
        !slot.is_damaged && std::ranges::count(slot.value.open_inodes, kPinningMarker) == 0;
    return target.IsReached(detector) ||
           (lists_open_files &&
            detector.GetMissedHeartbeatCount(target.slot) >= kUnresponsiveHeartbeatCount);
  });
}

bool GracePeriod::HasMembershipChanged(const SlotTable& table) const {
  return std::ranges::any_of(targets_,
                             [&](const HeartbeatTarget& target) { return target.HasLeft(table); });
}

}  // namespace diskbound
