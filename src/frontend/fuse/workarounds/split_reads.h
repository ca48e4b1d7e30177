// Makes a read that the kernel splits into several requests return one version of the file.
#pragma once

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "frontend/fuse/worker_pool.h"
#include "node/api/filesystem.h"

namespace diskbound {

// No request says that it is a part. That matters only if the file has changed between two
// reads of one thread, and only then is the thread's system call inspected.
class SplitReads {
 public:
  SplitReads(Filesystem& filesystem, WorkerPool& workers)
      : filesystem_(filesystem), workers_(workers) {}

  // Like Filesystem::ReadShared. A later part fails if the blocks of the first part's version have
  // been reused, and the kernel then returns the earlier parts as a short read.
  Task<Result<ReadResult>> ReadPart(pid_t thread_id, FileHandle handle, uint64_t offset,
                                    size_t size, uint64_t inode_number);

 private:
  struct Part {
    FileHandle handle = 0;
    uint64_t end_offset = 0;
    FileVersion version;
    // Whether the file had changed since the thread's read before this one.
    bool is_changing = false;
  };

  // Whether the thread's system call has started before `offset`.
  Task<bool> IsContinuation(pid_t thread_id, uint64_t offset, uint64_t inode_number);

  Filesystem& filesystem_;
  WorkerPool& workers_;
  BoundedCache<pid_t, Part> previous_parts_{kThreadHistorySize};
};

}  // namespace diskbound
