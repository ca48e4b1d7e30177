#include "frontend/fuse/path_requests.h"

namespace diskbound {
namespace {

// The sender of each of these waits for the reply.
bool IsPathOpcode(uint32_t opcode) {
  constexpr auto kOpcodes = std::to_array<uint32_t>(
      {FUSE_LOOKUP,    FUSE_CREATE,      FUSE_RENAME,  FUSE_GETATTR,  FUSE_SETATTR,
       FUSE_SYMLINK,   FUSE_MKNOD,       FUSE_MKDIR,   FUSE_UNLINK,   FUSE_RMDIR,
       FUSE_RENAME2,   FUSE_LINK,        FUSE_STATFS,  FUSE_SETXATTR, FUSE_GETXATTR,
       FUSE_LISTXATTR, FUSE_REMOVEXATTR, FUSE_OPENDIR, FUSE_ACCESS,   FUSE_TMPFILE});
  return std::ranges::find(kOpcodes, opcode) != kOpcodes.end();
}

}  // namespace

std::shared_ptr<PathWalk> StartPathRequest(MountState& mount, const fuse_in_header& header) {
  if (!IsPathOpcode(header.opcode)) {
    return nullptr;
  }
  const auto thread_id = static_cast<pid_t>(header.pid);
  // A security module reads the label of a new inode before its lookup starts the timeout.
  if (header.opcode != FUSE_GETXATTR) {
    mount.filesystem.RecordPathRequest(thread_id);
  }
  // No entry of another type is cached, so its lookup has validated the walk.
  if (header.nodeid != FUSE_ROOT_ID && !mount.node_ids.FindDirectory(header.nodeid)) {
    return nullptr;
  }
  return std::make_shared<PathWalk>(PathWalk{.thread_id = thread_id,
                                             .directory = mount.node_ids.GetInode(header.nodeid),
                                             .is_lookup = header.opcode == FUSE_LOOKUP});
}

}  // namespace diskbound
