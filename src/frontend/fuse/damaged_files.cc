#include "frontend/fuse/damaged_files.h"

#include <dirent.h>
#include <sys/syscall.h>

#include <filesystem>

#include "base/repair_protocol.h"
#include "frontend/callers/system_call.h"
#include "frontend/fuse/replies.h"
#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

bool RemovesName(const SystemCall& call) {
#ifdef SYS_unlink
  if (call.number == SYS_unlink) {
    return true;
  }
#endif
  return call.number == SYS_unlinkat || call.IsRename();
}

std::string FindOpenFilePath(pid_t thread_id, const std::optional<std::string>& device,
                             uint64_t inode_number) {
  const auto descriptors = ListDescriptors(thread_id, device, {inode_number});
  if (!descriptors || descriptors->empty()) {
    return "";
  }
  std::error_code error;
  return std::filesystem::read_symlink(
      fmt::format("/proc/{}/fd/{}", thread_id, descriptors->front().number), error);
}

}  // namespace

Task<std::string> DescribeNodeId(Request& request, fuse_ino_t node_id) {
  MountState& mount = request.GetMount();
  const uint64_t inode_number = request.GetInode(node_id).block.GetValue();
  if (const auto path = mount.node_ids.FindPath(node_id); path && path->size() <= PATH_MAX) {
    co_return fmt::format("{:?}", *path);
  }
  // The node keeps no names of files, but the caller's descriptor has one.
  const auto find_path = std::bind_front(FindOpenFilePath, request.GetThreadId(),
                                         mount.holders.GetDevice(), inode_number);
  const std::string path = (co_await mount.workers.RunFunction(find_path)).value_or("");
  co_return path.empty() ? fmt::format("inode {}", inode_number) : fmt::format("{:?}", path);
}

Task<Error> ClassifyMissingDirectory(Request& request, fuse_ino_t node_id, Error error) {
  const NodeIdTable& node_ids = request.GetMount().node_ids;
  const Credentials root;
  // The block of an ancestor may have been overwritten too.
  for (std::optional<uint64_t> sector = error.sector;;) {
    const std::optional<InodeId> id =
        node_id == FUSE_ROOT_ID ? request.GetInode(node_id) : node_ids.FindDirectory(node_id);
    if (!id || sector != id->GetAddress().sector.GetValue()) {
      co_return error;
    }
    // Without its entry, the directory has been removed, or renamed and damaged. ENOENT would be
    // wrong in the second case, and readdir(3) takes it for the end of the directory.
    error.code = ESTALE;
    if (node_id == FUSE_ROOT_ID) {
      break;
    }
    const fuse_ino_t parent = node_ids.GetParent(node_id);
    const EntryName entry = {request.GetInode(parent), node_ids.GetName(node_id)};
    const Result<Attributes> found = co_await request.GetFilesystem().Lookup(root, entry);
    if (found && found->id == *id) {
      break;
    }
    if (!found && found.error().code != ENOENT && found.error().code != ESTALE) {
      co_return found.error().kind == ErrorKind::kPosix ? error : found.error();
    }
    sector = found ? std::nullopt : found.error().sector;
    node_id = parent;
  }
  co_return MakeError(ErrorKind::kCorruption, "damage at sector {}: invalid inode of a directory",
                      error.sector.value())
      .value();
}

Task<bool> ReplyWithPlaceholder(Request& request, fuse_ino_t parent, const EntryName& entry) {
  if (!IsRoot(request.GetCaller())) {
    co_return false;
  }
  if (!RemovesName(co_await ReadSystemCall(request.GetMount().workers, request.GetThreadId()))) {
    co_return false;
  }
  const Result<DirectoryEntry> found =
      co_await request.GetFilesystem().FindDamagedFile(request.GetCaller(), entry);
  if (found) {
    // Another allocation id keeps these attributes from the kernel's inode of the real file.
    ReplyWithEntry(request, parent,
                   {.id = {found->inode.block, ~found->inode.allocation_id},
                    .mode = static_cast<uint32_t>(DTTOIF(found->type)),
                    .link_count = 1});
  }
  co_return found.has_value();
}

Task<Status> IsolateIfDamaged(Request& request, Status status, const EntryName& entry,
                              const EntryName* replacement) {
  if (!IsRoot(request.GetCaller())) {
    co_return status;
  }
  const std::optional<EntryName> source =
      replacement != nullptr ? std::optional(*replacement) : std::nullopt;
  const Result<std::string> path =
      co_await request.GetFilesystem().IsolateFile(request.GetCaller(), entry, source);
  if (HasErrorCode(path, EALREADY) || HasErrorCode(path, EISDIR) || HasErrorCode(path, ENOENT)) {
    co_return status;
  }
  co_return path.map([](const std::string&) {});
}

Task<Status> RepairNamedEntry(Request& request, fuse_ino_t node_id, std::string name) {
  Filesystem& filesystem = request.GetFilesystem();
  const std::optional<InodeId> directory =
      filesystem.FindUnnamedFileDirectory(request.GetInode(node_id));
  if (!directory) {
    co_return MakeError(EINVAL);
  }
  const EntryName entry = {*directory, name.substr(0, name.find('\0'))};
  CO_ASSIGN_OR_RETURN(const std::string path,
                      co_await filesystem.RepairEntry(request.GetCaller(), entry));
  CHECK(path.size() < sizeof(repair_protocol::Text));
  request.Reply(fuse_reply_ioctl, 0, path.c_str(), path.size() + 1);
  co_return Status();
}

Task<Status> VerifyNamedEntry(Request& request, fuse_ino_t node_id, std::string name) {
  CO_ASSIGN_OR_RETURN(const EntryName entry,
                      request.GetEntryName(node_id, name.substr(0, name.find('\0'))));
  CO_ASSIGN_OR_RETURN(const repair_protocol::EntryState state,
                      co_await request.GetFilesystem().VerifyEntry(request.GetCaller(), entry));
  request.Reply(fuse_reply_ioctl, static_cast<int>(state), nullptr, 0);
  co_return Status();
}

}  // namespace diskbound
