// Tells damage from the reuse of a block, after a checksum mismatch.
//
// Readers take no lock, so a block can be freed and rewritten between the read of an inode and the
// read of the block. A mismatch is damage only if the inode is unchanged afterwards.
#pragma once

#include "format/inode_records.h"
#include "node/session/session.h"

namespace diskbound {

// Rereads the inode whose `version` led to `mismatch`. Returns kConflict if the inode has changed,
// and otherwise logs the damage and returns kCorruption.
Task<tl::unexpected<Error>> ClassifyChecksumMismatch(RecordReader& reader,
                                                     const RecordVersion& version,
                                                     const Error& mismatch);

// Reads the inode `id` and calls `read_blocks` with it, again after each checksum mismatch that is
// not damage. Returns the inode for which `read_blocks` succeeded.
Task<Result<Inode>> ReadInodeAndBlocks(Session& session, InodeId id,
                                       absl::FunctionRef<Task<Status>(const Inode&)> read_blocks);

}  // namespace diskbound
