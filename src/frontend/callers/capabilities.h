// The capabilities, groups and user namespace of a calling thread, which FUSE does not send.
#pragma once

#include <sys/types.h>

#include "frontend/linux/worker_pool.h"
#include "node/api/authority.h"

namespace diskbound {

// Returns the authority of `thread_id` for a request with the uid `uid`. It grants nothing if /proc
// hides the thread, or shows another uid.
Authority ReadAuthority(pid_t thread_id, uint32_t uid);

// Implements Credentials::has_capability for a request of a system call.
bool HasThreadCapability(pid_t thread_id, uint32_t uid, int capability,
                         std::optional<FileOwner> owner);

// Whether the thread itself is in the group `gid`. The `request_gid` of its request can be that of
// an overlay's mounter. Returns nothing if that is unknown.
std::optional<bool> IsThreadInGroup(pid_t thread_id, uint32_t request_gid, uint32_t gid);

// Implements Credentials::has_overridden_capabilities: whether overlayfs has sent the request of
// `thread_id`, which it does with the capabilities of its mounter.
Task<bool> IsOverlayRequest(WorkerPool& workers, pid_t thread_id);
// Likewise, for a result of ReadKernelStack.
inline bool IsOverlayStack(std::string_view stack) {
  return stack.find("] ovl_") != std::string_view::npos;
}

}  // namespace diskbound
