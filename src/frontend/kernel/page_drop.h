// Removes a file's pages from the kernel without waiting for a page read.
#pragma once

#include "frontend/kernel/cached_file.h"

namespace diskbound {

// Writes back and removes each page in `range` that was cached before the call, and marks the
// running page reads in it as outdated. `range` is aligned to pages. Returns the
// `writable_read_count` up to which the pages are gone.
Task<Result<uint64_t>> DropPageRange(CachedFile& file, ByteRange range, InodeLock inode_lock);

// The part of DropPageRange that waits for no size update, no shrink and no suspended writeback.
Task<Status> InvalidateAroundReads(CachedFile& file, ByteRange range);

// Returns when the node has applied the stores that preceded the call. Removes no page.
Task<Status> FlushDirtyPages(CachedFile& file, pid_t& thread_id);

}  // namespace diskbound
