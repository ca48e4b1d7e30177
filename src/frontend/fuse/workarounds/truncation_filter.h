// Recognizes the truncation that the kernel sends by itself after a failed write.
#pragma once

#include <sys/types.h>

#include "base/bounded_cache.h"
#include "base/limits.h"

namespace diskbound {

// When an asynchronous write beyond the kernel's cached file size fails, even before any WRITE,
// fuse_direct_IO() truncates the file to that size, which lacks what other nodes have written
// since. Its SETATTR equals that of ftruncate(2), but only the system call first sends a capability
// query: a GETXATTR for the size of "security.capability". journal/kernel-sizes.md has the
// alternatives.
class TruncationFilter {
 public:
  void RecordCapabilityQuery(pid_t thread_id, uint64_t node_id) {
    const Key key = GetKey(thread_id, node_id);
    const int* const query_count = query_counts_.Find(key);
    query_counts_.Insert(key, (query_count != nullptr ? *query_count : 0) + 1);
  }
  // Returns whether a query precedes the request that `thread_id` has sent now.
  bool ConsumeQuery(pid_t thread_id, uint64_t node_id) {
    int* const query_count = query_counts_.Find(GetKey(thread_id, node_id));
    if (query_count == nullptr || *query_count <= 0) {
      return false;
    }
    *query_count = thread_id != 0 ? 0 : *query_count - 1;
    return true;
  }
  void DiscardQueries(pid_t thread_id, uint64_t node_id) {
    query_counts_.Erase(GetKey(thread_id, node_id));
  }

 private:
  using Key = std::pair<pid_t, uint64_t>;

  // All callers outside the node's PID namespace have thread id 0, and are counted per file.
  static Key GetKey(pid_t thread_id, uint64_t node_id) {
    return {thread_id, thread_id == 0 ? node_id : 0};
  }

  BoundedCache<Key, int> query_counts_{kThreadHistorySize};
};

}  // namespace diskbound
