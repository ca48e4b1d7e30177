// The ioctl commands of chattr(1) and lsattr(1).
#pragma once

#include <cstdint>
#include <string_view>

#include "frontend/fuse/libfuse.h"

namespace diskbound {

// Starts the handler of `command` and returns true, unless it is another command.
bool DispatchFlagCommand(fuse_req_t request, fuse_ino_t node_id, uint32_t command,
                         std::string_view input);

}  // namespace diskbound
