// Refuses callers outside the node's PID namespace, for which the kernel sends thread id 0. The
// node can neither tell them apart nor inspect their system calls.
#pragma once

#include "frontend/linux/worker_pool.h"

namespace diskbound {

// Returns whether it has answered `request`, which was read from `fuse_descriptor`, with an error.
// It exempts the requests that come from the kernel itself, from a page fault, or from close(2),
// sync(2), statfs(2) and umount(2).
bool RefuseIfCallerIsHidden(int fuse_descriptor, const void* request);

// Fails with EACCES if the node may not read the descriptors and mappings of the thread, which
// takes CAP_SYS_PTRACE for another user's. The node could not tell what its writes request.
Task<Status> CheckCallerIsTraceable(WorkerPool& workers, pid_t thread_id);

}  // namespace diskbound
