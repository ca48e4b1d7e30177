// Detects a peer that has missed a heartbeat, long before it can be taken over.
#pragma once

#include "node/membership/membership.h"

namespace diskbound {

// Membership counts missed heartbeats in whole intervals, and needs up to three of them to detect
// an unresponsive peer. This class uses every slot table that the node reads.
class PeerResponseMonitor {
 public:
  PeerResponseMonitor(const Volume& volume, Membership& membership)
      : volume_(volume), membership_(membership) {}

  // Returns when the channel is revoked.
  Task<> Run() {
    const Duration timeout = volume_.GetSuperblock().GetHeartbeatInterval() * 5 / 4;
    IndexedVector<SlotIndex, Observation> observations(volume_.GetSuperblock().slot_count);
    while (co_await membership_.WaitForHeartbeat()) {
      const SlotTable& table = membership_.GetTable();
      const Instant now = volume_.GetRuntime().Now();
      Instant oldest_time = now;
      for (const SlotIndex index : table.GetIndexes()) {
        const Slot& slot = table[index].value;
        Observation& observation = observations[index];
        if ((slot.state != SlotState::kLive && slot.state != SlotState::kRecovering) ||
            slot.incarnation != observation.incarnation ||
            slot.heartbeat_count != observation.heartbeat_count) {
          observation = {slot.incarnation, slot.heartbeat_count, now};
        }
        oldest_time = std::min(oldest_time, observation.time);
      }
      // Relative to this node's own slot, so that a stall of the device does not count.
      has_unresponsive_peer_ =
          observations[membership_.GetSlotIndex()].time - oldest_time > timeout;
    }
  }

  [[nodiscard]] bool HasUnresponsivePeer() const { return has_unresponsive_peer_; }

 private:
  struct Observation {
    Incarnation incarnation;
    uint64_t heartbeat_count = 0;
    // When these values were first seen.
    Instant time{};
  };

  const Volume& volume_;
  Membership& membership_;
  bool has_unresponsive_peer_ = false;
};

}  // namespace diskbound
