#include "frontend/linux/helper_calls.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <glob.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <numeric>
#include <span>
#include <vector>

#include "frontend/callers/caller_paths.h"
#include "frontend/kernel/kernel.h"
#include "frontend/linux/private_mount.h"
#include "frontend/transfers/mapped_buffer.h"

namespace diskbound {
namespace {

// `expected_errno` is the error with which the notification ends after it has had its effect.
template <typename Body>
Status SendNotification(const HelperMount& mount, int code, Body body, iovec payload = {},
                        int expected_errno = 0) {
  fuse_out_header header{
      .len = static_cast<uint32_t>(sizeof(header) + sizeof(body) + payload.iov_len), .error = code};
  const std::array<iovec, 3> parts = {{{&header, sizeof(header)}, {&body, sizeof(body)}, payload}};
  if (writev(mount.fuse_descriptor, parts.data(), parts.size()) < 0 && errno != expected_errno) {
    return MakeError(errno);
  }
  return {};
}

Result<struct statx> ReadStatus(int directory, const char* path, int flags = AT_STATX_DONT_SYNC) {
  struct statx status{};
  if (statx(directory, path, AT_EMPTY_PATH | flags, STATX_INO | STATX_SIZE | STATX_NLINK,
            &status) != 0) {
    return MakeError(errno);
  }
  return status;
}

dev_t GetDevice(const struct statx& status) {
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// Gives the calling thread a descriptor table without /dev/fuse. Otherwise a thread that is killed
// while it waits for a request, or whose exit sends FLUSH, would keep its own connection open.
void CloseDeviceInThread(const HelperMount& mount) {
  CHECK(mount.fuse_descriptor < 0 ||
        close_range(mount.fuse_descriptor, mount.fuse_descriptor, CLOSE_RANGE_UNSHARE) == 0);
}

std::string FormatDescriptorPath(int descriptor) {
  return fmt::format("/proc/thread-self/fd/{}", descriptor);
}

// Returns an O_PATH descriptor, or -1 if the mount point has been unmounted, moved or covered.
int OpenMountPoint(const HelperMount& mount) {
  const int root = open(mount.mount_point.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
  if (root >= 0 && (ReadStatus(root, "").map(GetDevice).value_or(0) != mount.device ||
                    ReadNodeId(FormatDescriptorPath(root)) != FUSE_ROOT_ID)) {
    close(root);
    return -1;
  }
  return root;
}

// Returns an O_PATH descriptor. Bind mounts, overlays and open files can outlast the mount point.
Result<int> OpenMountRoot(const HelperMount& mount) {
  int root = OpenMountPoint(mount);
  if (root < 0) {
    root = OpenPrivateMount(mount.device);
  }
  return root < 0 ? Result<int>(MakeError(kUnreachableErrno)) : root;
}

// A file_handle as fuse_encode_fh() writes it.
using EncodedHandle = std::array<uint32_t, 5>;
constexpr uint32_t kHandleType = 0x81;

EncodedHandle EncodeHandle(const HelperCall::Arguments& inode) {
  return {3 * sizeof(uint32_t), kHandleType, static_cast<uint32_t>(inode.node_id >> 32),
          static_cast<uint32_t>(inode.node_id), static_cast<uint32_t>(inode.generation)};
}

// A retired kernel inode has the same inode number as its successor.
bool HasNodeId(int descriptor, const HelperCall::Arguments& inode) {
  EncodedHandle handle = EncodeHandle(inode);
  int mount_id = 0;
  return name_to_handle_at(descriptor, "", reinterpret_cast<file_handle*>(handle.data()), &mount_id,
                           AT_EMPTY_PATH) == 0 &&
         handle == EncodeHandle(inode);
}

// Requires CAP_DAC_READ_SEARCH. Fails with ENOENT only if the kernel does not have `inode`.
Result<int> OpenByHandle(const HelperMount& mount, const HelperCall::Arguments& inode) {
  ASSIGN_OR_RETURN(const int root_path, OpenMountRoot(mount));
  const absl::Cleanup close_root_path = [&] { close(root_path); };
  const int root = open(FormatDescriptorPath(root_path).c_str(), O_RDONLY | O_CLOEXEC);
  if (root < 0) {
    return MakeError(kUnreachableErrno);
  }
  const absl::Cleanup close_root = [&] { close(root); };
  EncodedHandle handle = EncodeHandle(inode);
  const int descriptor =
      open_by_handle_at(root, reinterpret_cast<file_handle*>(handle.data()), O_PATH);
  if (descriptor < 0) {
    return MakeError(errno == ESTALE ? ENOENT : kUnreachableErrno);
  }
  return descriptor;
}

bool IsExpectedInode(const HelperMount& mount, const HelperCall::Arguments& inode, int directory,
                     const char* path) {
  const Result<struct statx> status = ReadStatus(directory, path);
  return status && GetDevice(*status) == mount.device && status->stx_ino == inode.inode_number;
}

int OpenThroughProcessDescriptor(const HelperMount& mount, const HelperCall::Arguments& inode) {
  glob_t paths{};
  // The self-test's descriptor is in the table of one thread.
  int flags = GLOB_NOSORT;
  for (const char* const pattern : {"/proc/self/task/*/fd/*", "/proc/[0-9]*/fd/*"}) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): only the expansion of a tilde uses shared state.
    glob(pattern, std::exchange(flags, flags | GLOB_APPEND), nullptr, &paths);
  }
  const absl::Cleanup free_paths = [&] { globfree(&paths); };
  for (const char* const path : std::span(paths.gl_pathv, paths.gl_pathc)) {
    const int descriptor =
        IsExpectedInode(mount, inode, AT_FDCWD, path) ? open(path, O_PATH | O_CLOEXEC) : -1;
    if (descriptor >= 0) {
      if (IsExpectedInode(mount, inode, descriptor, "") && HasNodeId(descriptor, inode)) {
        return descriptor;
      }
      close(descriptor);
    }
  }
  return -1;
}

// Returns a descriptor with O_PATH.
Result<int> OpenKernelInode(const HelperMount& mount, const HelperCall::Arguments& inode) {
  CloseDeviceInThread(mount);
  Result<int> descriptor = OpenByHandle(mount, inode);
  if (HasErrorCode(descriptor, kUnreachableErrno)) {
    if (const int found = OpenThroughProcessDescriptor(mount, inode); found >= 0) {
      return found;
    }
  }
  return descriptor;
}

// Sends a SETATTR, during which the kernel holds the inode lock. The node refuses it.
Status RequestAccessTimeChange(const HelperMount& mount, const HelperCall::Arguments& inode) {
  ASSIGN_OR_RETURN(const int descriptor, OpenKernelInode(mount, inode));
  const absl::Cleanup close_file = [&] { close(descriptor); };
  const std::array<timespec, 2> times = {{{.tv_nsec = UTIME_NOW}, {.tv_nsec = UTIME_OMIT}}};
  if (utimensat(descriptor, "", times.data(), AT_EMPTY_PATH) == 0 || errno == ECANCELED) {
    return {};
  }
  // A bind mount can be writable although the mount point is not.
  if (errno == EROFS && !mount.mount_point.empty()) {
    return RequestAccessTimeChange({.fuse_descriptor = -1, .device = mount.device}, inode);
  }
  return MakeError(errno);
}

Status WriteDirtyPages(const HelperMount& mount, const HelperCall::Arguments& inode) {
  ASSIGN_OR_RETURN(const int path_descriptor, OpenKernelInode(mount, inode));
  const absl::Cleanup close_path = [&] { close(path_descriptor); };
  const std::string path = FormatDescriptorPath(path_descriptor);
  // O_NONBLOCK prevents a wait for the holder of a lease.
  const int descriptor = open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) {
    return MakeError(errno);
  }
  const absl::Cleanup close_file = [&] { close(descriptor); };
  if (sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0) {
    return MakeError(errno);
  }
  return {};
}

Result<uint64_t> RefreshPermissions(const HelperMount& mount, const HelperCall::Arguments& inode) {
  ASSIGN_OR_RETURN(const int descriptor, OpenKernelInode(mount, inode));
  const absl::Cleanup close_file = [&] { close(descriptor); };
  // This call returns the values in the reply, even if the kernel discards it.
  ASSIGN_OR_RETURN(const struct statx replied, ReadStatus(descriptor, "", AT_STATX_FORCE_SYNC));
  ASSIGN_OR_RETURN(const struct statx cached, ReadStatus(descriptor, ""));
  return replied.stx_mode == cached.stx_mode && replied.stx_uid == cached.stx_uid &&
         replied.stx_gid == cached.stx_gid;
}

// Returns the kernel's size of `inode`. If that exceeds `max_size`, requests the attributes too.
Result<uint64_t> QuerySize(const HelperMount& mount, const HelperCall::Arguments& inode,
                           uint64_t max_size) {
  ASSIGN_OR_RETURN(const int descriptor, OpenKernelInode(mount, inode));
  const absl::Cleanup close_file = [&] { close(descriptor); };
  ASSIGN_OR_RETURN(const struct statx status, ReadStatus(descriptor, ""));
  if (status.stx_size > max_size) {
    // The node refuses a request that it no longer needs, and reads the size afterwards anyway.
    std::ignore = ReadStatus(descriptor, "", AT_STATX_FORCE_SYNC);
  }
  return status.stx_size;
}

Result<uint64_t> RefreshLinkCount(const HelperMount& mount, const HelperCall::Arguments& inode) {
  ASSIGN_OR_RETURN(const int descriptor, OpenKernelInode(mount, inode));
  const absl::Cleanup close_file = [&] { close(descriptor); };
  ASSIGN_OR_RETURN(const struct statx cached, ReadStatus(descriptor, ""));
  if (cached.stx_nlink > 1) {
    return cached.stx_nlink;
  }
  // This call returns the count in the reply, even if the kernel discards it.
  RETURN_IF_ERROR(ReadStatus(descriptor, "", AT_STATX_FORCE_SYNC));
  ASSIGN_OR_RETURN(const struct statx refreshed, ReadStatus(descriptor, ""));
  return refreshed.stx_nlink;
}

Result<uint64_t> CopyToMappedBuffer(const HelperMount& mount,
                                    const HelperCall::Arguments& request) {
  CloseDeviceInThread(mount);
  const SystemCall call = InspectThread(static_cast<pid_t>(request.caller_thread_id));
  const std::string path =
      fmt::format("/proc/{}/fd/{}", request.caller_thread_id, static_cast<int>(call.arguments[0]));
  // The sender of an asynchronous request may be in any other call.
  const bool is_read =
      call.GetReadOffset() && IsExpectedInode(mount, request, AT_FDCWD, path.c_str());
  ASSIGN_OR_RETURN(const MappingUse use,
                   FillMappedBuffer(request, is_read ? call : SystemCall(), mount.device));
  return static_cast<uint64_t>(use);
}

Result<int> OpenInMount(const HelperMount& mount, const std::string& path, int flags) {
  ASSIGN_OR_RETURN(const int root, OpenMountRoot(mount));
  const absl::Cleanup close_root = [&] { close(root); };
  const int descriptor = openat(root, path.c_str(), flags | O_NOFOLLOW | O_CLOEXEC);
  return descriptor < 0 ? Result<int>(MakeError(errno)) : descriptor;
}

Result<uint64_t> ResolvePath(const HelperMount& mount, const HelperCall& call) {
  CloseDeviceInThread(mount);
  const auto thread_id = static_cast<pid_t>(call.arguments.caller_thread_id);
  ASSIGN_OR_RETURN(const int descriptor, OpenCallerPath(thread_id, call.path));
  const absl::Cleanup close_file = [&] { close(descriptor); };
  ASSIGN_OR_RETURN(const struct statx status, ReadStatus(descriptor, ""));
  return GetDevice(status) == mount.device ? status.stx_ino : 0;
}

Status UseFile(const HelperMount& mount, const std::string& path) {
  Result<int> descriptor = OpenInMount(mount, path, O_RDWR);
  const bool is_read_only = HasErrorCode(descriptor, EROFS);
  if (is_read_only) {
    descriptor = OpenInMount(mount, path, O_RDONLY);
  }
  RETURN_IF_ERROR(descriptor);
  const absl::Cleanup close_file = [&] { close(*descriptor); };
  if (is_read_only ? fsync(*descriptor) != 0
                   : write(*descriptor, "", 1) != 1 || ftruncate(*descriptor, 0) != 0) {
    return MakeError(errno);
  }
  return {};
}

Status SendPruneNotification(const HelperMount& mount, uint64_t max_node_id) {
  // FUSE_NOTIFY_PRUNE and fuse_notify_prune_out, which the headers before Linux 6.18 lack.
  constexpr int kNotifyPrune = 9;
  struct PruneHeader {
    uint32_t count = 0;
    std::array<uint32_t, 3> padding{};
  };
  std::vector<uint64_t> node_ids(max_node_id - FUSE_ROOT_ID);
  std::iota(node_ids.begin(), node_ids.end(), FUSE_ROOT_ID + 1);
  return SendNotification(mount, kNotifyPrune, PruneHeader{static_cast<uint32_t>(node_ids.size())},
                          {node_ids.data(), node_ids.size() * sizeof(uint64_t)});
}

Status ExecuteCallWithoutResult(const HelperMount& mount, const HelperCall& call) {
  const HelperCall::Arguments& arguments = call.arguments;
  const uint64_t node_id = arguments.node_id;
  switch (arguments.type) {
    case HelperCall::Type::kInvalidatePages:
      return SendNotification(
          mount, FUSE_NOTIFY_INVAL_INODE,
          fuse_notify_inval_inode_out{node_id, static_cast<int64_t>(arguments.offset),
                                      static_cast<int64_t>(arguments.size)});
    case HelperCall::Type::kWriteDirtyPages:
      return WriteDirtyPages(mount, arguments);
    case HelperCall::Type::kRaiseSize:
      // Stores the last byte from an unreadable address: fuse_notify_store() raises the size before
      // it copies. A real byte could overwrite a later store to a mapping.
      return SendNotification(mount, FUSE_NOTIFY_STORE,
                              fuse_notify_store_out{node_id, arguments.size - 1, 1}, {nullptr, 1},
                              EFAULT);
    case HelperCall::Type::kLowerSize:
      // A negative offset invalidates only the attributes.
      RETURN_IF_ERROR(SendNotification(mount, FUSE_NOTIFY_INVAL_INODE,
                                       fuse_notify_inval_inode_out{node_id, -1}));
      if (arguments.size == UINT64_MAX) {
        return {};
      }
      return QuerySize(mount, arguments, arguments.size).map([](uint64_t /*size*/) {});
    case HelperCall::Type::kHoldInodeLock:
      return RequestAccessTimeChange(mount, arguments);
    case HelperCall::Type::kPassInodeLock: {
      // fuse_reverse_inval_entry() locks the parent before it checks that it is a directory.
      // No entry has this name.
      std::array name = {'/', '\0'};
      return SendNotification(mount, FUSE_NOTIFY_INVAL_ENTRY,
                              fuse_notify_inval_entry_out{.parent = node_id, .namelen = 1},
                              {name.data(), name.size()}, ENOTDIR);
    }
    case HelperCall::Type::kOpenPath:
      CloseDeviceInThread(mount);
      return OpenInMount(mount, call.path, O_PATH).map([](int descriptor) { close(descriptor); });
    case HelperCall::Type::kUseFile:
      CloseDeviceInThread(mount);
      return UseFile(mount, call.path);
    case HelperCall::Type::kPruneInodes:
      return SendPruneNotification(mount, node_id);
    case HelperCall::Type::kDirtyPages:
      CloseDeviceInThread(mount);
      return DirtyMappedBuffer(static_cast<pid_t>(arguments.caller_thread_id),
                               {arguments.offset, arguments.size});
    default:
      return MakeError(EINVAL);
  }
}

}  // namespace

