// Sends the notifications that change a file's pages and size in the kernel.
#pragma once

#include <sys/uio.h>

#include <span>

#include "base/event_loop.h"
#include "base/synchronization.h"
#include "frontend/fuse/workarounds/exit_guard.h"

namespace diskbound {

// A notification waits for pages that are being read or written back, which takes requests that the
// event loop must answer. So another thread sends it, and the session must keep serving until that
// has returned. A notification fails if the exit guard cannot start, or with ENOTCONN after Stop().
class KernelNotifier {
 public:
  explicit KernelNotifier(EventLoop& loop) : loop_(loop), permits_(loop, kMaxNotificationCount) {}

  void Attach(int fuse_descriptor) { fuse_descriptor_ = fuse_descriptor; }
  // No notification may be running or follow.
  void Detach() { exit_guard_.reset(); }
  // Starts the exit guard, unless it is running.
  Status Prepare();
  // Returns when the notifications that were requested earlier have ended.
  Task<> Stop();

  // Writes the dirty pages of `node_id` back and drops all its pages.
  Task<Status> InvalidatePages(uint64_t node_id);
  // Raises the kernel's size of `node_id` to at least `size`, which is read when a thread is free.
  Task<Status> RaiseSize(uint64_t node_id, const uint64_t& size);

 private:
  // More than one, so that a file whose pages wait for a failed node does not delay other files.
  static constexpr size_t kMaxNotificationCount = 32;

  // `parts` is the message. Requires a permit.
  Task<Status> SendNotification(std::span<const iovec> parts);

  EventLoop& loop_;
  Semaphore permits_;
  bool is_stopped_ = false;
  int fuse_descriptor_ = -1;
  std::unique_ptr<ExitGuard> exit_guard_;
};

}  // namespace diskbound
