// Tells damage from the reuse of a block, after a checksum mismatch or a medium error.
//
// Readers take no lock, so a block can be freed and rewritten between the read of an inode and the
// read of the block. Either error is damage to the file only if the inode is unchanged afterwards,
// and has not been freed without a tombstone.
#pragma once

#include "format/inode_records.h"
#include "node/session/session.h"

namespace diskbound {

// Whether `result` can come from reading a block that no longer belongs to the file.
template <typename T>
bool MayBeStaleRead(const Result<T>& result) {
  return HasErrorKind(result, ErrorKind::kChecksumMismatch) ||
         HasErrorKind(result, ErrorKind::kMediumError);
}

// Rereads the inode whose `version` led to `error`, which satisfies MayBeStaleRead. Returns
// kConflict if the inode has changed, and ESTALE if it may be free. Otherwise it returns a medium
// error unchanged, and logs a mismatch and returns kCorruption.
Task<tl::unexpected<Error>> ClassifyReadError(Session& session, const RecordVersion& version,
                                              const Error& error);

// Reads the inode `id` and calls `read_blocks` with it, again after each stale read. Returns the
// inode for which `read_blocks` succeeded.
Task<Result<Inode>> ReadInodeAndBlocks(Session& session, InodeId id,
                                       absl::FunctionRef<Task<Status>(const Inode&)> read_blocks);

}  // namespace diskbound
