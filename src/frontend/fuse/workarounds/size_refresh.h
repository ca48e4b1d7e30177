// Reads a file's current size and gives it to the kernel.
#pragma once

#include <sys/stat.h>

#include "frontend/fuse/request.h"

namespace diskbound {

// Like Filesystem::GetAttributes. On return, the kernel's size covers all writes that any node had
// completed before the call.
inline Task<Result<Attributes>> RefreshSize(MountState& mount, uint64_t node_id) {
  const uint32_t truncation_count = mount.node_ids.GetKernelFile(node_id).truncation_count;
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await mount.filesystem.GetAttributes(mount.node_ids.GetInode(node_id)));
  if (S_ISREG(attributes.mode)) {
    CO_RETURN_IF_ERROR(
        co_await mount.kernel_cache.PushSize(node_id, attributes.size, truncation_count));
  }
  co_return attributes;
}

}  // namespace diskbound
