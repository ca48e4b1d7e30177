// Keeps the holder of a range lock from mistaking a timeout for a missing file.
#pragma once

#include <sys/types.h>

#include "base/bounded_cache.h"
#include "base/limits.h"

namespace diskbound {

// SQLite looks for the journal of a crashed writer under its lock, takes any error of stat(2) for
// the journal's absence, and then uses the half-written database. So the timeout of a LOOKUP or
// GETATTR also fails the thread's next read under that lock.
class QueryTimeouts {
 public:
  void RecordTimeout(pid_t thread_id) { threads_.Insert(thread_id, true); }
  // Later reads of the thread belong to another lock.
  void RecordLockRequest(pid_t thread_id) { threads_.Erase(thread_id); }
  // For a read through a handle with a range lock. Returns whether it must fail.
  bool TakeTimeout(pid_t thread_id) {
    const bool has_timeout = threads_.Find(thread_id) != nullptr;
    threads_.Erase(thread_id);
    return has_timeout;
  }

 private:
  BoundedCache<pid_t, bool> threads_{kThreadHistorySize};
};

}  // namespace diskbound
