// What nodes and tools derive from the values of slots.
#pragma once

#include <climits>
#include <utility>

#include "format/node_records.h"

namespace diskbound {

// Increases with every change of a slot's owner or state, so it orders a slot and its backup.
inline std::pair<Incarnation, int> GetSlotProgress(const Slot& slot) {
  return {slot.incarnation,
          slot.state == SlotState::kFree ? INT_MAX : static_cast<int>(slot.state)};
}

// Whether both values show the same live incarnation, and `slot` has its later report.
inline bool HasLaterHeartbeat(const Slot& slot, const Slot& other) {
  return slot.state == SlotState::kLive && GetSlotProgress(slot) == GetSlotProgress(other) &&
         slot.heartbeat_count > other.heartbeat_count;
}

// The keys that the owner of `slot` may have registered, in the order in which to preempt them.
// Only a path that has the first can take the second.
inline std::vector<uint64_t> ListReservationKeys(const Slot& slot) {
  std::vector<uint64_t> keys = {slot.reservation_key, slot.second_reservation_key};
  std::erase(keys, 0);
  return keys;
}

// The value of `slot` after a takeover by `recoverer`.
inline Slot MakeRecoveringSlot(Slot slot, Incarnation recoverer) {
  slot.state = SlotState::kRecovering;
  slot.recoverer = recoverer;
  return slot;
}

// The sum of the slots' space counters.
struct SpaceTotals {
  // `current_usage` is Slot::usage, or a more recent value of it.
  void AddSlot(const Slot& slot, const Usage& current_usage) {
    usage += slot.closed_journal_usage;
    usage += current_usage;
    (slot.state == SlotState::kQuarantined ? quarantined_block_count : pool_block_count) +=
        slot.pool_block_count;
  }

  // The blocks out of `capacity` that are neither used nor quarantined. Pools count as free.
  [[nodiscard]] uint64_t GetFreeBlockCount(uint64_t capacity) const {
    // Heartbeats of different ages can show a block's release without its allocation.
    const auto limit = static_cast<int64_t>(capacity);
    return std::clamp<int64_t>(
        limit - usage.block_count - static_cast<int64_t>(quarantined_block_count), 0, limit);
  }

  Usage usage;
  // The pools of live and of recovering nodes.
  uint64_t pool_block_count = 0;
  uint64_t quarantined_block_count = 0;
};

}  // namespace diskbound
