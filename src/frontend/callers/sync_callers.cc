#include "frontend/callers/sync_callers.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "base/process_status.h"
#include "frontend/callers/capabilities.h"
#include "frontend/callers/system_call.h"
#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

bool IsInInitialPidNamespace() {
  // The kernel's PROC_PID_INIT_INO.
  constexpr ino_t kInitialNamespaceInode = 0xEFFFFFFC;
  struct stat attributes{};
  return stat("/proc/self/ns/pid", &attributes) == 0 && attributes.st_ino == kInitialNamespaceInode;
}

bool IsThreadKilled(pid_t thread_id) {
  return HasPendingFatalSignal(fmt::format("/proc/{}", thread_id));
}

// The descriptor of an overlay does not show which mount has its upper directory.
bool MayBeSyncingOverlay(pid_t thread_id) {
  const std::string stack = ReadKernelStack(thread_id);
  return stack.empty() || IsOverlayStack(stack);
}

}  // namespace

SyncCallers FindSyncCallers(const std::string& device) {
  SyncCallers callers = {.is_complete = IsInInitialPidNamespace()};
  for (const pid_t process_id : ListProcesses()) {
    for (const pid_t thread_id : ListThreads(process_id)) {
      // The inspection of a running thread waits until it sleeps.
      const SystemCall call = thread_id == gettid() ? SystemCall{SystemCall::State::kRunning}
                                                    : InspectThread(thread_id);
      if (call.state == SystemCall::State::kUnreadable && HasDescriptorTable(thread_id)) {
        callers.is_complete = false;
      }
      callers.has_global_sync |= call.number == SYS_sync;
      if (call.number != SYS_syncfs) {
        continue;
      }
      if (std::ranges::count(ListDescriptorNumbers(thread_id, device),
                             static_cast<int>(call.arguments[0])) > 0) {
        (IsThreadKilled(thread_id) ? callers.killed_ids : callers.live_ids).push_back(thread_id);
      } else if (MayBeSyncingOverlay(thread_id)) {
        callers.is_complete = false;
      }
    }
  }
  return callers;
}

bool AreAllSyncCallersKilled(const std::string& device) {
  if (std::ranges::none_of(ListProcesses(), IsThreadKilled)) {
    return false;
  }
  const SyncCallers callers = FindSyncCallers(device);
  return callers.is_complete && !callers.has_global_sync && callers.live_ids.empty() &&
         !callers.killed_ids.empty();
}

}  // namespace diskbound
