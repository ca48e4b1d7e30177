// Finds the copies of records among the orphans that no retention list owns yet.
#pragma once

#include "format/version_records.h"
#include "node/catalog/catalog.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

// Returns the orphans of all allocation logs and queues. An orphan moves only from a log to a
// queue, and from there to a retention list, so one that this omits is in a list on return. Fails
// if a record is damaged.
Task<Result<std::vector<InodeBlock>>> ReadUnretainedOrphans(TransactionRunner& runner);

// Returns the copy in the block of `orphan` if that holds a value of `old_snapshot` that has
// changed by `new_epoch`. Unless `is_retained`, the block may have been freed.
Task<Result<std::optional<RecordCopy>>> ReadChangedCopy(RecordReader& reader, InodeBlock orphan,
                                                        bool is_retained,
                                                        const SnapshotEntry& old_snapshot,
                                                        uint32_t new_epoch);

}  // namespace diskbound
