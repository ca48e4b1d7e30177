// The capabilities, groups and user namespace of a calling thread, which FUSE does not send.
#pragma once

#include <sys/types.h>

#include "frontend/linux/worker_pool.h"
#include "node/api/authority.h"

namespace diskbound {

// Returns the authority of `thread_id` for a request with the uid `uid`. It grants nothing if /proc
// hides the thread, or shows another uid.
Authority ReadAuthority(pid_t thread_id, uint32_t uid);

// Implements Credentials::has_capability for a request that the kernel has checked.
bool HasThreadCapability(pid_t thread_id, uint32_t uid, int capability,
                         std::optional<FileOwner> owner);

// Implements Credentials::has_overridden_capabilities: whether overlayfs has sent the request of
// `thread_id`, which it does with the capabilities of its mounter.
Task<bool> IsOverlayRequest(WorkerPool& workers, pid_t thread_id);

}  // namespace diskbound
