// The flock and fcntl locks that the processes of one node hold on one file.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include "base/limits.h"
#include "node/api/types.h"

namespace diskbound {

// What an escalated table holds against other nodes.
inline constexpr LockRange kEscalatedRange = {LockKind::kFcntl, LockMode::kExclusive};

// Tells other nodes that the holder's locks of `kind` may be about to end. Conflicts with nothing.
inline LockRange MakeClosingMark(LockKind kind) { return {kind, LockMode::kUnlocked}; }

// Whether two different owners cannot hold `first` and `second` at once.
bool HasConflict(const LockRange& first, const LockRange& second);

class LockTable {
 public:
  [[nodiscard]] bool IsEmpty() const { return locks_.empty(); }
  [[nodiscard]] const std::vector<FileLock>& GetLocks() const { return locks_; }
  [[nodiscard]] bool HasOwner(uint64_t owner) const {
    return std::ranges::count(locks_, owner, &FileLock::owner) > 0;
  }

  // Returns a lock of another owner that prevents `request`.
  [[nodiscard]] std::optional<FileLock> FindConflict(const FileLock& request) const;
  // Replaces what the owner of `request` holds in its range. `request` must have no conflict.
  void Apply(const FileLock& request);
  // Applies `request` only where it weakens a lock of its owner.
  void ApplyWeakening(const FileLock& request);
  // Removes the locks that were set through `handle`.
  void RemoveHandle(FileHandle handle);
  // Makes the fcntl locks, of which there must be one, exclude other nodes from the whole file
  // until the last of them is removed. Conflicts within this table stay as they are.
  void Escalate() { is_escalated_ = true; }
  // Records the close of a descriptor of `handle`. The mark ends with the handle's last lock.
  void MarkClosing(FileHandle handle);

  // Returns the fewest ranges that exclude other nodes as these locks do, sorted. They include a
  // closing mark for each kind of lock that a marked handle has.
  [[nodiscard]] std::vector<LockRange> Summarize() const;

 private:
  void RemoveUnusedState();

  std::vector<FileLock> locks_;
  bool is_escalated_ = false;
  std::set<FileHandle> closing_handles_;
};

}  // namespace diskbound
