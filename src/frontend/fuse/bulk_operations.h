// The node's side of base/bulk_protocol.h.
#pragma once

#include "frontend/fuse/request.h"

namespace diskbound {

// Makes the directory stream `handle` hold a listing from `first_index` on.
Task<Status> LoadDirectoryStream(Request& request, fuse_ino_t node_id, uint64_t handle,
                                 size_t first_index);

// Handles bulk_protocol::kListCommand.
Task<Status> ListWithAttributes(Request& request, fuse_ino_t node_id, uint64_t handle,
                                std::string input);

}  // namespace diskbound
