// The state of one open regular file.
#pragma once

#include "filesystem/filesystem.h"
#include "runtime/synchronization.h"

namespace diskbound {

// Owns a FileHandle. Requests share ownership, because one that has timed out may still be running
// when the kernel releases the file.
class OpenHandle {
 public:
  OpenHandle(Runtime& runtime, Filesystem& filesystem, FileHandle handle, int open_flags)
      : filesystem_(filesystem),
        handle_(handle),
        open_flags_(open_flags),
        append_mutex_(runtime, 1) {}
  OpenHandle(const OpenHandle&) = delete;
  OpenHandle& operator=(const OpenHandle&) = delete;
  ~OpenHandle() { filesystem_.Release(handle_); }

  [[nodiscard]] int GetOpenFlags() const { return open_flags_; }
  // The kernel sends all parts of an asynchronous write at once. Appends hold this mutex, so that
  // the parts reach the file in the order of their arrival.
  Semaphore& GetAppendMutex() { return append_mutex_; }

 private:
  Filesystem& filesystem_;
  FileHandle handle_;
  int open_flags_;
  Semaphore append_mutex_;
};

}  // namespace diskbound
