// Finds out whether the kernel's path walk continues after a LOOKUP, which FUSE does not say.
#pragma once

#include <span>
#include <string>

#include "frontend/fuse/workarounds/system_call.h"

namespace diskbound {

// The names that a walk looks up next, in order, without the last component of its path.
using PredictedNames = std::vector<std::string>;

// Returns nothing if a walk of one of `paths` may end at the component `name`, or leave it without
// a request.
std::optional<PredictedNames> PredictNames(std::span<const std::string> paths,
                                           const std::string& name);

// Applies PredictNames to the system call of `thread_id`. Returns nothing if that is unknown.
Task<std::optional<PredictedNames>> PredictWalk(WorkerPool& workers, pid_t thread_id,
                                                std::string name);

}  // namespace diskbound
