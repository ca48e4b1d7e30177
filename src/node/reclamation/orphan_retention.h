// Moves the orphans that snapshots need from the queues to retention lists, and back once a
// snapshot is deleted. spec/snapshot_retention.pml is the model.
#pragma once

#include "node/membership/membership.h"
#include "node/reclamation/removed_trees.h"
#include "node/versions/coverage.h"

namespace diskbound {

// The orphans that one attempt of a transaction retains.
class RetentionBatch {
 public:
  RetentionBatch(TransactionRunner& runner, Coverage& coverage, Transaction& transaction)
      : runner_(runner), coverage_(coverage), transaction_(transaction) {}

  // Returns the retention block of the newest snapshot that needs the orphan `version`, if any.
  Task<Result<std::optional<BlockPointer>>> FindRetention(const RecordVersion& version);
  void Add(BlockPointer retention, RecordVersionPointer version) {
    orphans_[retention].push_back(std::move(version));
  }
  // Makes the transaction add the orphans to their lists.
  Task<Status> Finish();

 private:
  // Whether the copy in `block` is the only path from its record to older copies.
  Task<Result<bool>> LeadsToOlderCopies(BlockNumber block);
  // For `orphans` whose snapshot has no usable list. Any list keeps them until it is emptied.
  Task<Status> AddToAnyRetention(const std::vector<RecordVersionPointer>& orphans);

  TransactionRunner& runner_;
  Coverage& coverage_;
  Transaction& transaction_;
  std::map<BlockPointer, std::vector<RecordVersionPointer>> orphans_;
};

// Collects the covered orphans of this node's queue, so that one transaction retains a full record.
class CoveredOrphans {
 public:
  CoveredOrphans(TransactionRunner& runner, const Membership& membership, const Coverage& coverage)
      : runner_(runner), membership_(membership), coverage_(coverage) {}

  // Moves those of `orphans` here that a snapshot probably needs.
  Task<> CollectOrphans(std::vector<QueuedOrphan>& orphans);
  // Returns those of the records that are full or old, or all if space is short.
  std::vector<QueuedOrphan> TakeDueOrphans();

 private:
  struct CollectedRecord {
    Instant due_time{};
    std::vector<QueuedOrphan> orphans;
  };

  TransactionRunner& runner_;
  const Membership& membership_;
  const Coverage& coverage_;
  // By the index of the queue record.
  std::map<uint32_t, CollectedRecord> records_;
};

// Keeps the catalog of `coverage` recent, and moves the orphans of deleted snapshots to `queue`,
// until the channel is revoked.
Task<> RunRetentionSweeper(TransactionRunner& runner, Membership& membership, Coverage& coverage,
                           OrphanQueueWriter& queue, const RemovedTrees& trees);

}  // namespace diskbound
