// What a node and its front end exchange so that path walks need no commands and few requests.
// docs/internals/directory-keys.md describes the protocol.
#pragma once

#include <sys/types.h>

#include <set>

#include "base/runtime.h"
#include "node/api/types.h"

namespace diskbound {

// The walk by which a thread has reached the directories of one request. It may have used cached
// entries, so a call under CallContext::path_walk fails with ESTALE if those were out of date.
struct PathWalk {
  enum class State : uint8_t {
    kUnchecked,
    // The reply needs a commit, or a read of the journal.
    kUnconfirmed,
    kValid,
    kStale,
  };

  // 0 if the thread is unknown.
  pid_t thread_id = 0;
  InodeId directory;
  // The target directory of a rename.
  InodeId other_directory;
  // The kernel may answer a lookup's ESTALE with another lookup instead of another walk.
  bool is_lookup = false;
  // The thread's next request is known to be a lookup in the directory that this one finds.
  bool is_continued = false;
  // Set by Filesystem::FindCachedEntry if it would have had an answer with `is_continued`.
  bool needs_continuation = false;
  State state = State::kUnchecked;
};

struct CachedEntry {
  Attributes attributes;
  // For how long the kernel may use the entry without a request.
  Duration timeout{};
};

// What a node asks of a front end whose kernel caches entries.
class PathHooks {
 public:
  virtual ~PathHooks() = default;

  // Reads a clock that stops whenever the kernel's timeouts do.
  [[nodiscard]] virtual Instant GetTime() const = 0;
  // The resolution of that clock and of the timeouts.
  [[nodiscard]] virtual Duration GetTickDuration() const = 0;
  // The thread that receives an entry starts its timeout. Returns whether `thread_id` is known to
  // have processed its last reply. `user_time` is kept between the calls for one reply.
  virtual Task<bool> HasProcessedReply(pid_t thread_id, std::optional<uint64_t>& user_time) = 0;
  // Returns false if the current system call of `thread_id` cannot have passed an entry with one of
  // `names` before `time`, which is from Runtime::Now.
  virtual Task<bool> MayHaveWalked(pid_t thread_id, std::set<std::string> names, Instant time) = 0;
};

}  // namespace diskbound
