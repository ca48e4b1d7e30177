// Lets a killed node exit although one of its threads waits in the kernel for a FUSE request.
#pragma once

#include <memory>

#include "base/result.h"

namespace diskbound {

// Such a wait is uninterruptible, and the thread's descriptor keeps the connection alive, so nobody
// would ever answer. The thread therefore uses a clone of the descriptor. When the other threads
// have ended, the kernel fails the requests that they had read, and a child process fails all
// further ones through the clone until the node has exited.
class ExitGuard {
 public:
  // `fuse_descriptor` is the session's descriptor of /dev/fuse.
  static Result<std::unique_ptr<ExitGuard>> Start(int fuse_descriptor);
  ExitGuard(const ExitGuard&) = delete;
  ExitGuard& operator=(const ExitGuard&) = delete;
  // From then on, the child process fails the requests.
  ~ExitGuard();

  // Gives the calling thread a descriptor table that holds only the clone, and returns that.
  [[nodiscard]] int IsolateThread() const;

 private:
  ExitGuard() = default;

  int clone_descriptor_ = -1;
  // The write end of a pipe. The child process waits for it to be closed.
  int pipe_descriptor_ = -1;
};

}  // namespace diskbound
