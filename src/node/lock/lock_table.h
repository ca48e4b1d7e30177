// The flock and fcntl locks that the processes of one node hold on one file.
#pragma once

#include <optional>
#include <vector>

#include "base/limits.h"
#include "node/api/types.h"

namespace diskbound {

// What an escalated table holds against other nodes.
inline constexpr LockRange kEscalatedRange = {LockKind::kFcntl, LockMode::kExclusive};

// Whether two different owners cannot hold `first` and `second` at once.
bool HasConflict(const LockRange& first, const LockRange& second);

class LockTable {
 public:
  [[nodiscard]] bool IsEmpty() const { return locks_.empty(); }
  [[nodiscard]] const std::vector<FileLock>& GetLocks() const { return locks_; }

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

  // Returns the fewest ranges that exclude other nodes as these locks do, sorted.
  [[nodiscard]] std::vector<LockRange> Summarize() const;

 private:
  void EndUnusedEscalation();

  std::vector<FileLock> locks_;
  bool is_escalated_ = false;
};

}  // namespace diskbound
