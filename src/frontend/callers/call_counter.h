// Counts a thread's entries into and returns from system calls.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

namespace diskbound {

// Stays bound to one thread, also if the thread's id is reused.
class CallCounter {
 public:
  struct Reading {
    uint64_t event_count = 0;
    // The time for which the thread has run with this counter attached.
    uint64_t run_nanoseconds = 0;
  };

  virtual ~CallCounter() = default;

  // Returns nothing if the counter could not be opened.
  [[nodiscard]] virtual std::optional<Reading> ReadCount() const = 0;
  // Returns /proc/TID/syscall, or the empty string once the thread's id is free. May block.
  [[nodiscard]] virtual std::string ReadCallLine() const = 0;
  [[nodiscard]] virtual bool IsSleeping() = 0;
  // Returns /proc/TID/stack, or the empty string after an error. Requires that the thread sleeps,
  // since the saved stack is otherwise that of its previous sleep, and that it is not in execve(2),
  // which holds a lock for which this would wait.
  [[nodiscard]] virtual std::string ReadKernelStack() = 0;
};

class CallCounterSource {
 public:
  virtual ~CallCounterSource() = default;

  // How many counters may be kept between calls; 0 if the host has none.
  [[nodiscard]] virtual size_t GetMaxCounterCount() const = 0;
  // Thread-safe. Returns null while too many counters exist.
  [[nodiscard]] virtual std::shared_ptr<CallCounter> OpenCounter(pid_t thread_id) const = 0;
};

}  // namespace diskbound
