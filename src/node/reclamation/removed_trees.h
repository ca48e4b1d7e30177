// The unfinished removed trees in the queues that this node's reclaimer handles.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "format/inode_records.h"
#include "node/volume/volume.h"

namespace diskbound {

// Passes them from the reclaimer, which finds them, to the task that empties them.
class RemovedTrees {
 public:
  explicit RemovedTrees(const Volume& volume) : volume_(volume) {}

  // Starts the removal of `id` unless it is running. Fails with EIO for a lease period after it has
  // failed, so that the reclaimer treats the orphan as damaged and ENOSPC does not wait for it.
  Status AddTree(InodeId id) {
    const auto [entry, is_new] = retry_times_.try_emplace(id.block);
    if (entry->second && *entry->second > volume_.GetRuntime().Now()) {
      return MakeError(ErrorKind::kCorruption, "the removal of its entries has failed");
    }
    if (is_new || std::exchange(entry->second, std::nullopt)) {
      new_trees_.push_back(id);
    }
    return {};
  }
  std::vector<InodeId> TakeNewTrees() { return std::exchange(new_trees_, {}); }
  void RecordEnd(InodeId id) { retry_times_.erase(id.block); }
  void RecordFailure(InodeId id) {
    retry_times_[id.block] = volume_.GetRuntime().Now() + volume_.GetSuperblock().lease_period;
  }

  [[nodiscard]] bool IsRunning(InodeBlock inode) const {
    const auto entry = retry_times_.find(inode.block);
    return entry != retry_times_.end() && !entry->second;
  }
  [[nodiscard]] size_t GetCount() const { return retry_times_.size(); }

 private:
  const Volume& volume_;
  // A running removal has no time.
  absl::flat_hash_map<BlockNumber, std::optional<Instant>> retry_times_;
  std::vector<InodeId> new_trees_;
};

}  // namespace diskbound
