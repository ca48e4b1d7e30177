// Sends one incarnation's heartbeats: the compare-and-writes of its slot that renew its lease.
#pragma once

#include "node/membership/open_file_reporter.h"
#include "node/membership/space_pressure.h"

namespace diskbound {

// Waits for no command but those on this node's slot, so other slow I/O cannot cost it the lease.
class LeaseRenewer {
 public:
  struct Callbacks {
    // Fills in the usage and the statistics that the next heartbeat reports.
    std::function<void(Slot&)> describe_node;
    OpenFileReporter::ReportFunction protect_open_files;
    // Called at each heartbeat while the slot is damaged, which will end the incarnation.
    std::function<void()> on_slot_damage;
  };

  // `slot` has been claimed at `slot_index`.
  LeaseRenewer(WriteChannel& channel, SlotIndex slot_index, StoredRecord<Slot> slot,
               FailureDetector& detector, const SpacePressure& pressure, Callbacks callbacks);

  // Heartbeats until the channel is revoked. Revokes it when a peer has taken the slot over, or
  // when the slot's sector stays damaged.
  Task<> Run();

 private:
  Task<Status> SendHeartbeat();
  // Fails with kRevoked if a peer has taken the slot over.
  Task<Status> RenewSlot(Slot next);

  WriteChannel& channel_;
  Volume& volume_;
  const SlotIndex slot_index_;
  StoredRecord<Slot> slot_;
  FailureDetector& detector_;
  const SpacePressure& pressure_;
  Callbacks callbacks_;
  OpenFileReporter reporter_;
};

}  // namespace diskbound
