// Resolves a path with the symbolic links that another thread would see.
#pragma once

#include <sys/types.h>

#include <string>

#include "base/result.h"

namespace diskbound {

// Opens the absolute `path` with O_PATH, following every link. /proc/self and /proc/thread-self
// name `thread_id`, and an absolute link target starts at that thread's root. May block.
Result<int> OpenCallerPath(pid_t thread_id, const std::string& path);

}  // namespace diskbound
