// Cluster-wide flock and fcntl locks.
#pragma once

#include "node/file/attachment.h"
#include "node/file/open_files.h"
#include "node/keys/key_holder.h"
#include "node/lock/delegation_policy.h"
#include "node/lock/lock_table.h"

namespace diskbound {

// A node decides conflicts between its own processes in memory, and lists the union of their locks
// in the file's attachment. A lock is granted once the list covers it. The entries of an
// incarnation whose journal is closed are void, and are removed by a node that conflicts with them.
//
// Programs such as SQLite in WAL mode keep the index of another file in a shared mapping, under
// fcntl locks. A node's failure can lose the changes of either file, and its peers would go on with
// a wrong index. So an exclusive fcntl lock on a mapped file is escalated: it excludes the fcntl
// locks of all other nodes, on any range, until this node has none left on the file. The exception
// is an owner that cannot write to the other files that it has locked.
//
// flock and OFD locks end with their handle, which the kernel releases only after the last close(2)
// has returned, or at a later munmap(2). So every close marks the handle's locks in the list, and a
// peer that conflicts with marked locks waits briefly for their removal.
// journal/locks-after-close.md has the alternatives.
//
// A node that keeps locking a file lists a delegation in place of its locks, and then grants those
// that it covers from memory, or after one read of its journal. spec/lock_delegation.pml is the
// model.
class AdvisoryLocks {
 public:
  AdvisoryLocks(Runtime& runtime, KeyHolder& keys);

  // Whether this node holds or is changing a lock on the file.
  [[nodiscard]] bool HasLocks(InodeId id) const { return states_.contains(id); }
  [[nodiscard]] bool HoldsLock(InodeId id, uint64_t owner) const {
    return HasLocks(id) && states_.at(id)->table.HasOwner(owner);
  }
  [[nodiscard]] std::vector<FileLock> ListLocalLocks(InodeId id) const {
    return HasLocks(id) ? states_.at(id)->table.GetLocks() : std::vector<FileLock>();
  }
  // Implements Filesystem::HasLock.
  [[nodiscard]] bool HasLock(FileHandle handle) const;

  // Fails with EAGAIN on a conflict and with ENOLCK if there are too many locks. If it fails or
  // its call is cancelled, the owner gains no lock. With `prefers_delegation`, it first tries to
  // list an exclusive delegation.
  Task<Status> Set(Session& session, HandlePointer handle, const FileLock& request,
                   bool prefers_delegation = false);
  Task<Result<std::optional<FileLock>>> FindConflict(Session& session, InodeId id,
                                                     const FileLock& request);
  // Replaces this node's delegation of the file `id` by its locks.
  Task<Status> ReturnDelegation(InodeId id);

  // These always remove the locks. If the list cannot be changed now, it is in the background.
  // ReleaseOwner also marks the remaining locks of `closed_handle` as closing.
  Task<> ReleaseOwner(InodeId id, uint64_t owner, FileHandle closed_handle);
  void ReleaseHandle(FileHandle handle);
  void ReleaseRange(InodeId id, const FileLock& unlock);

  // Fails with kRevoked unless this node's locks on the file held when `inode` was read.
  Task<Status> Confirm(InodeId id, const Inode& inode);
  // After the session has been revoked: drops all locks and fails the handles of their files,
  // except for those that have requested a lock and hold none.
  void DiscardAll();
  [[nodiscard]] const LostLocks& GetLostLocks() const { return lost_locks_; }
  [[nodiscard]] LockCloseNumbers GetCloseNumbers() const { return close_numbers_; }

 private:
  struct State {
    Session& session;
    std::shared_ptr<File> file;
    // Held around every change.
    Semaphore mutex;
    LockTable table;
    // This node's entries in the list. They cover `table`.
    std::vector<LockRange> listed_ranges;
    // A version of the list that contains those entries.
    Attachment confirmed_list;
    // What the last update wrote, unless it failed or found a peer's entry.
    std::optional<AttachedList<NodeLock>> unshared_list;
    // Whether the request that holds `mutex` has met a conflicting lock with a closing mark.
    bool has_closing_conflict = false;
    // Whether it has met a peer's delegation.
    bool has_delegation_conflict = false;
    // Whether it may lie in a gap of the conflicting entry. See ApproximateRanges.
    bool has_uncertain_conflict = false;
    bool is_update_scheduled = false;
    // Unless it is kUnlocked, this mode is listed as a delegation.
    LockMode delegation = LockMode::kUnlocked;
    // Set while `listed_ranges` is a delegation.
    KeyReference delegation_key;
    TaskGroup::Reference session_reference = session.GetChannel().GetTasks().AddReference();
  };
  using StatePointer = std::shared_ptr<State>;

  struct Requester {
    HandlePointer handle;
    // Of the last request.
    uint64_t owner = 0;
    DelegationPolicy delegation_policy;
  };

  // Makes the list match `table`, unless a peer's lock conflicts with `requested`. Closing marks
  // are omitted from a full list, and a release that does not fit is approximated.
  Task<Status> UpdateList(const StatePointer& state_pointer, const LockTable& table,
                          LockRange requested);
  // Whether `owner` has locks on other files than `id`, and none of those is open for writing.
  [[nodiscard]] bool LocksOnlyReadOnlyFiles(uint64_t owner, InodeId id) const;
  Task<Status> SetUnderMutex(const StatePointer& state, const FileLock& request);
  // Tries to list a delegation of `mode`, which covers the table if `handle` is its only user.
  Task<> AcquireDelegation(StatePointer state, FileHandle handle, LockMode mode);
  // Updates the list again after a heartbeat interval.
  void ScheduleListUpdate(const StatePointer& state);
  // Runs Release in the background.
  void StartRelease(const StatePointer& state, std::function<void(LockTable&)> remove,
                    Duration delay = {});
  // After `delay`, applies `remove` to the table and updates the list, again if that fails.
  Task<> Release(StatePointer state, std::function<void(LockTable&)> remove, Duration delay);
  // `state` is the caller's only reference.
  void EraseIfUnused(const StatePointer& state);

  Runtime& runtime_;
  KeyHolder& keys_;
  absl::flat_hash_map<InodeId, StatePointer> states_;
  // The open handles through which a lock has been requested.
  absl::flat_hash_map<FileHandle, Requester> requesters_;
  LostLocks lost_locks_;
  LockCloseNumbers close_numbers_;
};

}  // namespace diskbound
