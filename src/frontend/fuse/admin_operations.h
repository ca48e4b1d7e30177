// Serves protocol/admin_protocol.h.
#pragma once

#include <map>

#include "frontend/fuse/request.h"
#include "protocol/admin_protocol.h"

namespace diskbound {

struct AdminHandler {
  // Returns the result. It must check the caller's permissions, and must not reply.
  Task<Result<Bytes>> (*run)(Request& request, KernelInode directory, Bytes argument) = nullptr;
  bool changes_volume = false;
};

using AdminHandlers = std::map<admin_protocol::Operation, AdminHandler>;

void AddBackupHandlers(AdminHandlers& handlers);
void AddProjectHandlers(AdminHandlers& handlers);

// Answers admin_protocol::kCommand with the argument `input` on the open directory `handle`.
void DispatchAdminCommand(fuse_req_t request, fuse_ino_t node_id, uint64_t handle,
                          std::string_view input);

}  // namespace diskbound
