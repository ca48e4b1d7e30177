// Reads the value that a record had at the end of an epoch.
#pragma once

#include "node/transaction/record_reader.h"

namespace diskbound {

// Returns the body of the inode, directory state or bucket at `address` in the snapshot of `epoch`,
// which must be complete and contain the record. Never waits for a transaction or a lock, and
// writes nothing. The result never changes, so it may be cached by `address` and `epoch`.
//
// A bucket is a LeafBucket without deferred intents, or an InteriorBucket. An inode has at least
// one link, and neither a writer, locks nor a deferred intent.
//
// Fails with ESTALE if the record or its copy is gone. Like a checksum mismatch in the file's
// blocks, that is damage only if the catalog still has the snapshot afterwards.
Task<Result<Bytes>> ReadBodyAtEpoch(RecordReader& reader, RecordAddress address, uint32_t epoch);

template <typename Body>
Task<Result<Body>> ReadValueAtEpoch(RecordReader& reader, RecordAddress address, uint32_t epoch) {
  CO_ASSIGN_OR_RETURN(Bytes body, co_await ReadBodyAtEpoch(reader, address, epoch));
  co_return RecordVersion{.address = address, .body = std::move(body)}.Decode<Body>();
}

}  // namespace diskbound
