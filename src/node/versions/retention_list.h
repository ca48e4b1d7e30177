// The lists that own the orphans which a snapshot needs. Their heads are the records of one block
// per snapshot, its retention block.
#pragma once

#include "node/transaction/transaction_runner.h"

namespace diskbound {

// Makes `transaction`, which adds a snapshot to the catalog, write its new retention block.
void InitializeRetention(Transaction& transaction, BlockPointer retention);

// Makes `transaction`, which marks the snapshot as deleting in the catalog, close its lists. The
// reclaimers of all nodes then empty them.
Task<Status> CloseRetention(Transaction& transaction, BlockPointer retention);

// Returns false if the closed lists still own an orphan. Otherwise makes `transaction`, which must
// remove the snapshot from the catalog and free the block, replace the records by tombstones.
Task<Result<bool>> TryEndRetention(Transaction& transaction, BlockPointer retention);

struct RetentionSummary {
  // An estimate of the blocks that the listed orphans own.
  uint64_t block_count = 0;
  // An unlink on a full volume has changed a leaf without a copy, after this snapshot and before
  // the next one that covers it.
  bool has_unlisted_changes = false;
};

Task<Result<RetentionSummary>> ReadRetentionSummary(RecordReader& reader, BlockPointer retention);

}  // namespace diskbound
