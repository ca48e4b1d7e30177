// Makes sync(2) and syncfs(2) wait for the node on kernels that send no SYNCFS.
#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <functional>

#include "frontend/linux/worker_pool.h"

namespace diskbound {

// Both calls end by writing the dirty pages of the mount's loop device, which is backed by a
// SyncTriggerFile. At any time its page is dirty, or is in a write whose sync has not started yet.
class SyncTrigger {
 public:
  SyncTrigger(EventLoop& loop, std::function<Task<Status>()> sync_mount)
      : loop_(loop), sync_mount_(std::move(sync_mount)) {}

  // Takes the ownership of `socket_descriptor`, and borrows `loop_descriptor`.
  Status Start(int socket_descriptor, int loop_descriptor);
  // Later writes of the page succeed without a sync, so nothing may be left to commit.
  Task<> Stop();

 private:
  void WaitForWrite();
  Task<> ServeWrite();

  EventLoop& loop_;
  const std::function<Task<Status>()> sync_mount_;
  asio::posix::stream_descriptor socket_{loop_.GetContext()};
  std::array<uint8_t, 1> message_{};
  // The kernel can throttle a thread that dirties a page.
  WorkerPool workers_{loop_};
  Semaphore mutex_{loop_, 1};
  int loop_descriptor_ = -1;
};

}  // namespace diskbound
