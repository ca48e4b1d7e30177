#include "frontend/fuse/snapshot_operations.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>

#include "base/repair_protocol.h"
#include "format/snapshot_ids.h"
#include "frontend/callers/capabilities.h"
#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/replies.h"
#include "frontend/kernel/inode_pruning.h"
#include "frontend/linux/mount_table.h"

namespace diskbound {
namespace {

// How long the kernel may use a reply about `id` or its entries. An absolute path always meets the
// uncached entries of `.snapshots`, so only a descriptor outlives a deletion, by this long.
double GetCacheSeconds(InodeId id) {
  const bool is_constant = IsSnapshotInode(id) && GetSnapshotIndex(id) != kSnapshotDirectoryIndex;
  return is_constant ? 1.0 : 0.0;
}

Task<Status> LookUpInSnapshot(Request& request, fuse_ino_t parent, std::string name) {
  CO_ASSIGN_OR_RETURN(const EntryName entry, request.GetEntryName(parent, std::move(name)));
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await request.GetFilesystem().Lookup(request.GetCaller(), entry));
  ReplyWithSnapshotEntry(request, parent, entry.name, attributes);
  co_return Status();
}

bool IsDevice(const Attributes& attributes) {
  return S_ISCHR(attributes.mode) || S_ISBLK(attributes.mode);
}

double GetAttributeCacheSeconds(const Attributes& attributes) {
  return IsDevice(attributes) ? 0.0 : GetCacheSeconds(attributes.id);
}

// Otherwise a removed device file would still give access to its device. The kernel sends no OPEN
// for it, so this refuses the GETATTR of the permission check. The mounter of an overlay has chosen
// that snapshot.
Task<Status> CheckDeviceNotOpened(Request& request) {
  const auto read_stack = std::bind_front(ReadKernelStack, request.GetThreadId());
  const auto stack = co_await request.GetMount().workers.RunFunction(read_stack);
  const bool is_allowed =
      stack && (!absl::StrContains(*stack, " fuse_permission+") || IsOverlayStack(*stack));
  co_return is_allowed ? Status() : MakeError(EACCES);
}

Task<Status> GetSnapshotAttributes(Request& request, fuse_ino_t node_id, fuse_file_info /*file*/) {
  const InodeId id = request.GetInode(node_id);
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await request.GetFilesystem().GetAttributes(id));
  if (IsDevice(attributes)) {
    CO_RETURN_IF_ERROR(co_await CheckDeviceNotOpened(request));
  }
  const struct stat status = ConvertToStat(attributes);
  request.Reply(fuse_reply_attr, &status, GetAttributeCacheSeconds(attributes));
  co_return Status();
}

Task<Status> CheckSnapshotAccess(Request& request, fuse_ino_t node_id, int mask) {
  if ((mask & W_OK) != 0) {
    co_return MakeError(EROFS);
  }
  co_return co_await request.GetFilesystem().CheckAccess(request.GetCaller(),
                                                         request.GetInode(node_id), mask);
}

// Otherwise neither a chmod nor a removal would take a program's privileges from its users. A reply
// cannot hide the bits instead, because a copy must keep them.
Task<Status> CheckGrantsNoPrivilege(Request& request, fuse_ino_t node_id) {
  MountState& mount = request.GetMount();
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await mount.filesystem.GetAttributes(request.GetInode(node_id)));
  if ((attributes.mode & S_ISUID) == 0 && (~attributes.mode & (S_ISGID | S_IXGRP)) != 0) {
    co_return Status();
  }
  const auto has_nosuid = std::bind_front(HasOnlyNosuidMounts, request.GetThreadId(),
                                          mount.holders.GetDevice().value_or(""));
  // The mounter of an overlay has chosen that snapshot.
  const bool is_allowed = (co_await mount.workers.RunFunction(has_nosuid)).value_or(false) ||
                          co_await IsOverlayRequest(mount.workers, request.GetThreadId());
  co_return is_allowed ? Status() : MakeError(EACCES);
}

Task<Status> OpenSnapshotFile(Request& request, fuse_ino_t node_id, fuse_file_info file) {
  const int mask = (file.flags & O_ACCMODE) != O_RDONLY || (file.flags & O_TRUNC) != 0 ? W_OK
                   : (file.flags & kExecutionOpenFlag) != 0                            ? X_OK
                                                                                       : R_OK;
  CO_RETURN_IF_ERROR(co_await CheckSnapshotAccess(request, node_id, mask));
  if (mask == X_OK) {
    CO_RETURN_IF_ERROR(co_await CheckGrantsNoPrivilege(request, node_id));
  }
  // Handle 0 needs no release.
  const fuse_file_info opened = {.keep_cache = 1, .noflush = 1};
  request.Reply(fuse_reply_open, &opened);
  co_return Status();
}

