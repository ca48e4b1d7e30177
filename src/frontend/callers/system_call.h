// The arguments of a caller's system call, some of which FUSE does not pass on.
#pragma once

#include <sys/types.h>

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "frontend/linux/worker_pool.h"

namespace diskbound {

struct PathArgument {
  // Where a relative path starts; may be AT_FDCWD.
  int descriptor = 0;
  // Of the path, in the caller's memory.
  uint64_t address = 0;
};

struct SystemCall {
  enum class State : uint8_t {
    // The node may not trace the thread, or the thread is outside its PID namespace or has ended.
    kUnreadable,
    // The thread uses CPU time, and so waits for no request.
    kRunning,
    // The thread belongs to io_uring, and makes no system calls.
    kUringWorker,
    kSleeping,
  };

  [[nodiscard]] bool IsAnyOf(std::initializer_list<int64_t> numbers) const;
  [[nodiscard]] bool IsRename() const;
  // Also true for a call that is not decoded.
  [[nodiscard]] bool MayBeRename() const;
  // Likewise.
  [[nodiscard]] bool MayBeChown() const;
  // Whether the call uses attributes only for permission checks, unless filesystems are stacked.
  [[nodiscard]] bool ChecksOnlyPermissions() const;
  // Whether the call is a statx(2) that returns the kernel's attributes without a request.
  [[nodiscard]] bool ReadsCachedAttributes() const;
  // Returns the RWF flags of pwritev2(2), and 0 for any other call.
  [[nodiscard]] int GetWriteFlags() const;
  // Returns the file offset at which a call of the read(2) family started.
  [[nodiscard]] std::optional<uint64_t> GetReadOffset() const;
  // Likewise for the write(2) family.
  [[nodiscard]] std::optional<uint64_t> GetWriteOffset() const;
  // Returns the mode of access(2) or faccessat(2), and 0 for any other call.
  [[nodiscard]] int GetAccessMode() const;
  // Returns the flags of open(2), creat(2) or openat(2).
  [[nodiscard]] std::optional<int> GetOpenFlags() const;
  // Returns the paths that the call walks, or nothing if they are unknown.
  [[nodiscard]] std::optional<std::vector<PathArgument>> GetPathArguments() const;

  State state = State::kUnreadable;
  // -1 if the call is unknown.
  int64_t number = -1;
  std::array<uint64_t, 6> arguments{};
  // Set for I/O at the file position, which the kernel advances only when the call returns.
  std::optional<uint64_t> file_position;
  // Whether pointers and sizes in the caller's memory have 32 bits.
  bool has_32_bit_pointers = false;
};

// These three may block, so they run on a worker. The first is the body of ReadSystemCall.
// `text` is empty, or from a read of /proc/TID/syscall during the current request.
SystemCall InspectThread(pid_t thread_id, std::string text = "");
// Returns /proc/TID/stack once the thread sleeps, or the empty string after an error.
std::string ReadKernelStack(pid_t thread_id);
// Returns the path at `address` in the memory of `thread_id`. A null pointer is the empty path.
std::optional<std::string> ReadPathArgument(pid_t thread_id, uint64_t address);

// Returns the call in which `thread_id` sleeps. The sender of an asynchronous request may be in any
// call, or in none. Reads /proc/TID/syscall, which takes ptrace permission and two thread switches,
// so use it only if the request is ambiguous. journal/system-call-arguments.md lists the uses.
Task<SystemCall> ReadSystemCall(WorkerPool& workers, pid_t thread_id);

}  // namespace diskbound
