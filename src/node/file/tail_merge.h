// A truncation within a block moves that block out of its extent, and the additional extent can
// need a tree node. On a full volume, a second commit moves the block back and so frees that node.
#pragma once

#include "node/file/locked_inode.h"

namespace diskbound {

// Whether a truncation of `inode` to `size` may take more blocks from the reserves than it frees.
bool MayDrainReserves(const LockedInode& inode, uint64_t size);

// If the last block of `inode` is an extent of its own, appends it to the preceding extent. Does
// nothing unless the block that follows that extent is free in the pool.
Task<Status> MergeTailBlock(LockedInode& inode);

}  // namespace diskbound
