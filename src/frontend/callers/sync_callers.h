// Finds the threads that may wait for a write of the SyncTrigger, which names no caller.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace diskbound {

struct SyncCallers {
  // The threads in syncfs(2) on the mount, without and with a pending fatal signal.
  std::vector<pid_t> live_ids;
  std::vector<pid_t> killed_ids;
  // A thread is in sync(2), which discards errors.
  bool has_global_sync = false;
  // The node has inspected every thread of the host, and none may be in syncfs(2) on an overlay.
  bool is_complete = false;
};

// `device` is the mount's, as FindMountDevice returns it. Blocks while a thread is in execve(2),
// and for 10 ms of CPU time of each running thread.
SyncCallers FindSyncCallers(const std::string& device);
// Whether the mount has sync callers, and each has a pending fatal signal. Blocks only if some
// process has such a signal.
bool AreAllSyncCallersKilled(const std::string& device);

}  // namespace diskbound