Task<Status> ReadFromSnapshot(Request& request, fuse_ino_t node_id, size_t size, off_t offset,
                              fuse_file_info /*file*/) {
  CO_ASSIGN_OR_RETURN(const Bytes data, co_await request.GetFilesystem().ReadSnapshotFile(
                                            request.GetInode(node_id), offset, size));
  request.Reply(fuse_reply_buf, reinterpret_cast<const char*>(data.data()), data.size());
  co_return Status();
}

Task<Status> SeekInSnapshotFile(Request& request, fuse_ino_t node_id, off_t offset, int whence,
                                fuse_file_info /*file*/) {
  const SeekTarget target = whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole;
  CO_ASSIGN_OR_RETURN(const uint64_t found, co_await request.GetFilesystem().SeekInSnapshotFile(
                                                request.GetInode(node_id), offset, target));
  request.Reply(fuse_reply_lseek, found);
  co_return Status();
}

Task<Status> OpenSnapshotDirectory(Request& request, fuse_ino_t node_id, fuse_file_info /*file*/) {
  MountState& mount = request.GetMount();
  CO_RETURN_IF_ERROR(co_await CheckSnapshotAccess(request, node_id, R_OK));
  // Many programs take an error of readdir(3) for the end, and so a nested project for empty.
  const EntryName any_entry = {request.GetInode(node_id), std::string(kSnapshotDirectoryName)};
  if (HasErrorCode(co_await mount.filesystem.Lookup(mount.root, any_entry), EXDEV)) {
    co_return MakeError(EXDEV);
  }
  const fuse_file_info file{.fh = mount.directory_streams.OpenStream()};
  request.Reply(fuse_reply_open, &file);
  co_return Status();
}

Task<Status> ReleaseSnapshotDirectory(Request& request, fuse_ino_t /*node_id*/,
                                      fuse_file_info file) {
  request.GetMount().directory_streams.ResetStream(file.fh);
  request.GetMount().admin_results.erase(file.fh);
  co_return Status();
}

// No exclusive lock is granted, so shared ones need no record.
void SetSnapshotFlock(fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* /*file*/,
                      int operation) {
  fuse_reply_err(request, (operation & LOCK_EX) != 0 ? EROFS : 0);
}

void GetSnapshotLock(fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* /*file*/,
                     struct flock* lock) {
  lock->l_type = F_UNLCK;
  fuse_reply_lock(request, lock);
}

template <int Code, typename... Arguments>
void ReplyWithCode(fuse_req_t request, Arguments... /*arguments*/) {
  fuse_reply_err(request, Code);
}

// The callbacks of the live inodes and of the others. They are the same for every mount.
fuse_lowlevel_ops live_operations;
fuse_lowlevel_ops snapshot_operations;

bool IsSnapshotNodeId(fuse_req_t request, fuse_ino_t node_id) {
  const MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  return IsSnapshotInode(mount.node_ids.GetInode(node_id));
}

template <auto Member, typename... Arguments>
void RouteRequest(fuse_req_t request, fuse_ino_t node_id, Arguments... arguments) {
  if (!IsSnapshotNodeId(request, node_id)) {
    (live_operations.*Member)(request, node_id, arguments...);
    return;
  }
  MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  mount.calls.EndCall(fuse_req_ctx(request)->pid);
  mount.acl_queries.EndCheck(fuse_req_ctx(request)->pid);
  (snapshot_operations.*Member)(request, node_id, arguments...);
}

template <auto Member>
void AddRoute(fuse_lowlevel_ops& operations,
              std::remove_reference_t<decltype(snapshot_operations.*Member)> handler) {
  snapshot_operations.*Member = handler;
  operations.*Member = RouteRequest<Member>;
}

// With EXDEV, mv(1) and cp(1) copy the file instead.
void RouteLink(fuse_req_t request, fuse_ino_t node_id, fuse_ino_t parent, const char* name) {
  if (IsSnapshotNodeId(request, parent) || IsSnapshotNodeId(request, node_id)) {
    fuse_reply_err(request, IsSnapshotNodeId(request, parent) ? EROFS : EXDEV);
  } else {
    live_operations.link(request, node_id, parent, name);
  }
}

