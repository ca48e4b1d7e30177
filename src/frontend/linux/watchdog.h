// The helper's child process, which acts when the node or the helper cannot.
#pragma once

#include <absl/functional/function_ref.h>

#include "frontend/kernel/cache_registry.h"
#include "frontend/linux/helper_calls.h"

namespace diskbound {

// The watchdog invalidates the registered pages whenever their expiry time has passed, and when the
// node, the helper or the connection ends. A killed helper's thread that is blocked in a
// notification keeps the connection open, so the watchdog then fails requests until that thread has
// ended.
class Watchdog {
 public:
  // Forks the watchdog. The process must have no other thread.
  static Result<Watchdog> Start(const HelperMount& mount, CacheRegistry& registry);

  [[nodiscard]] pid_t GetProcessId() const { return process_id_; }
  // Returns true once `descriptor` is readable, or false after replacing a watchdog that has ended.
  // `descriptor` is a socket, whose stream also ends when the process `peer_id` has been killed.
  bool WaitForInput(int descriptor, pid_t peer_id);
  // Makes the watchdog invalidate the pages and exit.
  void RequestExit() const;
  // Follows RequestExit. Returns whether the watchdog has exited, and replaces one that was killed.
  bool PollExit();

 private:
  Watchdog(HelperMount mount, CacheRegistry& registry)
      : mount_(std::move(mount)), registry_(&registry) {}

  Status ForkProcess();
  // The previous process must have been reaped.
  void ReplaceProcess();

  HelperMount mount_;
  CacheRegistry* registry_;
  pid_t process_id_ = 0;
  int socket_descriptor_ = -1;
};

// Runs a CacheExpiration. Fails requests until that has ended and `condition` is false.
void InvalidatePagesAndFailRequests(const HelperMount& mount, CacheRegistry& registry,
                                    absl::FunctionRef<bool()> condition);

// Answers the requests on `fuse_descriptor`, which must be non-blocking, with ENOTCONN.
void FailRequestsWhile(int fuse_descriptor, absl::FunctionRef<bool()> condition);

// Whether the process has been killed, but has a thread that has not ended.
bool HasKilledThreads(pid_t process_id);

// Returns the requests that any descriptor of the connection has read to its queue. Does nothing
// before Linux 6.9.
void RequeueRequests(int fuse_descriptor);
// Whether the process has started to exit, and one of its threads has not ended.
bool IsExiting(pid_t process_id);

}  // namespace diskbound
