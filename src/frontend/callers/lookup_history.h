// The last two names that each calling thread has looked up.
#pragma once

#include <sys/types.h>

#include <string>

#include "base/bounded_cache.h"
#include "base/limits.h"

namespace diskbound {

// rename(2) looks up its source and then its target, each once or twice, and returns 0 without a
// request if both have one node id. Another node can cause that by moving the source in between.
// So consecutive lookups of two names return the same node id only if both names still exist.
// journal/rename-lookups.md has the alternatives.
class LookupHistory {
 public:
  struct Lookup {
    [[nodiscard]] bool HasName(uint64_t other_parent_node_id, const std::string& other_name) const {
      return parent_node_id == other_parent_node_id && name == other_name;
    }

    uint64_t parent_node_id = 0;
    std::string name;
    uint64_t node_id = 0;
  };

  // Returns the thread's previous lookup of another name. Its node id is 0 if there is none.
  Lookup StartLookup(pid_t thread_id, uint64_t parent_node_id, const std::string& name);
  // Records the reply to the thread's latest lookup.
  void FinishLookup(pid_t thread_id, uint64_t node_id);
  // Records a request that rename(2) does not send between its lookups.
  void EndSequence(pid_t thread_id);
  // Whether the thread's current request, which is no lookup, directly follows one.
  bool FollowsLookup(pid_t thread_id);
  // Returns the node id that the thread got for one of its last two names, or 0.
  uint64_t FindNodeId(pid_t thread_id, uint64_t parent_node_id, const std::string& name);

 private:
  struct Sequence {
    Lookup previous;
    Lookup latest;
    // The EndSequence calls since `latest`.
    uint64_t other_request_count = 0;
  };

  BoundedCache<pid_t, Sequence> sequences_{kThreadHistorySize};
};

}  // namespace diskbound
