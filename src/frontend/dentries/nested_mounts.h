// Keeps a lookup that fails from detaching the mounts below its name.
#pragma once

#include <set>
#include <string>

#include "base/result.h"
#include "frontend/linux/worker_pool.h"

namespace diskbound {

// Returns the names that may be on the path from a volume's root to a mount inside it. Blocks.
std::set<std::string> ListNestedMountNames();

// After any error of a lookup but EINTR or ENOMEM, the kernel drops the dentry and detaches the
// mounts below it, in all namespaces. Programs repeat a call after EINTR, which would undo the
// timeout. So this returns `error` with the code ENOMEM if `name` may be on the path to such a
// mount, and otherwise unchanged.
Task<Error> ProtectNestedMounts(WorkerPool& workers, std::string name, Error error);

}  // namespace diskbound
