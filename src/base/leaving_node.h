// umount(2) returns before a node has left the cluster, so a command that follows it at once can
// find the volume, the node name or the device still in use.
#pragma once

#include <functional>

#include "base/result.h"
#include "base/runtime.h"

namespace diskbound {

// Repeats `attempt` while it fails with EBUSY, for up to five seconds after the first failure.
Task<Status> RetryWhileNodeLeaves(Runtime& runtime, std::function<Task<Status>()> attempt);

}  // namespace diskbound
