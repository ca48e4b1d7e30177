// The steps by which a process becomes an incarnation and gets a slot.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "node/api/host.h"
#include "node/membership/slot_table.h"
#include "node/volume/write_channel.h"

namespace diskbound {

// An earlier incarnation with this node's name whose slot is not free.
struct Predecessor {
  SlotIndex slot;
  Incarnation incarnation;
  // Its process ran on this host and has ended, so draining the device ends all its writes.
  bool is_local = false;
  // It is in quarantine and has no key to preempt, so only a drain can free its slot.
  bool awaits_drain = false;
  // Its slot shows a read lease, but its process has exited or is the caller.
  bool has_void_read_lease = false;
  // It ran under this kernel, so the caller or the watchdog has dropped its pages.
  bool is_same_boot = false;
  bool is_own_process = false;
};

// Reads only. Fails with kJoinRefused if the name belongs to a mount that is running or
// heartbeating.
Task<Result<std::vector<Predecessor>>> FindPredecessors(Volume& volume, const Host& host,
                                                        const std::string& node_name);

// Reads only. Fails with EUSERS if no slot is free, and with kUnavailable if `node_name` is live.
Task<Status> CheckFreeSlot(Volume& volume, const std::string& node_name);

// Fails with kJoinRefused while an offline tool owns the volume, and with EPROTONOSUPPORT if it
// has another format version.
Task<Status> CheckVolumeIsAvailable(Volume& volume);

struct NewIncarnation {
  Incarnation number;
  StoredRecord<Journal> journal;
};

// Takes the next incarnation number and creates its journal.
Task<Result<NewIncarnation>> CreateIncarnation(WriteChannel& channel, bool is_tool);

struct AcquiredSlot {
  SlotIndex index;
  StoredRecord<Slot> record;
  // Read after the acquisition.
  SlotTable table;
};

using PrepareSessionFunction = absl::FunctionRef<Task<Status>(SlotIndex)>;

// Writes the identity in `owner` into a free slot. Fails with EUSERS if there is none, with
// kJoinRefused if an offline tool has started meanwhile, and with kUnavailable if another slot has
// got the same name meanwhile or if only a newer incarnation could take one. Renews the lease
// until `prepare_session` has returned, so the caller must start its heartbeats without more I/O.
// If the device refuses a slot's backup, it frees the slot, adds it to `refused_indexes` and fails
// with kUnavailable. It skips those slots, and forgets them when no other is left.
Task<Result<AcquiredSlot>> AcquireSlot(WriteChannel& channel, const Slot& owner,
                                       std::set<SlotIndex>& refused_indexes,
                                       PrepareSessionFunction prepare_session);

}  // namespace diskbound