void RouteRename(fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
                 const char* new_name, unsigned flags) {
  if (IsSnapshotNodeId(request, parent) || IsSnapshotNodeId(request, new_parent)) {
    fuse_reply_err(request, EROFS);
  } else {
    live_operations.rename(request, parent, name, new_parent, new_name, flags);
  }
}

void RouteSymlink(fuse_req_t request, const char* target, fuse_ino_t parent, const char* name) {
  if (IsSnapshotNodeId(request, parent)) {
    fuse_reply_err(request, EROFS);
  } else {
    live_operations.symlink(request, target, parent, name);
  }
}

template <typename Command, typename... Arguments>
void DispatchSnapshotIoctl(fuse_req_t request, fuse_ino_t node_id, Command command, void* address,
                           fuse_file_info* file, unsigned flags, Arguments... arguments) {
  // The other commands of a file need a handle.
  const auto number = static_cast<uint32_t>(command);
  if ((flags & FUSE_IOCTL_DIR) != 0 ? number == repair_protocol::kVerifyCommand
                                    : number != FS_IOC_GETFLAGS && number != FS_IOC_FSGETXATTR) {
    fuse_reply_err(request, ENOTTY);
  } else {
    live_operations.ioctl(request, node_id, command, address, file, flags, arguments...);
  }
}

}  // namespace

void ReplyWithSnapshotEntry(Request& request, fuse_ino_t parent, std::string_view name,
                            const Attributes& attributes) {
  MountState& mount = request.GetMount();
  mount.calls.EndCall(request.GetThreadId());
  fuse_entry_param entry =
      MakeEntry(mount.node_ids.AddLookup(NodeIdTable::MakeKey(attributes, parent)), attributes);
  entry.attr_timeout = GetAttributeCacheSeconds(attributes);
  entry.entry_timeout = GetCacheSeconds(request.GetInode(parent));
  StartInodePruningIfDue(mount);
  if (request.Reply(fuse_reply_entry, &entry)) {
    mount.node_ids.SetName(entry.ino, name);
  } else {
    mount.node_ids.RemoveLookups(entry.ino, 1);
  }
}

void AddSnapshotOperations(fuse_lowlevel_ops& operations) {
  using Operations = fuse_lowlevel_ops;
  live_operations = operations;
  AddRoute<&Operations::lookup>(operations, Dispatch<LookUpInSnapshot>);
  AddRoute<&Operations::getattr>(operations, Dispatch<GetSnapshotAttributes>);
  AddRoute<&Operations::open>(operations, Dispatch<OpenSnapshotFile>);
  AddRoute<&Operations::read>(operations, Dispatch<ReadFromSnapshot>);
  AddRoute<&Operations::lseek>(operations, Dispatch<SeekInSnapshotFile>);
  AddRoute<&Operations::opendir>(operations, Dispatch<OpenSnapshotDirectory>);
  AddRoute<&Operations::releasedir>(operations, Dispatch<ReleaseSnapshotDirectory>);
  AddRoute<&Operations::ioctl>(operations, DispatchSnapshotIoctl);
  AddRoute<&Operations::flock>(operations, SetSnapshotFlock);
  AddRoute<&Operations::getlk>(operations, GetSnapshotLock);
  // The kernel refuses a write lock on a descriptor that is not writable.
  AddRoute<&Operations::setlk>(operations, ReplyWithCode<0>);
  AddRoute<&Operations::fsync>(operations, ReplyWithCode<0>);

  AddRoute<&Operations::setattr>(operations, ReplyWithCode<EROFS>);
  AddRoute<&Operations::create>(operations, ReplyWithCode<EROFS>);
  AddRoute<&Operations::mknod>(operations, ReplyWithCode<EROFS>);
  AddRoute<&Operations::mkdir>(operations, ReplyWithCode<EROFS>);
  AddRoute<&Operations::unlink>(operations, ReplyWithCode<EROFS>);
  AddRoute<&Operations::rmdir>(operations, ReplyWithCode<EROFS>);
  AddRoute<&Operations::setxattr>(operations, ReplyWithCode<EROFS>);
  AddRoute<&Operations::removexattr>(operations, ReplyWithCode<EROFS>);
  operations.link = RouteLink;
  operations.rename = RouteRename;
  operations.symlink = RouteSymlink;
}

}  // namespace diskbound
