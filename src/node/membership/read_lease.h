// The proof, without a command, that an incarnation's journal is still open.
#pragma once

#include "format/node_records.h"
#include "node/volume/write_channel.h"

namespace diskbound {

// A lease runs for Timing::read_lease_duration from the sending of a heartbeat that the
// slot's own sector has accepted, if the slot's backup showed no takeover afterwards. Whoever ends
// the incarnation changes one of the two first, and FenceIncarnation then waits the lease out.
//
// It assumes that the clock runs during a pause, so only replies may rest on it, never a commit or
// the ownership of a block. spec/read_lease.pml is its model.
class ReadLease {
 public:
  // `slot` has been acquired at `slot_index`. Without its `may_have_read_lease`, no lease starts.
  ReadLease(WriteChannel& channel, SlotIndex slot_index, const Slot& slot)
      : channel_(channel),
        slot_index_(slot_index),
        incarnation_(slot.incarnation),
        is_enabled_(slot.may_have_read_lease) {}

  [[nodiscard]] bool IsValid() const {
    return end_time_ && !channel_.IsRevoked() &&
           channel_.GetVolume().GetRuntime().Now() < *end_time_;
  }

  // Returns the time since which the lease has been valid without a gap.
  [[nodiscard]] std::optional<Instant> GetStartTime() const {
    return IsValid() ? std::optional(start_time_) : std::nullopt;
  }

  // Reports that the slot's sector has accepted a heartbeat that was first sent at `send_time`.
  void RecordHeartbeat(Instant send_time);

 private:
  Task<> ExtendUnlessTakenOver(Instant send_time);

  WriteChannel& channel_;
  const SlotIndex slot_index_;
  const Incarnation incarnation_;
  const bool is_enabled_;
  Instant next_extension_time_{};
  Instant start_time_{};
  std::optional<Instant> end_time_;
};

}  // namespace diskbound
