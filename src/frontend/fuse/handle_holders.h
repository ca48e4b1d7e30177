// Finds out whether a process or one of its ancestors has a descriptor of given file handles.
#pragma once

#include <absl/container/btree_map.h>

#include <asio/thread_pool.hpp>

#include "base/event_loop.h"
#include "node/api/types.h"

namespace diskbound {

// /proc shows the file of a descriptor, but not its handle. So a descriptor of a lost lock's file
// counts as that lock's, unless its process or an ancestor that shares it has opened or locked
// another handle of the file. journal/lost-locks.md has the alternatives.
class HandleHolders {
 public:
  // The threads that are known to have had a descriptor of one handle. A thread outside this PID
  // namespace has the id 0.
  struct Users {
    bool operator==(const Users&) const = default;

    pid_t opener = 0;
    // The last thread that requested a lock, or `opener`.
    pid_t locker = 0;
    // One of the two has closed a descriptor since the handle failed.
    bool is_closed_after_failure = false;
  };

  explicit HandleHolders(EventLoop& loop) : loop_(loop) {}

  // `device` is the mount's, as FindMountDevice returns it.
  void Attach(std::string device) { device_ = std::move(device); }
  [[nodiscard]] const std::string& GetDevice() const { return device_; }

  void RecordOpen(InodeId file, FileHandle handle, pid_t thread_id);
  void RecordLockRequest(InodeId file, FileHandle handle, pid_t thread_id);
  void RecordCloseAfterFailure(InodeId file, FileHandle handle, pid_t thread_id);
  void RecordRelease(InodeId file, FileHandle handle);
  [[nodiscard]] pid_t GetOpener(InodeId file, FileHandle handle) const;

  // Implements Credentials::has_lost_lock. Reads /proc on another thread, because that can block.
  Task<bool> HasLostLock(pid_t thread_id, LostLocks lost_locks);

 private:
  EventLoop& loop_;
  std::string device_;
  // By inode number and handle.
  absl::btree_map<std::pair<BlockNumber, FileHandle>, Users> users_;
  // Started on first use. Most nodes never need it.
  std::unique_ptr<asio::thread_pool> inspector_;
};

}  // namespace diskbound
