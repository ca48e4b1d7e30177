// The capabilities of a calling thread, which FUSE does not send.
#pragma once

#include <sys/types.h>

#include "node/api/types.h"

namespace diskbound {

// Implements Credentials::has_capability for a request of `thread_id` with the uid `uid`. Returns
// false if /proc hides the thread.
bool HasThreadCapability(pid_t thread_id, uint32_t uid, int capability,
                         std::optional<FileOwner> owner);

}  // namespace diskbound
