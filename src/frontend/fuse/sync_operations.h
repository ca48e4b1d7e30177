// FSYNCDIR and SYNCFS.
#pragma once

#include <cstddef>

#include "frontend/fuse/request.h"

namespace diskbound {

void AddSyncOperations(fuse_lowlevel_ops& operations);

// Commits all writes and all stores to mappings, for a write of the SyncTrigger. The kernel keeps
// an error for the next syncfs(2), so this fails only for a waiting caller, or after a loss.
Task<Status> SyncMountForTrigger(MountState& mount);

// libfuse would answer SYNCFS with ENOSYS, after which the kernel never sends it again. This turns
// the SYNCFS in `buffer` into an FSYNCDIR that stands for the whole mount, and returns its size.
size_t ConvertSyncfsRequest(void* buffer);

}  // namespace diskbound
