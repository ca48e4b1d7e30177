// The wait until every live node has reported its open files, as in RCU.
#pragma once

#include "node/membership/failure_detector.h"

namespace diskbound {

// Ends when each node that was live at its start has incremented its heartbeat count three times,
// has unmounted, or has been taken over. A node that is still live has then reported every file
// that it had looked up before the start and still has open.
class GracePeriod {
 public:
  // `table` comes from a read that was issued after the start, and has no damaged live slot.
  explicit GracePeriod(const SlotTable& table);

  // Waits for such a table. Returns nothing if the channel is revoked.
  static Task<std::optional<GracePeriod>> Start(FailureDetector& detector);

  [[nodiscard]] bool HasEnded(const SlotTable& table) const;
  // Like HasEnded, but does not wait for an unresponsive node whose slot lists its open files. That
  // leaves the files unprotected that the node has opened since its last heartbeat.
  [[nodiscard]] bool HasEndedForResponsiveNodes(const FailureDetector& detector) const;
  // Whether a node that was live at the start has unmounted or been taken over.
  [[nodiscard]] bool HasMembershipChanged(const SlotTable& table) const;

 private:
  struct HeartbeatTarget {
    [[nodiscard]] bool HasLeft(const SlotTable& table) const {
      return !IsLive(table[slot]) || table[slot].value.incarnation != incarnation;
    }
    [[nodiscard]] bool IsReached(const SlotTable& table) const {
      return HasLeft(table) || table[slot].value.heartbeat_count >= heartbeat_count;
    }

    SlotIndex slot;
    Incarnation incarnation;
    uint64_t heartbeat_count = 0;
  };

  std::vector<HeartbeatTarget> targets_;
};

}  // namespace diskbound
