// Records the threads that use each file handle, to find out which requests rely on a lost lock.
#pragma once

#include <absl/container/btree_map.h>

#include "frontend/kernel/kernel_cache.h"
#include "frontend/linux/worker_pool.h"
#include "frontend/locks/lock_registry.h"

namespace diskbound {

// A change has the lost locks of its caller. A write also has those of the handle's opener and, if
// the writer has received its descriptor, of every process that may have sent it. A page's
// writeback has those of every process that could store to the page. A kernel thread may write for
// any process. handle_writers.cc implements these rules for writes.
class HandleHolders {
 public:
  using HandleKey = std::pair<InodeId, FileHandle>;
  // The state at the start of an open for writing.
  struct OpenerState {
    pid_t thread_id = 0;
    // The opener's process and its ancestors.
    std::vector<pid_t> ancestry;
    // Of ReadProcessClock. An older process cannot have inherited the descriptor.
    std::chrono::milliseconds open_time{};
    LockCloseNumbers close_numbers;
    bool had_lost_lock = false;
  };
  struct InheritanceCheck {
    InheritedLock result = InheritedLock::kNone;
    // Of `lock_gain_count_`, at the start.
    uint64_t lock_gain_count = 0;
  };

  HandleHolders(EventLoop& loop, Filesystem& filesystem, KernelCache& cache)
      : runtime_(loop), filesystem_(filesystem), cache_(cache), inspector_(loop) {}

  // `device` is the mount's, as FindMountDevice returns it. Must precede all requests.
  void Attach(std::optional<std::string> device, std::string_view node_name, uint64_t lun_id);
  [[nodiscard]] const std::optional<std::string>& GetDevice() const { return device_; }
  // Whether a process may still have a locked file of one of this node's previous mounts open.
  [[nodiscard]] bool HasPreviousMounts() const { return !previous_mounts_.empty(); }

  // Precedes an open with `flags`. Its result is for SetOpenerState.
  Task<OpenerState> InspectOpener(pid_t thread_id, int flags);
  void RecordOpen(KernelInode inode, FileHandle handle, pid_t thread_id, int flags);
  void SetOpenerState(InodeId file, FileHandle handle, OpenerState opener);
  // Precedes the open of an existing file. The result is for SetInheritedLock.
  Task<InheritanceCheck> CheckInheritance(InodeId file, pid_t thread_id);
  void SetInheritedLock(InodeId file, FileHandle handle, const InheritanceCheck& check);
  Task<> RecordLockRequest(InodeId file, FileHandle handle, pid_t thread_id);
  // Records whether the process of `handle` may believe that it has an fcntl lock.
  void RecordRangeLock(InodeId file, FileHandle handle, bool may_have_range_lock);
  // Follows each successful lock request or unlock.
  void RecordLockChange(InodeId file, const FileLock& lock);
  [[nodiscard]] bool MayHaveRangeLock(InodeId file, FileHandle handle) const {
    return users_.at({file, handle}).may_have_range_lock;
  }
  // Follows each change of the locks of `handle`. After an error, it must not gain a lock.
  Status UpdateRegistry(InodeId file, FileHandle handle);
  Task<> RecordCloseAfterFailure(InodeId file, FileHandle handle, pid_t thread_id);
  void RecordClose(InodeId file, FileHandle handle, pid_t thread_id);
  // Both belong to each FLUSH, whose descriptor /proc no longer shows.
  void RecordFormerUser(HandleKey handle, pid_t thread_id);
  Task<> RecordMappings(HandleKey handle, pid_t thread_id);
  void RecordRelease(InodeId file, FileHandle handle);

  // Implements Credentials::has_lost_lock. Reads /proc on another thread, because that can block.
  Task<bool> HasLostLock(pid_t thread_id);
  // Makes `caller` fail a write through `handle` if that may be on behalf of a lost lock's holder.
  // Must be called at the arrival of the request.
  void AttributeWrite(HandleKey handle, pid_t thread_id, Credentials& caller);
  // Fails if the thread may rely on a lost fcntl lock of `file`, which covers all its descriptors.
  Task<Status> CheckReader(InodeId file, FileHandle read_handle, pid_t thread_id);

  // Must run between the arrival of a page read and its reply, and after the last loss of a lock.
  // mmap(2) drops the file's pages, so every store through a new mapping follows a page read.
  Task<> InspectMappers(KernelInode inode, FileHandle read_handle, pid_t thread_id);
  // Whether a process with a lost lock may have stored to a page of `inode`.
  Task<bool> MayMapperHaveLostLock(KernelInode inode);

