// Ends a FUSE connection whose descriptors cannot be closed.
#pragma once

#include "frontend/fuse/workarounds/helper_calls.h"

namespace diskbound {

// Fails all requests of `mount`, which stays mounted. Without root, fusectl must be mounted.
void AbortConnection(const HelperMount& mount);

}  // namespace diskbound
