// Frees orphans once no node can have them open.
#pragma once

#include <deque>

#include "allocator/allocator.h"
#include "allocator/orphan_queue.h"

namespace diskbound {

// Works like RCU: an orphan waits for a heartbeat round, by the end of which every node has listed
// it if it is open there. It handles this node's queue, and a share of the queues of slots that
// have no live owner. Safety does not depend on the round: a reader that is too late gets ESTALE.
class Reclaimer {
 public:
  Reclaimer(TransactionRunner& runner, Membership& membership, Allocator& allocator,
            OrphanQueueWriter& queue)
      : runner_(runner), membership_(membership), allocator_(allocator), queue_(queue) {}

  // Collects and frees orphans until the channel is revoked.
  Task<> Run();

  // The orphans of this node's queue that are neither open nor damaged.
  [[nodiscard]] size_t GetBacklog() const;

 private:
  struct Batch {
    Membership::Round round;
    std::vector<QueuedOrphan> orphans;
  };

  // Starts a round for each batch of new orphans.
  Task<> RunCollector();
  // Frees the orphans whose round has ended.
  Task<> RunSweeper();
  // Returns 0 while free space is ample, which spares the reads.
  Task<uint64_t> EstimateBlockCount(std::vector<InodeBlock> orphans);
  // The free blocks outside windows, divided among the live nodes.
  [[nodiscard]] uint64_t GetFreeShare() const;
  Task<Status> CollectForeignQueues(std::vector<QueuedOrphan>& orphans);
  void CollectEligibleBatches();
  Task<Status> Sweep();
  // How long a node without a backlog waits before its next release.
  [[nodiscard]] Duration GetPause(Duration release_duration) const;
  // `orphans` are in one queue record. Those that fail for a transient reason return to
  // `eligible_`.
  Task<> FreeRecord(std::vector<QueuedOrphan> orphans, bool may_pause);
  // Called when `orphan` has left this reclaimer's lists.
  void ForgetOrphan(const QueuedOrphan& orphan);

  TransactionRunner& runner_;
  Membership& membership_;
  Allocator& allocator_;
  OrphanQueueWriter& queue_;
  std::deque<Batch> batches_;
  // Orphans whose round has ended.
  std::vector<QueuedOrphan> eligible_;
  // How many orphans of other slots are in the lists above, by slot.
  std::map<uint32_t, size_t> foreign_counts_;
  // Orphans of this node's queue that cannot be freed now.
  size_t open_count_ = 0;
  size_t damaged_count_ = 0;
};

}  // namespace diskbound
