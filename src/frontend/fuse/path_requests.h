// Identifies the requests that can end a path walk through cached entries.
#pragma once

#include <linux/fuse.h>

#include "frontend/fuse/request.h"

namespace diskbound {

// Must be called for every request as it arrives. Returns its CallContext::path_walk, or null.
std::shared_ptr<PathWalk> StartPathRequest(MountState& mount, const fuse_in_header& header);

}  // namespace diskbound
