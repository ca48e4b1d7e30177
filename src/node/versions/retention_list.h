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

// Returns an estimate of the blocks that the listed orphans own.
Task<Result<uint64_t>> ReadRetainedBlockCount(RecordReader& reader, BlockPointer retention);

// Makes `transaction` add `orphans` to a list of `retention`, and starts with the one that `seed`
// selects. It allocates nothing. Returns false if the lists are closed or gone, and fails with
// damage if all their heads are damaged.
Task<Result<bool>> AddToRetention(Transaction& transaction, BlockPointer retention, size_t seed,
                                  std::vector<RecordVersionPointer> orphans);

// Makes `transaction` remove up to `max_count` orphans from the list with the head at `address`,
// and returns them. Stops at a damaged node, and if that is the first, cuts it off with the rest of
// the list unless the device has only refused to read it.
Task<Result<std::vector<InodeBlock>>> TakeFromRetention(TransactionRunner& runner,
                                                        Transaction& transaction,
                                                        RecordAddress address, size_t max_count);

// Passes the orphans in the list with the head at `address` to `visit`. Fails with ESTALE if the
// snapshot is being deleted.
Task<Status> VisitRetentionList(RecordReader& reader, RecordAddress address,
                                absl::FunctionRef<Task<Status>(std::vector<InodeBlock>)> visit);

}  // namespace diskbound
