// Applies RWF_APPEND and RWF_NOAPPEND, which a WRITE request does not contain.
#pragma once

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "frontend/fuse/worker_pool.h"
#include "node/api/types.h"

namespace diskbound {

// The offset of an append is the kernel's cached size. So the flags matter only if the offset is
// not the file's size, and without O_APPEND only if the kernel may have had that size since the
// handle's previous write. Only then is the thread's system call inspected.
class WritePositions {
 public:
  struct WriteRequest {
    pid_t thread_id = 0;
    FileHandle handle = 0;
    uint64_t inode_number = 0;
    bool has_append_mode = false;
    uint64_t offset = 0;
    size_t size = 0;
    // Bounds of the kernel's size when the request arrived.
    uint64_t min_kernel_size = 0;
    uint64_t max_kernel_size = UINT64_MAX;
  };

  explicit WritePositions(WorkerPool& workers) : workers_(workers) {}

  // Returns WriteOptions::resolve_position for a WRITE that is no writeback.
  PositionResolver MakeResolver(const WriteRequest& request);

 private:
  struct SizeRange {
    uint64_t min_size = 0;
    uint64_t max_size = UINT64_MAX;
  };

  Task<uint64_t> ResolvePosition(WriteRequest request, uint64_t file_size);

  WorkerPool& workers_;
  // The offsets that an append could have had right after each handle's previous write.
  BoundedCache<FileHandle, SizeRange> previous_ranges_{kThreadHistorySize};
};

}  // namespace diskbound
