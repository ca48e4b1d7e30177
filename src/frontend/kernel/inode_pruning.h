// Limits the number of unused inodes that the kernel caches. It evicts them by itself only when the
// host is short of memory, even those that peers have deleted, and each occupies a node id.
#pragma once

#include "frontend/fuse/request.h"

namespace diskbound {

// Call after NodeIdTable::AddLookup. Has no effect before Linux 6.18.
void StartInodePruningIfDue(MountState& mount);

}  // namespace diskbound
