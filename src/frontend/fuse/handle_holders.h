// Records the threads that use each file handle, to find out which requests rely on a lost lock.
#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "frontend/fuse/lost_lock_inspection.h"
#include "frontend/fuse/worker_pool.h"
#include "node/api/types.h"

namespace diskbound {

class HandleHolders {
 public:
  explicit HandleHolders(EventLoop& loop) : inspector_(loop) {}

  // `device` is the mount's, as FindMountDevice returns it.
  void Attach(std::optional<std::string> device) { device_ = std::move(device); }
  [[nodiscard]] const std::optional<std::string>& GetDevice() const { return device_; }

  void RecordOpen(InodeId file, FileHandle handle, pid_t thread_id, int flags);
  void RecordLockRequest(InodeId file, FileHandle handle, pid_t thread_id);
  void RecordCloseAfterFailure(InodeId file, FileHandle handle, pid_t thread_id);
  void RecordRelease(InodeId file, FileHandle handle);
  [[nodiscard]] bool HasRequestedLock(InodeId file, FileHandle handle) const;
  // The files that may have a shared writable mapping.
  [[nodiscard]] std::set<InodeId> ListMappableFiles() const;

  // Implements Credentials::has_lost_lock. Reads /proc on another thread, because that can block.
  Task<bool> HasLostLock(pid_t thread_id, LostLocks lost_locks);

  // The same for a page writeback of `file`, which names no thread: whether any process that may
  // have stored to the page has a lost lock.
  Task<bool> MayMapperHaveLostLock(InodeId file, LostLocks lost_locks);

 private:
  // Runs `inspect` on `inspector_`, for the handles of the files in `lost_locks`.
  Task<bool> RunInspection(LostLocks lost_locks,
                           std::function<bool(const LostLockInspection&)> inspect);

  std::optional<std::string> device_;
  absl::btree_map<std::pair<InodeId, FileHandle>, HandleUsers> users_;
  // Not the mount's pool, whose threads an inspection would occupy without a timeout.
  WorkerPool inspector_;
};

}  // namespace diskbound
