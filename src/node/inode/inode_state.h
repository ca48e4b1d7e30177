// Rules for the times and reclamation state of an inode.
#pragma once

#include "format/inode_records.h"

namespace diskbound {

// Returns `now`, or if a peer's clock is slightly ahead, the instant after `previous`.
int64_t AdvanceTime(int64_t previous, int64_t now);
// Returns the modification time of a change of `inode` at `now`. A modification time that a
// user has set to the future does not affect it.
int64_t AdvanceModificationTime(const Inode& inode, int64_t now);

// For an `error` from reading a directory: replaces ESTALE by ENOENT, and keeps Error::sector.
tl::unexpected<Error> MapDirectoryError(Error error);

// Fails with ESTALE once reclamation of `inode` has started.
Status CheckNotReclaimed(const Inode& inode);

}  // namespace diskbound
