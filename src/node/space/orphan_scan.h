// Reads the orphan queue of a slot, for its reclamation and for the decision on ENOSPC.
#pragma once

#include "node/transaction/transaction_runner.h"

namespace diskbound {

struct QueuedOrphan {
  SlotIndex slot;
  // The index of the OrphanQueue record.
  uint32_t record = 0;
  InodeBlock inode;
  // A hint that a snapshot needs it, so that its release writes no group.
  bool is_probably_covered = false;
};

struct OrphanQueueContents {
  std::vector<QueuedOrphan> orphans;
  // The indexes of the records that are corrupt or unreadable.
  std::set<uint32_t> damaged_records;
};

// Consecutive records of a queue. Its first record follows its last.
struct QueueRange {
  uint32_t first_record = 0;
  uint32_t record_count = 0;
};

// Reads `range` of a slot's queue, or else the whole queue.
Task<Result<OrphanQueueContents>> ScanOrphanQueue(TransactionRunner& runner, SlotIndex slot,
                                                  std::optional<QueueRange> range = std::nullopt);
// Like ScanOrphanQueue, for a caller that ignores damaged records.
Task<Result<std::vector<QueuedOrphan>>> ReadOrphanQueue(TransactionRunner& runner, SlotIndex slot);

}  // namespace diskbound
