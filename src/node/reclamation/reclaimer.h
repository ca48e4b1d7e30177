// Frees orphans once no node can have them open.
#pragma once

#include <deque>

#include "node/reclamation/deferred_orphans.h"
#include "node/reclamation/late_body_guard.h"
#include "node/reclamation/orphan_release.h"
#include "node/reclamation/orphan_retention.h"
#include "node/reclamation/ownerless_queues.h"
#include "node/reclamation/removed_trees.h"
#include "node/space/allocator.h"

namespace diskbound {

// Works like RCU: an orphan waits for a grace period, by the end of which every node has listed or
// pinned it if it is open there. It handles this node's queue, and a share of the queues of slots
// that have no live owner. See docs/internals/reclamation.md.
class Reclaimer {
 public:
  // `is_open` says whether this node has a handle on the inode.
  Reclaimer(TransactionRunner& runner, Membership& membership, Allocator& allocator,
            Coverage& coverage, OrphanQueueWriter& queue, OrphanPinner& pinner,
            std::function<bool(InodeBlock)> is_open)
      : runner_(runner),
        membership_(membership),
        allocator_(allocator),
        coverage_(coverage),
        queue_(queue),
        pinner_(pinner),
        is_open_(std::move(is_open)),
        ownerless_queues_(runner, membership, pinner) {}

  // Collects and frees orphans until the channel is revoked.
  Task<> Run();

  // The orphans of this node's queue that are neither open nor damaged.
  [[nodiscard]] size_t GetBacklog() const;
  // Describes the orphans of GetBacklog.
  [[nodiscard]] PendingFrees GetPendingFrees() const;
  [[nodiscard]] size_t GetOpenCount() const { return open_count_; }
  RemovedTrees& GetRemovedTrees() { return removed_trees_; }
  // See DeferredOrphans.
  [[nodiscard]] bool AwaitsMerge() const { return deferred_.AwaitsMerge(); }

 private:
  struct Batch {
    GracePeriod grace_period;
    std::vector<QueuedOrphan> orphans;
  };

  // By slot and record index.
  using OrphansByRecord = std::map<std::pair<SlotIndex, uint32_t>, std::vector<QueuedOrphan>>;

  // Starts a grace period for each batch of new orphans.
  Task<> RunCollector();
  // Frees the orphans whose grace period has ended.
  Task<> RunSweeper();
  // Releases the orphans of `deferred_` and `covered_`. Large orphans do not wait for this loop.
  Task<> RunDeferredSweeper();
  // Whether so much is free that the size of new orphans need not be read.
  [[nodiscard]] bool HasAmpleSpace() const;
  // The free blocks outside pools, divided among the live nodes.
  [[nodiscard]] uint64_t GetFreeShare() const;
  void CollectEligibleBatches();
  // Returns the filter for the files that skipped nodes have opened since their current reports,
  // and for those of `late_bodies_`. ReadOpenFiles must follow without a suspension.
  OrphanFilter MakeUnreportedOpenFilter();
  [[nodiscard]] bool IsReportedOpen(const QueuedOrphan& orphan,
                                    const absl::flat_hash_set<BlockNumber>& open_files) const;
  Task<Status> Sweep();
  // Returns the open orphans of this node's queue to `eligible_`, or pins them if they are many.
  Task<> RetainOpenOrphans(const OrphansByRecord& records);
  // How long a node without a backlog waits after a release, as a multiple of its duration.
  [[nodiscard]] size_t GetPauseFactor() const;
  // Frees `orphans`, which are not reported as open. `backlog_count` of them are overdue.
  Task<> FreeOrphans(std::vector<QueuedOrphan> orphans, OrphanFilter must_retain,
                     size_t backlog_count);
  // `orphans` are in one queue record. Those that fail for a transient reason return to
  // `eligible_`. With `may_pause`, `may_pace` allows the paced form of ReleaseOrphans.
  Task<> FreeRecord(std::vector<QueuedOrphan> orphans, OrphanFilter must_retain, bool may_pause,
                    bool may_pace);
  // Tries to free one of `damaged_`, and makes all of them eligible if that succeeds. They stay out
  // of the backlog meanwhile, so that permanent damage does not delay ENOSPC.
  Task<> ProbeDamagedOrphan();
  // The `last_owner` argument of ReleaseOrphans for the queue of `slot`.
  [[nodiscard]] std::optional<Incarnation> GetLastOwner(SlotIndex slot) const;
  // Called when `orphan` has left this reclaimer's lists.
  void UntrackOrphan(const QueuedOrphan& orphan);

  TransactionRunner& runner_;
  Membership& membership_;
  Allocator& allocator_;
  Coverage& coverage_;
  OrphanQueueWriter& queue_;
  OrphanPinner& pinner_;
  std::function<bool(InodeBlock)> is_open_;
  OwnerlessQueues ownerless_queues_;
  LateBodyGuard late_bodies_{membership_};
  RemovedTrees removed_trees_{runner_.GetChannel(), queue_};
  // That of the last eligible batch. It awaits every node that an earlier one still awaits.
  std::optional<GracePeriod> last_grace_period_;
  // An entry of a queue is in at most one of these five lists, so the queues bound them.
  std::deque<Batch> batches_;
  // Orphans whose grace period has ended.
  std::vector<QueuedOrphan> eligible_;
  DeferredOrphans deferred_{runner_, membership_};
  CoveredOrphans covered_{runner_, membership_, coverage_};
  // Orphans whose release has met damage, until the next retry.
  std::vector<QueuedOrphan> damaged_;
  // The open orphans of this node's queue.
  absl::flat_hash_set<BlockNumber> open_blocks_;
  size_t open_count_ = 0;
  ReleaseBatchPolicy batch_policy_;
};

}  // namespace diskbound
