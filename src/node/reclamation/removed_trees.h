// The unfinished removed trees in the queues that this node's reclaimer handles, and their share of
// this node's queue. spec/tree_removal.pml is the model.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/reclamation/orphan_queue.h"

namespace diskbound {

// Only RemovedTrees changes the fields.
struct RemovedTree {
  InodeId id;
  // Trees with higher values are expanded first, and spilled last.
  int64_t priority = 0;
  // Its expansion starts no earlier.
  Instant start_time{};
  // Otherwise it is in the queue of another slot.
  bool is_in_own_queue = false;
  // Its subdirectories have been detached or skipped.
  bool is_expanded = false;
  // It has failed or cannot be spilled, so no other tree waits for its queue entry.
  bool is_stalled = false;
  // It is finished, or has been spilled.
  bool has_ended = false;
  // Set from a failure until the next attempt.
  std::optional<Instant> retry_time;
};
using RemovedTreePointer = std::shared_ptr<RemovedTree>;

// Passes them from the reclaimer, which finds them, to the tasks that empty them. A tree of this
// node's queue that is not stalled is active.
class RemovedTrees {
 public:
  RemovedTrees(WriteChannel& channel, const OrphanQueueWriter& queue);

  // Starts the removal of `id` with the lowest priority, unless it is running. Fails with EIO for a
  // lease period after it has failed, so that the reclaimer treats the orphan as damaged and ENOSPC
  // does not wait for it.
  Status AddQueuedTree(InodeId id);
  // Starts the removal of `id`, which this node has just detached, with the highest priority.
  void AddDetachedTree(InodeId id);
  // Likewise for the directory of a RemoveTree call. Unless many trees are active, the calls that
  // are running in its subdirectories get three heartbeat intervals.
  void AddTopDirectory(InodeId id);
  std::vector<RemovedTreePointer> TakeNewTrees() { return std::exchange(new_trees_, {}); }

  void RecordExpansion(RemovedTree& tree);
  void RecordStall(RemovedTree& tree);
  void RecordFailure(RemovedTree& tree);
  void RecordEnd(RemovedTree& tree);

  // How many subdirectories may be detached now.
  [[nodiscard]] size_t GetFreeCount() const;
  // A reservation covers trees from before their transaction until AddDetachedTree.
  void AddReservations(size_t count) { reserved_count_ += count; }
  void RemoveReservations(size_t count);
  // Waits until the directory of a RemoveTree call may be detached, and adds its reservation.
  Task<Status> ReserveTopDirectory();
  // Whether the expansion may be unable to continue without a spill.
  [[nodiscard]] bool NeedsSpill() const;
  // Returns the trees that should leave the queue, if any, and all stalled ones that may.
  [[nodiscard]] std::vector<RemovedTreePointer> SelectSpilledTrees() const;

  // Ends when a count may have changed, or after NotifyWaiters.
  WaitQueue::Awaiter WaitForChange() { return changed_.Wait(); }
  void NotifyWaiters() { changed_.NotifyAll(); }

  [[nodiscard]] bool IsRunning(InodeBlock inode) const;
  // The trees in this node's queue.
  [[nodiscard]] size_t GetQueuedCount() const { return active_count_ + stalled_count_; }
  // Whether the active trees occupy half of their share.
  [[nodiscard]] bool HasBacklog() const { return active_count_ > GetMaxActiveCount() / 2; }
  // Whether trees that are likely to fail too should keep their subdirectories.
  [[nodiscard]] bool HasManyStalledTrees() const { return stalled_count_ > capacity_ / 8; }
  // Whether they leave no room for a spill's copies. Only release 0.4.0 adds so many.
  [[nodiscard]] bool IsQueueFullOfTrees() const {
    return queue_.GetCount() + Journal::kMaxOrphanCount > capacity_ &&
           GetQueuedCount() > capacity_ * 3 / 4;
  }
  // Whether orphans of any kind leave little room for unlinks.
  [[nodiscard]] bool IsQueueNearlyFull() const { return queue_.GetCount() > capacity_ * 3 / 4; }

 private:
  [[nodiscard]] size_t GetMaxActiveCount() const;
  // Returns false if `id` must wait for its `retry_time`.
  bool TryStartTree(InodeId id, int64_t priority);
  // Applies `change` to `tree` and to the counts.
  void UpdateTree(RemovedTree& tree, absl::FunctionRef<void()> change);

  WriteChannel& channel_;
  const OrphanQueueWriter& queue_;
  const size_t capacity_;
  absl::flat_hash_map<BlockNumber, RemovedTreePointer> trees_;
  std::vector<RemovedTreePointer> new_trees_;
  int64_t min_priority_ = 0;
  int64_t max_priority_ = 0;
  size_t active_count_ = 0;
  // Of the active trees.
  size_t unexpanded_count_ = 0;
  size_t stalled_count_ = 0;
  size_t reserved_count_ = 0;
  WaitQueue changed_;
};

}  // namespace diskbound