dev_t ReadCachedDevice(const std::string& path) {
  return ReadStatus(AT_FDCWD, path.c_str()).map(GetDevice).value_or(0);
}

uint64_t ReadNodeId(const std::string& path) {
  EncodedHandle handle = EncodeHandle({});
  int mount_id = 0;
  const int result =
      name_to_handle_at(AT_FDCWD, path.c_str(), reinterpret_cast<file_handle*>(handle.data()),
                        &mount_id, AT_SYMLINK_FOLLOW);
  return result == 0 && handle[1] == kHandleType ? uint64_t{handle[2]} << 32 | handle[3] : 0;
}

Result<uint64_t> ExecuteHelperCall(const HelperMount& mount, const HelperCall& call) {
  if (call.arguments.type == HelperCall::Type::kReadSize) {
    return QuerySize(mount, call.arguments, UINT64_MAX);
  }
  if (call.arguments.type == HelperCall::Type::kRefreshLinkCount) {
    return RefreshLinkCount(mount, call.arguments);
  }
  if (call.arguments.type == HelperCall::Type::kRefreshPermissions) {
    return RefreshPermissions(mount, call.arguments);
  }
  if (call.arguments.type == HelperCall::Type::kCopyToMappedBuffer) {
    return CopyToMappedBuffer(mount, call.arguments);
  }
  if (call.arguments.type == HelperCall::Type::kResolvePath) {
    return ResolvePath(mount, call);
  }
  RETURN_IF_ERROR(ExecuteCallWithoutResult(mount, call));
  return 0;
}

}  // namespace diskbound
