// A mount of the type fuseblk, the only one to which the kernel reports sync(2), syncfs(2) and
// umount(2). journal/sync-and-umount.md has the alternatives.
#pragma once

#include "frontend/fuse/mount_options.h"

namespace diskbound {

struct BlockMount {
  int fuse_descriptor = -1;
  // While this is open, no other mount gets the same device number.
  int loop_descriptor = -1;
  // SyncTriggerFile::socket_descriptor, or -1 if the kernel sends SYNCFS.
  int trigger_descriptor = -1;
};

// Fails if CreateBlockMount would lack root, the fuseblk type or a loop device.
Status CheckBlockMountSupport();

// Mounts at `options.mount_point`. The caller closes the descriptors. It requires root and a free
// loop device, which stores nothing and is released after the unmount.
Result<BlockMount> CreateBlockMount(const MountOptions& options);

}  // namespace diskbound