 private:
  struct WritableHandle {
    // Of the kernel inode, if the handle has O_RDWR, as a shared writable mapping requires. Else 0.
    uint64_t mappable_node_id = 0;
    OpenerState opener;
    // The other processes that have closed a descriptor of the handle, and their ancestors. Each
    // has the mount's newest handle at that time.
    std::map<pid_t, FileHandle> former_users;
    // Those of them that have closed one themselves.
    std::set<pid_t> closer_ids;
    // The size of `former_users` at which exited processes are removed from both.
    size_t prune_threshold = 0;
    // The processes that were seen to map the file while a lost lock was open.
    std::set<pid_t> mapper_ids;
    // The lost locks whose holders may have stored to a page of the kernel inode.
    LostLockSet mapper_locks;
    // The holders that a page read has inspected for mappings.
    std::set<pid_t> inspected_holder_ids;
  };
  // A write, and the state of the mount at its arrival.
  struct WriteArrival {
    pid_t thread_id = 0;
    HandleKey handle;
    uint64_t lock_close_number = 0;
    bool has_previous_mounts = false;
  };
  // A process that an earlier scan has cleared can receive the descriptor of a lost lock.
  enum class ScanScope : uint8_t { kUnclearedProcesses, kAllProcesses };
  using InspectionFunction = std::function<LostLockSet(const LostLockInspection&)>;

  [[nodiscard]] LostLockSet ListLostLocks() const;
  [[nodiscard]] std::vector<InspectedHandle> ListHandles(InodeId file) const;
  [[nodiscard]] LostLockInspection MakeInspection() const;
  // Whether a lost lock has gained `is_closed` since `inspection` was made, which may then have
  // taken another descriptor of the opener for that lock's.
  [[nodiscard]] bool HasNewClose(const LostLockInspection& inspection) const;
  // Runs `inspect` on another thread. Returns all lost locks after `timeout`.
  Task<LostLockSet> RunInspection(InspectionFunction inspect, Duration timeout);
  // These two run the methods of LostLockInspection.
  Task<LostLockSet> FindLostLocks(pid_t thread_id, std::vector<pid_t> related_ids = {},
                                  Duration timeout = Duration::max());
  Task<LostLockSet> FindLostLocksOfTransfer(pid_t thread_id, HandleKey handle,
                                            std::vector<pid_t> related_ids = {});
  void ExpireRecentProcesses();
  // Runs ReadLockOrigin, unless a cache has an earlier result.
  Task<LockOrigin> GetRecentOrigin(pid_t locker_id, pid_t opener_id);
  // Returns the thread's process and its ancestors, from a cache.
  std::vector<pid_t> GetRecentAncestry(pid_t thread_id);
  // Returns the lost locks that `thread_id`, which may be 0, has as a user of `handle`.
  Task<LostLockSet> FindLocksOfUser(pid_t thread_id, HandleKey handle);
  // If `thread_id` has received its descriptor of `handle`, returns the lost locks of the processes
  // that have or have had one.
  Task<LostLockSet> FindLocksOfSenders(pid_t thread_id, HandleKey handle);
  Task<LostLockSet> FindLocksOfFormerUsers(HandleKey handle);
  Task<bool> MayWriterHaveLostLock(WriteArrival arrival);
  Task<bool> IsKernelThread(pid_t thread_id);
  // The pointers are valid until the next suspension.
  std::vector<WritableHandle*> ListMappableHandles(KernelInode inode);
  // Returns the holders of all lost locks, or nothing after a timeout.
  Task<std::optional<std::map<pid_t, LostLockSet>>> ScanHolders(ScanScope scope);
  // Returns the lost locks of the holders for which `predicate`, which may block, is true. Adds all
  // holders to `holder_ids`.
  Task<LostLockSet> FindLocksOfHolders(ScanScope scope, std::function<bool(pid_t)> predicate,
                                       std::set<pid_t>* holder_ids = nullptr);
  // Returns the lost locks whose holders can store to `inode`, or may have done so and unmapped it.
  Task<LostLockSet> FindLocksOfMappers(KernelInode inode);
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
  std::map<HandleKey, WritableHandle> writable_handles_;
  std::map<pid_t, ProcessIds> recent_process_ids_;
  // By the ids of the locker and the opener.
  std::map<std::pair<pid_t, pid_t>, LockOrigin> recent_origins_;
  Instant ancestry_expiry_time_{};
  FileHandle newest_handle_ = 0;
  // The processes in which the last scan found none of the lost locks of `scanned_handles_`.
  ProcessInodes other_processes_;
  std::vector<InspectedHandle> scanned_handles_;
  uint64_t scan_count_ = 0;
  // The `scan_count_` and the result of the last scan that has skipped no process.
  uint64_t full_scan_number_ = 0;
  std::map<pid_t, LostLockSet> full_scan_holders_;
  Semaphore scan_mutex_{runtime_, 1};
  // Not the mount's pool, whose threads an inspection would occupy without a timeout.
  WorkerPool inspector_;
};

}  // namespace diskbound
