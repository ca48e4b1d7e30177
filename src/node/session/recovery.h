// Recovery of a slot whose incarnation has ended.
#pragma once

#include "node/transaction/transaction_runner.h"

namespace diskbound {

// Takes the slot over if `victim` still holds it as live, fences `victim` if the device can, closes
// its journal, adopts its orphans, and frees or quarantines its pool. `is_quiescent` asserts that
// no write of `victim` can land any more. A damaged record in the area leaves the slot in
// quarantine, and is no error. `has_dropped_pages` asserts that no kernel uses pages of `victim`.
// `was_host_reset` is as in FencingAccess. `is_unmount` means that the caller is leaving.
// `may_hold_locks` is false only if `victim` is known to have released its write locks.
//
// Every step is idempotent and checks the incarnation, so any number of nodes may run this at any
// time, however late. Returns at once if `victim` no longer holds the slot.
Task<Status> RecoverSlot(TransactionRunner& runner, SlotIndex index, Incarnation victim,
                         bool is_quiescent, bool has_dropped_pages = false,
                         bool was_host_reset = false, bool is_unmount = false,
                         bool may_hold_locks = true);

// Takes over the slot of `victim`, which is known to answer no more calls, so that its recovery
// waits for no read lease.
Task<Status> EndStoppedIncarnation(WriteChannel& channel, SlotIndex index, Incarnation victim);

// Empties the key lists of `victim`, which must answer no more calls, in the slot `index`.
Task<Status> RemoveKeys(WriteChannel& channel, SlotIndex index, Incarnation victim);

}  // namespace diskbound
