// The connection between the kernel and a Filesystem.
#pragma once

#include <asio/posix/stream_descriptor.hpp>

#include "base/event_loop.h"
#include "frontend/fuse/mount_options.h"
#include "frontend/fuse/request.h"

namespace diskbound {

// Reads /dev/fuse on the event loop and runs one coroutine per request.
class FuseSession {
 public:
  // `filesystem` has joined the cluster. Call loop.DestroyTasks() before the destructor.
  FuseSession(EventLoop& loop, Filesystem& filesystem);
  FuseSession(const FuseSession&) = delete;
  FuseSession& operator=(const FuseSession&) = delete;
  ~FuseSession();

  // Mounts at `options.mount_point`, an absolute path, and starts to serve requests.
  Status Attach(const MountOptions& options);
  // Stops accepting requests, once no notification depends on them. The kernel's unmount
  // has the same effect.
  Task<> Stop();
  // Returns once the session has stopped, has answered every accepted request and is unmounted.
  Task<> ServeUntilStopped();

 private:
  void ReceiveRequest();
  void Detach();

  MountState mount_;
  std::string mount_point_;
  fuse_session* session_ = nullptr;
  // Borrows the descriptor of `session_`.
  asio::posix::stream_descriptor descriptor_;
  Event stopped_;
};

}  // namespace diskbound
