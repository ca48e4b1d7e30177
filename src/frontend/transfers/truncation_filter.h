// Recognizes the truncation that the kernel sends by itself after a failed write.
#pragma once

#include <sys/types.h>

#include <string_view>
#include <utility>

#include "base/bounded_cache.h"
#include "base/limits.h"

namespace diskbound {

// When an asynchronous write beyond the kernel's cached file size fails, even before any WRITE,
// fuse_direct_IO() truncates the file to that size, which lacks what other nodes have written
// since. Its SETATTR equals that of ftruncate(2), but only the system call first removes the file's
// capabilities. So the node answers a query for their size as if they existed. The kernel then
// sends REMOVEXATTR and SETATTR under one hold of the inode lock. getxattr(2) instead continues
// with a query for the value, which fails. journal/bug-707-truncation-after-failed-write.md has
// the alternatives.
class TruncationFilter {
 public:
  static constexpr std::string_view kAttributeName = "security.capability";
  static constexpr uint32_t kReportedSize = 1;

  void RecordSizeQuery(pid_t thread_id, uint64_t node_id) {
    if (has_removal_.Find({thread_id, node_id}) == nullptr) {
      has_removal_.Insert({thread_id, node_id}, false);
    }
  }
  // Only getxattr(2) sends this query.
  void RecordValueQuery(pid_t thread_id, uint64_t node_id) {
    has_removal_.Erase({thread_id, node_id});
  }
  void RecordRemoval(pid_t thread_id, uint64_t node_id) {
    if (bool* const has_removal = has_removal_.Find({thread_id, node_id})) {
      *has_removal = true;
    }
  }
  // Returns whether a removal precedes the request that `thread_id` has sent now.
  bool ConsumeRemoval(pid_t thread_id, uint64_t node_id) {
    const bool* const has_removal = has_removal_.Find({thread_id, node_id});
    if (has_removal == nullptr || !*has_removal) {
      return false;
    }
    has_removal_.Erase({thread_id, node_id});
    return true;
  }

 private:
  // By the thread id and the node id of each query.
  BoundedCache<std::pair<pid_t, uint64_t>, bool> has_removal_{kThreadHistorySize};
};

}  // namespace diskbound
