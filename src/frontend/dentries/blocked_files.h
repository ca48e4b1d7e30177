// Keeps a change of a name from locking its directory while a blocked write has locked the file.
#pragma once

#include "frontend/callers/system_call.h"
#include "frontend/fuse/request.h"

namespace diskbound {

// For the permission check of `directory` in a path walk of `call`, which precedes both locks. If
// `call` will lock a file in `directory` that Filesystem::ListBlockedFiles lists, waits for that.
Task<Status> WaitForBlockedFiles(Request& request, const SystemCall& call, InodeId directory);

}  // namespace diskbound
