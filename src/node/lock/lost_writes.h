// Reports the loss of a file's writes to the first fsync, rename or link, on any node.
//
// The evidence is in the inode: a write lock whose holder's journal is closed, or
// `has_lost_writes`, which whoever replaces such a lock sets. A truncation to size 0 removes both.
#pragma once

#include "node/file/open_files.h"

namespace diskbound {

// Releases the write lock in `inode` if its holder's journal is closed. Returns whether a live
// peer holds the lock.
Task<Result<bool>> ReleaseVoidLock(Session& session, OpenFiles& files, InodeId id, Inode& inode);

// Fails with kDataLoss if this call is the one that removes the evidence from the device. `inode`
// is the result of WriteLocks::Synchronize.
Task<Status> ReportLostWrites(Session& session, OpenFiles& files, InodeId id, Inode inode);

}  // namespace diskbound
