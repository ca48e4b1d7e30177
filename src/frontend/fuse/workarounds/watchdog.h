// The helper's child process, which acts when the node or the helper cannot.
#pragma once

#include <absl/functional/function_ref.h>

#include "frontend/fuse/workarounds/helper_calls.h"

namespace diskbound {

// The watchdog invalidates the registered pages whenever their expiry time has passed, and when the
// node or the helper ends. A killed helper's thread that is blocked in a notification keeps the
// connection open, so the watchdog then fails requests until that thread has ended.
class Watchdog {
 public:
  // Forks the watchdog. The process must have no other thread.
  static Result<Watchdog> Start(const HelperMount& mount);

  [[nodiscard]] pid_t GetProcessId() const { return process_id_; }
  // `arguments` are those of a call of type kExpirePages.
  void ForwardCall(const HelperCall::Arguments& arguments) const;
  // Makes the watchdog invalidate the pages and exit.
  void RequestExit() const;
  [[nodiscard]] bool HasExited() const;

 private:
  Watchdog(pid_t process_id, int socket_descriptor)
      : process_id_(process_id), socket_descriptor_(socket_descriptor) {}

  pid_t process_id_;
  int socket_descriptor_;
};

// Answers the requests on `fuse_descriptor`, which must be non-blocking, with ENOTCONN.
void FailRequestsWhile(int fuse_descriptor, absl::FunctionRef<bool()> condition);

// Whether the process has been killed, but has a thread that has not ended.
bool HasKilledThreads(pid_t process_id);

}  // namespace diskbound
