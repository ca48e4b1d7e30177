// The connection between the kernel and a Filesystem.
#pragma once

#include <linux/fuse.h>

#include <asio/posix/stream_descriptor.hpp>

#include "base/event_loop.h"
#include "frontend/fuse/request.h"
#include "frontend/kernel/sync_trigger.h"
#include "frontend/linux/block_mount.h"

namespace diskbound {

// Reads /dev/fuse on the event loop and runs one coroutine per request.
class FuseSession {
 public:
  // `filesystem` has joined the cluster. Call loop.DestroyTasks() before the destructor.
  // `helper_connection` is from HelperProcess::Start.
  FuseSession(EventLoop& loop, Filesystem& filesystem, HelperConnection helper_connection);
  FuseSession(const FuseSession&) = delete;
  FuseSession& operator=(const FuseSession&) = delete;
  ~FuseSession();

  // Mounts at `options.mount_point`, an absolute path, and starts to serve requests.
  Status Attach(const MountOptions& options, const CallCounterSource& call_counters);
  // Answers every request for a change with EROFS, even after a remount for writing.
  void RefuseChanges() { refuses_changes_ = true; }
  // Abandons the running requests, and answers every later one with EIO until the unmount.
  void FailRequests();
  // Fails if the kernel lacks a behaviour on which the mount relies. Requires Attach().
  Task<Status> TestKernel();
  // Stops accepting requests. The kernel's unmount has the same effect.
  void Stop();
  // Likewise, after the stores to mappings have been written back. With io_timeout, that takes at
  // most a lease period.
  void StopAfterWriteback();
  // Returns once the session has stopped, has answered every accepted request and is unmounted.
  // An umount(2) of a fuseblk mount returns only when the session is destroyed.
  // Fails if the session has stopped because the helper process ended.
  Task<Status> ServeUntilStopped();

 private:
  // Returns the descriptor of /dev/fuse.
  Result<int> Mount(const MountOptions& options);
  void WaitForRequests();
  void ReceiveRequests();
  Task<Status> ServeSyncTrigger();
  // The request is the first `size` bytes of the receive buffer.
  void DispatchRequest(size_t size);
  // Returns the errno value with which `header` is answered without a handler, or 0.
  [[nodiscard]] int GetRefusalCode(const fuse_in_header& header) const;
  void Detach();
  void DetachBlockMount(int descriptor);

  MountState mount_;
  std::string mount_point_;
  fuse_session* session_ = nullptr;
  // Borrows the descriptor of `session_`.
  asio::posix::stream_descriptor descriptor_;
  Event stopped_;
  SyncTrigger sync_trigger_;
  std::optional<BlockMount> block_mount_;
  // The DESTROY request for whose reply umount(2) waits.
  std::optional<uint64_t> destroy_request_id_;
  Status stop_status_;
  bool refuses_changes_ = false;
  bool fails_requests_ = false;
};

}  // namespace diskbound
