// FSYNCDIR and SYNCFS.
#pragma once

#include <cstddef>

#include "frontend/fuse/request.h"

namespace diskbound {

void AddSyncOperations(fuse_lowlevel_ops& operations);

// Commits all writes and all stores to mappings.
// Also fails for each loss that no earlier call has reported. `thread_id` is the caller's, or 0.
Task<Status> SyncMount(MountState& mount, pid_t thread_id = 0);

// libfuse would answer SYNCFS with ENOSYS, after which the kernel never sends it again. This turns
// the SYNCFS in `buffer` into an FSYNCDIR that stands for the whole mount, and returns its size.
size_t ConvertSyncfsRequest(void* buffer);

}  // namespace diskbound
