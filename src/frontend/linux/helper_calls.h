// The system calls that the helper process makes on the node's mount.
#pragma once

#include <sys/types.h>

#include <string>

#include "base/result.h"
#include "base/runtime.h"

namespace diskbound {

struct HelperCall {
  // The first eight implement the methods of Kernel with the same names.
  enum class Type : uint64_t {
    kInvalidatePages,
    kWriteDirtyPages,
    kRaiseSize,
    kLowerSize,
    kPassInodeLock,
    kHoldInodeLock,
    kReadSize,
    kRefreshLinkCount,
    // Implements LinuxKernel::RefreshPermissions.
    kRefreshPermissions,
    // Opens `path` with O_PATH.
    kOpenPath,
    // Returns the inode number of OpenCallerPath for `path`, or 0 if that is outside the mount.
    kResolvePath,
    // Opens `path` and writes a byte, or calls fsync on a read-only mount. Then truncates the file.
    kUseFile,
    // Evicts the unused inodes among the node ids up to `node_id`.
    kPruneInodes,
    // Calls FillMappedBuffer if the caller is reading the file `inode_number`.
    kCopyToMappedBuffer,
    // Calls DirtyMappedBuffer for the `size` bytes at the address `offset`.
    kDirtyPages,
  };
  struct Arguments {
    Type type = Type::kOpenPath;
    uint64_t node_id = 0;
    // As in the replies that describe `node_id`.
    uint64_t generation = 0;
    uint64_t inode_number = 0;
    uint64_t offset = 0;
    uint64_t size = 0;
    // In the node's memory.
    uint64_t data_address = 0;
    int64_t caller_thread_id = 0;
  };

  Arguments arguments;
  // Relative to the mount's root.
  std::string path;
};

struct HelperMount {
  // A clone of the session's descriptor of /dev/fuse.
  int fuse_descriptor = -1;
  std::string mount_point;
  dev_t device = 0;
};

// Returns the device of the file at `path` without a FUSE request for that file, or 0.
dev_t ReadCachedDevice(const std::string& path);
// Likewise returns its FUSE node id, or 0.
uint64_t ReadNodeId(const std::string& path);

// Blocks until `call` has ended. Returns the size for kReadSize, the count for kRefreshLinkCount, a
// bool for kRefreshPermissions, a MappingUse for kCopyToMappedBuffer, an inode number for
// kResolvePath, and otherwise 0. A thread can make only one call, which may close
// `mount.fuse_descriptor` for that thread.
Result<uint64_t> ExecuteHelperCall(const HelperMount& mount, const HelperCall& call);

}  // namespace diskbound
