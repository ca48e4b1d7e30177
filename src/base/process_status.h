// What /proc reports about a process or a thread.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace diskbound {

struct ProcessStatus {
  // As in proc(5), for example 'T' if stopped by a signal and 'Z' for a zombie.
  char state = 0;
  int parent_id = 0;
  uint32_t thread_count = 0;
  // For a process, this includes its threads that have ended.
  uint64_t minor_fault_count = 0;
  // Clock ticks in user mode.
  uint64_t user_time = 0;
  // Clock ticks since boot. With the process id, it identifies a process within one boot.
  uint64_t start_time = 0;
  // Also true for a zombie.
  bool has_started_exit = false;
  bool is_kernel_thread = false;
};

// `directory` is /proc/PID or /proc/PID/task/TID. Returns nothing if the process does not exist or
// /proc hides it.
std::optional<ProcessStatus> ReadProcessStatus(const std::filesystem::path& directory);

// Whether a pending signal will end the thread as soon as its system call returns. `directory` is
// /proc/TID. Returns false if the thread does not exist or /proc hides it.
bool HasPendingFatalSignal(const std::filesystem::path& directory);

}  // namespace diskbound
