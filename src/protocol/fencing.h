// The steps that end an incarnation, for a node's recovery and for the offline tools.
#pragma once

#include <functional>
#include <optional>

#include "base/runtime.h"
#include "format/node_records.h"

namespace diskbound {

// The caller's I/O on one record that is never an intent.
template <typename Body>
class RecordAccess {
 public:
  virtual ~RecordAccess() = default;

  virtual Task<Result<Body>> Read() = 0;
  // Writes `value` unless the record has changed since the last Read. Returns whether it did.
  virtual Task<Result<bool>> Replace(Body value) = 0;
};

struct FencingAccess {
  Runtime& runtime;
  const Superblock& superblock;
  RecordAccess<Slot>& slot;
  RecordAccess<Journal>& journal;
  bool has_reservations = false;
  // BlockDevice::PreemptAndAbort, with the caller's retries.
  std::function<Task<Status>(uint64_t key)> preempt;
  // Returns whether the owner's kernel may cache pages. May be null if the caller has
  // seen no heartbeat for a lease period, or knows that the pages are gone.
  std::function<Task<bool>(const Slot&)> may_have_pages{};
  // Called before the journal of a recovering slot is closed, unless its preemption has succeeded.
  // May be null.
  std::function<Task<Status>(const Slot&)> end_accepted_commands{};
  // A quarantined slot then needs no second preemption.
  bool was_host_reset = false;
  // The caller knows that no write of the incarnation can land any more.
  bool is_drained = false;
};

struct FencedIncarnation {
  // Closed, and therefore final.
  Journal journal;
  // No write of the incarnation can land any more.
  bool is_quiescent = false;
};

// Whether a recovery has begun. An owner that cannot read both sectors of its slot relies on this.
inline bool IsTakeoverAnnounced(const Journal& journal) {
  return journal.is_closed || journal.abort_horizon == UINT64_MAX;
}

// Takes the slot over if `victim` holds it as live. Returns its value afterwards, or nothing if
// `victim` has left the slot. `has_stopped` asserts that `victim` answers no more calls.
Task<Result<std::optional<Slot>>> EndLease(RecordAccess<Slot>& access, Incarnation victim,
                                           bool has_stopped = false);

// Aborts every transaction that the journal does not show as committed, and returns its final
// value.
Task<Result<Journal>> CloseJournal(RecordAccess<Journal>& access);

// Ends the lease of `victim`, preempts its key, announces that in its journal, waits out its read
// lease and pages, and closes the journal. Returns nothing if `victim` has left the slot. Any
// number of callers may run it concurrently.
Task<Result<std::optional<FencedIncarnation>>> FenceIncarnation(const FencingAccess& access,
                                                                Incarnation victim);

}  // namespace diskbound
