// The child process that makes the node's blocking calls on its own mount.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <asio/posix/stream_descriptor.hpp>

#include "base/event_loop.h"
#include "base/synchronization.h"
#include "frontend/linux/watchdog.h"

namespace diskbound {

struct HelperConnection {
  // The node's end of the socket to the helper.
  int socket_descriptor = -1;
  CacheRegistry* registry = nullptr;
};

// These calls wait uninterruptibly for FUSE requests. On one of the node's own threads, such a wait
// would keep a killed node, and with it the connection, alive for ever. The helper instead fails
// all requests from the node's end until its own calls have returned, and then exits.
class HelperProcess {
 public:
  // Forks the helper. The process must have no other thread and no open device: Linux 6.1 can
  // deliver the data of a running SG_IO read to the child's copy of the buffer.
  static Result<HelperConnection> Start();

  // Takes ownership of `connection`, the result of Start().
  HelperProcess(EventLoop& loop, HelperConnection connection)
      : loop_(loop),
        socket_(loop.GetContext(), connection.socket_descriptor),
        registry_(*connection.registry) {}

  // `fuse_descriptor` is the session's descriptor of /dev/fuse. `on_exit` is called if the helper
  // ends before Stop().
  Status Attach(int fuse_descriptor, const std::string& mount_point, std::function<void()> on_exit);
  // Moves the helper out of the node's process group, so that it outlives a signal to the group.
  // Until the mount command returns, autofs blocks the path walks of every process outside its own
  // group.
  Task<> StartSession();
  // Makes all running and later calls fail with ENOTCONN.
  void Stop();
  // If the helper has been killed, does the watchdog's work, since that may have been killed too.
  // No received request may be unanswered.
  void CleanUpKilledHelper(int fuse_descriptor);
  // If the helper has been killed, waits until CleanUpKilledHelper has invalidated the pages.
  Task<> WaitForCleanup();
  // After an abort of the connection, waits until the watchdog has invalidated the pages.
  Task<> WaitForOrphanedPages();
  // Lets the helper exit, and waits until the watchdog has invalidated the registered pages.
  void Detach();

  // Runs `call` on a new thread of the helper. `thread_id` names that thread while it runs, and is
  // 0 afterwards. Fails with the errno value of the call.
  Task<Result<uint64_t>> Run(HelperCall call, pid_t& thread_id);
  [[nodiscard]] CacheRegistry& GetRegistry() const { return registry_; }
  [[nodiscard]] pid_t GetProcessId() const { return process_id_; }
  [[nodiscard]] bool IsStopped() const { return is_stopped_; }
  // Opens `path`, which is relative to the mount's root, with O_PATH and closes it.
  Task<Status> OpenPath(std::string path, pid_t& thread_id);
  // Brings the `thread_id` of every call up to date.
  void ReceiveReplies();

 private:
  struct RunningCall {
    pid_t& thread_id;
    Event has_ended;
    Result<uint64_t> result = MakeError(ENOTCONN);
  };

  bool TrySendCall(uint64_t call_number, HelperCall call);
  Task<> SendCall(uint64_t call_number, HelperCall call);
  void WaitForReplies();
  void HandleExit();

  EventLoop& loop_;
  asio::posix::stream_descriptor socket_;
  CacheRegistry& registry_;
  std::function<void()> on_exit_;
  absl::flat_hash_map<uint64_t, RunningCall*> running_calls_;
  uint64_t last_call_number_ = 0;
  // Borrowed from Attach() until Detach().
  int fuse_descriptor_ = -1;
  pid_t process_id_ = 0;
  pid_t watchdog_id_ = 0;
  Instant next_exit_check_time_{};
  bool has_exited_ = false;
  Event cleanup_ended_{loop_};
  bool is_stopped_ = false;
};

}  // namespace diskbound
