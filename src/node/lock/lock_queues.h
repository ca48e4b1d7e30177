// First-come, first-served queues of the requests for contended advisory locks.
#pragma once

#include <deque>
#include <map>

#include "node/lock/advisory_locks.h"

namespace diskbound {

// Returns the claim of the queue for `range`, whatever its mode.
ClaimKey MakeQueueKey(InodeId id, LockRange range);

// Each range of a file has one queue. A node orders its own entries in memory, and its first entry
// takes a ticket in the ClaimTable. Queues decide only when a request makes an attempt, so a stale
// view costs fairness and never exclusion.
//
// A handover between nodes takes about 20 round trips. So the head keeps its position for a time
// slice if it locks again at once, and a delegation serves it from memory meanwhile.
//
// SQLite never blocks: it takes a shared lock, tries to upgrade it, and sleeps after a refusal.
// Through a handle that has made such an upgrade, the next first lock therefore queues too.
// journal/lock-queues.md has the alternatives.
class LockQueues {
 public:
  // Tries the request once, with the argument as that of AdvisoryLocks::Set.
  using Attempt = absl::FunctionRef<Task<Status>(bool prefers_delegation)>;

  // Precedes the handover of the lock of a file to a peer.
  using HandoverHandler = std::function<Task<>(InodeId)>;

  LockQueues(Volume& volume, ClaimTable& claims, AdvisoryLocks& locks, HandoverHandler on_handover)
      : volume_(volume), claims_(claims), locks_(locks), on_handover_(std::move(on_handover)) {}

  // Returns the result of the last call of `attempt`, or the error of `wait.check_interruption`.
  Task<Status> RunRequest(HandlePointer handle, const FileLock& request, const LockWait& wait,
                          Attempt attempt);
  [[nodiscard]] std::vector<FileLock> ListWaitingRequests(InodeId id) const;

 private:
  struct Entry {
    const InodeId id;
    const FileLock request;
    Event reached_head;
    // Notified when a request ends, and when `has_ended` is set.
    WaitQueue changed;
    size_t started_request_count = 1;
    size_t running_request_count = 1;
    // Of the first grant.
    std::optional<Instant> grant_time;
    bool has_ended = false;
    // Its request has ended with EINTR, and still counts as running.
    bool awaits_restart = false;
  };
  using EntryPointer = std::shared_ptr<Entry>;

  Task<Status> RunBlockingRequest(InodeId id, const FileLock& request, const LockWait& wait,
                                  Attempt attempt, EntryPointer& entry);
  Task<Status> RunNonBlockingRequest(Handle& handle, const FileLock& request, Attempt attempt,
                                     EntryPointer& entry);
  void EndRequest(Entry& entry, bool ends_entry);
  // Keeps the position of an interrupted request for as long as a signal handler may take.
  Task<> WaitForRestart(EntryPointer entry, size_t started_request_count);
  // Returns the entry of the handle's interrupted request or running time slice, or a new one.
  // Without `is_refused`, it returns null instead of starting a queue.
  EntryPointer JoinQueue(InodeId id, const FileLock& request, bool is_refused);
  [[nodiscard]] Duration GetTimeSlice(ClaimKey key) const;
  [[nodiscard]] bool ShouldDelegate(const EntryPointer& entry) const;

  // Serves this node's entries until none is left.
  Task<> RunQueue(ClaimKey key);
  // Returns early if the entry's request has ended.
  Task<> WaitForPredecessors(ClaimKey key, Entry& entry);
  Task<> WaitForEndOfTimeSlice(Entry& entry);

  Volume& volume_;
  ClaimTable& claims_;
  AdvisoryLocks& locks_;
  const HandoverHandler on_handover_;
  std::map<ClaimKey, std::deque<EntryPointer>> queues_;
};

}  // namespace diskbound
