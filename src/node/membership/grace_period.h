// The wait until every live node has reported its open files, as in RCU.
#pragma once

#include "node/membership/failure_detector.h"

namespace diskbound {

// A live node that a grace period still waits for.
struct SkippedNode {
  SlotIndex slot;
  Incarnation incarnation;
  // Slot::heartbeat_count in the slot table.
  uint64_t report_number = 0;
  // Whether that report lists the node's open files, and its key lists show the later ones.
  bool lists_open_files = false;
};

// Ends when each node that was live at its start has shown three new reports in one of its two
// sectors, has unmounted, or has been taken over. A node that is still live has then reported every
// file that it had looked up before the start and still has open.
class GracePeriod {
 public:
  // The reports that it awaits from a pinning node, which learns of new orphans from the heartbeats
  // of their queue's owner. See QueueChangeTracker.
  static constexpr uint64_t kPinningHeartbeatCount = 5;

  // The table of `detector` comes from a read that was issued after the start.
  explicit GracePeriod(const FailureDetector& detector);

  // Waits for such a table. Returns nothing if the channel is revoked.
  static Task<std::optional<GracePeriod>> Start(FailureDetector& detector);

  [[nodiscard]] bool HasEnded(const FailureDetector& detector) const;
  // Like HasEnded, but does not wait for an unresponsive node whose slot lists its open files. The
  // caller must then find the files that the node has opened since its last heartbeat.
  [[nodiscard]] bool HasEndedForResponsiveNodes(const FailureDetector& detector) const;
  [[nodiscard]] std::vector<SkippedNode> GetAwaitedNodes(const FailureDetector& detector) const;
  // Whether a node that was live at the start has unmounted or been taken over.
  [[nodiscard]] bool HasMembershipChanged(const SlotTable& table) const;

 private:
  struct HeartbeatTarget {
    [[nodiscard]] bool HasLeft(const SlotTable& table) const {
      return !IsLive(table[slot]) || table[slot].value.incarnation != incarnation;
    }
    [[nodiscard]] bool IsReached(const FailureDetector& detector) const;

    SlotIndex slot;
    Incarnation incarnation;
    ReportCounts start_counts;
  };

  std::vector<HeartbeatTarget> targets_;
};

}  // namespace diskbound
