// Records the threads that use each file handle, to find out which requests rely on a lost lock.
#pragma once

#include <absl/container/btree_map.h>

#include "frontend/fuse/lock_registry.h"
#include "frontend/fuse/worker_pool.h"
#include "node/cache/kernel_cache.h"

namespace diskbound {

// A page's writeback names no process, and can follow the end of its mapping. So after the loss of
// a lock, the handles that its holders can map are determined before the kernel gets their pages.
class HandleHolders {
 public:
  // For each lost lock that has been inspected, whether one of its holders can map a handle.
  using LockDependencies = std::map<FileHandle, bool>;
  using HandleKey = std::pair<InodeId, FileHandle>;
  // A read or write, and the state of the mount at its arrival.
  struct TransferArrival {
    pid_t thread_id = 0;
    HandleKey handle;
    uint64_t lock_close_number = 0;
    bool has_previous_mounts = false;
  };
  struct InheritanceCheck {
    InheritedLock result = InheritedLock::kNone;
    // Of `lock_gain_count_`, at the start.
    uint64_t lock_gain_count = 0;
  };

  HandleHolders(EventLoop& loop, Filesystem& filesystem, KernelCache& cache)
      : runtime_(loop), filesystem_(filesystem), cache_(cache), inspector_(loop) {}

  // `device` is the mount's, as FindMountDevice returns it. Must precede all requests.
  void Attach(std::optional<std::string> device, std::string_view node_name);
  [[nodiscard]] const std::optional<std::string>& GetDevice() const { return device_; }
  // Whether a process may still have a locked file of one of this node's previous mounts open.
  [[nodiscard]] bool HasPreviousMounts() const { return !previous_mounts_.empty(); }

  // Precedes an open with `flags`. Its result is for SetDependencies.
  Task<LockDependencies> InspectOpener(pid_t thread_id, int flags);
  void RecordOpen(KernelInode inode, FileHandle handle, pid_t thread_id, int flags);
  void SetDependencies(InodeId file, FileHandle handle, const LockDependencies& dependencies);
  // Precedes the open of an existing file. The result is for SetInheritedLock.
  Task<InheritanceCheck> CheckInheritance(InodeId file, pid_t thread_id);
  void SetInheritedLock(InodeId file, FileHandle handle, const InheritanceCheck& check);
  Task<> RecordLockRequest(InodeId file, FileHandle handle, pid_t thread_id);
  // Records whether the process of `handle` may believe that it has an fcntl lock.
  void RecordRangeLock(InodeId file, FileHandle handle, bool may_have_range_lock);
  // Follows each change of the locks of `handle`. After an error, it must not gain a lock.
  Status UpdateRegistry(InodeId file, FileHandle handle);
  Task<> RecordCloseAfterFailure(InodeId file, FileHandle handle, pid_t thread_id);
  void RecordClose(InodeId file, FileHandle handle, pid_t thread_id);
  void RecordRelease(InodeId file, FileHandle handle);

  // Implements Credentials::has_lost_lock. Reads /proc on another thread, because that can block.
  Task<bool> HasLostLock(pid_t thread_id);
  // Likewise. If the thread has exited, each lost lock that was closed since `arrival` counts too.
  Task<bool> MayTransferHaveLostLock(TransferArrival arrival);
  // Fails if the thread may rely on a lost fcntl lock of `file`, which covers all its descriptors.
  Task<Status> CheckReader(InodeId file, FileHandle read_handle, pid_t thread_id);

  // Whether InspectMappers must precede the reply to a page read.
  [[nodiscard]] bool HasUninspectedMappers(KernelInode inode) const;
  // Completes the dependencies of all handles, unless those of `inode` are complete.
  Task<> InspectMappers(KernelInode inode);
  // Whether a process with a lost lock may have stored to a page of `inode`.
  [[nodiscard]] bool MayMapperHaveLostLock(KernelInode inode) const;

 private:
  // A handle with O_RDWR, as a shared writable mapping requires.
  struct MappableHandle {
    uint64_t node_id = 0;
    LockDependencies dependencies;
  };

  [[nodiscard]] LostLockSet ListLostLocks() const;
  [[nodiscard]] std::vector<InspectedHandle> ListHandles(InodeId file) const;
  [[nodiscard]] LostLockInspection MakeInspection() const;
  // Whether a lost lock has gained `is_closed` since `inspection` was made, which may then have
  // taken another descriptor of the opener for that lock's.
  [[nodiscard]] bool HasNewClose(const LostLockInspection& inspection) const;
  Task<LostLockSet> FindLostLocks(pid_t thread_id,
                                  std::optional<HandleKey> transfer_handle = std::nullopt);
  // Returns, by inode number, the lost locks whose holders can map one of `inode_numbers`.
  Task<std::map<uint64_t, LostLockSet>> FindLocksOfMappers(std::set<uint64_t> inode_numbers);
  // Whether a handle of `inode` has `value` for a lock that is still lost, or else no value for it.
  [[nodiscard]] bool HasDependency(KernelInode inode, std::optional<bool> value) const;
  // Has the stores that may rely on `lost_lock` refused while that still counts as lost.
  Task<> WriteBackDependentPages(FileHandle lost_lock);
  // Removes each previous mount once no process has one of its locked files open.
  Task<> WatchPreviousMounts();
  [[nodiscard]] bool IsKnownUser(InodeId file, FileHandle handle, pid_t thread_id) const;

  Runtime& runtime_;
  Filesystem& filesystem_;
  KernelCache& cache_;
  std::optional<std::string> device_;
  std::unique_ptr<LockRegistry> registry_;
  std::vector<PreviousMount> previous_mounts_;
  absl::btree_map<HandleKey, HandleUsers> users_;
  uint64_t lock_gain_count_ = 0;
  std::map<HandleKey, MappableHandle> mappable_handles_;
  Semaphore mapper_inspection_mutex_{runtime_, 1};
  // Not the mount's pool, whose threads an inspection would occupy without a timeout.
  WorkerPool inspector_;
};

}  // namespace diskbound
