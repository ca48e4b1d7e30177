// Recognizes the truncation that the kernel sends by itself after a failed write.
#pragma once

#include <sys/types.h>

#include <variant>

#include "base/bounded_cache.h"
#include "base/limits.h"

namespace diskbound {

// When an asynchronous write beyond the kernel's cached file size fails, fuse_direct_IO() truncates
// the file to that size, which lacks what other nodes have written since. Its SETATTR equals that
// of ftruncate(2), but only the system call first sends a GETXATTR for "security.capability".
// journal/fuse-assumptions.md has the alternatives.
class FailedWrites {
 public:
  void RecordFailure(pid_t thread_id) { thread_ids_.Insert(thread_id, {}); }
  void RecordAttributeQuery(pid_t thread_id) { thread_ids_.Erase(thread_id); }
  // Whether a truncation that `thread_id` sends through a file handle now is the kernel's own.
  bool IsKernelTruncation(pid_t thread_id) { return thread_ids_.Find(thread_id) != nullptr; }

 private:
  BoundedCache<pid_t, std::monostate> thread_ids_{kThreadHistorySize};
};

}  // namespace diskbound
