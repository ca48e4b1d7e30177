// UNLINK and RMDIR, and their parts that RENAME shares.
#pragma once

#include <string>

#include "frontend/fuse/request.h"

namespace diskbound {

// Returns the node id that the caller's path walk has found for `name`, or 0 if that is unknown.
uint64_t FindWalkedNodeId(Request& request, fuse_ino_t parent, const std::string& name);

// Runs `remove`, which removes or replaces `entry`. The kernel then marks the directory that it has
// looked up, `node_id`, as removed, although a peer may have moved that one elsewhere. ESTALE makes
// it look the name up again, but only once per system call.
Task<Status> RemoveLookedUpEntry(Request& request, uint64_t node_id, EntryName& entry,
                                 absl::FunctionRef<Task<Status>()> remove);

}  // namespace diskbound
