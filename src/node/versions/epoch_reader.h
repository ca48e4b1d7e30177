// Reads the value that a record had at the end of an epoch.
#pragma once

#include "format/version_records.h"
#include "node/transaction/record_reader.h"

namespace diskbound {

// Returns the body of the inode, directory state or bucket at `address` in the snapshot of `epoch`,
// which must be complete and contain the record. Never waits for a transaction or a lock, and
// writes nothing. Once the snapshot is being deleted the result is arbitrary, so it holds, and may
// be cached, only if the catalog still shows the snapshot as complete afterwards.
//
// A bucket is a LeafBucket without deferred intents, an InteriorBucket or a Seal. An inode has at
// least one link, and neither a writer, locks nor a deferred intent.
//
// Fails with ESTALE if the record or its copy is gone, which is damage unless the snapshot is too.
Task<Result<Bytes>> ReadBodyAtEpoch(RecordReader& reader, RecordAddress address, uint32_t epoch);

// Returns what the snapshot of `epoch` shows of `body`, which is its version of a record.
Task<Result<Bytes>> GetSnapshotBody(RecordReader& reader, Bytes body, uint32_t epoch);

// Reads the copy in `block`. Returns nothing if the block holds none.
Task<Result<std::optional<RecordCopy>>> ReadCopyBlock(Volume& volume, BlockNumber block);
// Like ReadCopyBlock, for the copy to which `tag` of the record at `source` points.
Task<Result<std::optional<RecordCopy>>> ReadTaggedCopy(Volume& volume, RecordAddress source,
                                                       VersionTag tag);

// Like ReadBodyAtEpoch, for an inode that the snapshot need not contain. Fails with ESTALE if the
// inode `id` has been freed.
Task<Result<Inode>> ReadInodeAtEpoch(RecordReader& reader, InodeId id, uint32_t epoch);

}  // namespace diskbound
