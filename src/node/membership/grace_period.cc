#include "node/membership/grace_period.h"

#include "format/slot_area.h"

namespace diskbound {
namespace {

// The first heartbeat may have been prepared before the grace period began. The second is prepared
// after every earlier lookup has started, and the third after the opens that follow those lookups.
constexpr uint64_t kGracePeriodHeartbeatCount = 3;
// A node that has missed this many heartbeats is unresponsive.
constexpr int kUnresponsiveHeartbeatCount = 3;

// The heartbeat count of a damaged slot is out of date, and would end the grace period early.
bool HasStaleHeartbeatCount(const SlotEntry& slot) { return slot.is_damaged && IsLive(slot); }

}  // namespace

GracePeriod::GracePeriod(const SlotTable& table) {
  CHECK(std::ranges::none_of(table, HasStaleHeartbeatCount));
  for (const SlotIndex index : table.GetIndexes()) {
    if (const Slot& slot = table[index].value; IsLive(table[index])) {
      targets_.push_back(
          {index, slot.incarnation, slot.heartbeat_count + kGracePeriodHeartbeatCount});
    }
  }
}

Task<std::optional<GracePeriod>> GracePeriod::Start(FailureDetector& detector) {
  const uint64_t earlier_read_number = detector.GetIssuedReadNumber();
  while (detector.GetCompletedReadNumber() <= earlier_read_number ||
         std::ranges::any_of(detector.GetTable(), HasStaleHeartbeatCount)) {
    if (!co_await detector.WaitForHeartbeat()) {
      co_return std::nullopt;
    }
  }
  co_return GracePeriod(detector.GetTable());
}

bool GracePeriod::HasEnded(const SlotTable& table) const {
  return std::ranges::all_of(
      targets_, [&](const HeartbeatTarget& target) { return target.IsReached(table); });
}

bool GracePeriod::HasEndedForResponsiveNodes(const FailureDetector& detector) const {
  return std::ranges::all_of(targets_, [&](const HeartbeatTarget& target) {
    const SlotEntry& slot = detector.GetTable()[target.slot];
    const bool lists_open_files =
        !slot.is_damaged && std::ranges::count(slot.value.open_inodes, kPinningMarker) == 0;
    return target.IsReached(detector.GetTable()) ||
           (lists_open_files &&
            detector.GetMissedHeartbeatCount(target.slot) >= kUnresponsiveHeartbeatCount);
  });
}

bool GracePeriod::HasMembershipChanged(const SlotTable& table) const {
  return std::ranges::any_of(targets_,
                             [&](const HeartbeatTarget& target) { return target.HasLeft(table); });
}

}  // namespace diskbound
