// A model of one inode in Linux's FUSE client: its cached size, its pages and its locks.
#pragma once

#include <map>

#include "frontend/kernel/kernel_cache.h"
#include "testing/simulator/random.h"

namespace diskbound {

inline constexpr uint64_t kSimulatedPageSize = 4096;

// What the inodes of one mount share.
struct SimulatedMount {
  // The delay until a runnable thread takes its next step.
  Task<> Preempt(Duration extra_delay = {});
  // The delay until the node receives a request.
  Task<> QueueRequest();
  // An uninterruptible wait. `is_done` holds on return.
  Task<> BlockUntil(pid_t thread_id, std::function<bool()> is_done);

  Runtime& runtime;
  Filesystem& filesystem;
  KernelCache& cache;
  Random random;
  Duration max_scheduling_delay;
  WaitQueue changed{runtime};
  // Each thread that is in a system call, with the condition that it waits for, if any.
  std::map<pid_t, std::function<bool()>> threads{};
  size_t queued_request_count = 0;
  // A handle is released only after its page reads and writeback.
  std::map<FileHandle, size_t> request_counts{};
};

// The comments name the kernel functions that the methods follow.
class SimulatedInode {
 public:
  struct Page {
    Bytes bytes = Bytes(kSimulatedPageSize);
    bool is_locked = false;
    bool is_valid = false;
    bool is_dirty = false;
    bool is_removed = false;
  };
  using PagePointer = std::shared_ptr<Page>;
  using PageVisitor = absl::FunctionRef<Task<>(uint64_t index, Page& page)>;

  SimulatedInode(SimulatedMount& mount, KernelInode kernel_inode, uint64_t initial_size)
      : inode(kernel_inode), size(initial_size), mount_(mount) {}

  // filemap_fault. Returns a valid, unlocked page, or null if `index` is beyond the size.
  Task<Result<PagePointer>> FaultPage(pid_t thread_id, FileHandle handle, uint64_t index);
  // Locks and visits each page that overlaps `range` in turn.
  Task<> VisitPages(pid_t thread_id, ByteRange range, PageVisitor visit);
  // Returns when the node has answered the WRITE, if `page` is dirty.
  Task<> WriteBackPage(pid_t thread_id, uint64_t index, Page& page);
  // filemap_write_and_wait_range.
  Task<> WriteBackPages(pid_t thread_id, ByteRange range);
  // invalidate_inode_pages2_range.
  Task<> InvalidatePages(pid_t thread_id, ByteRange range);
  // truncate_pagecache_range.
  Task<> TruncatePages(pid_t thread_id, ByteRange range);
  // Sets the size. If it has changed, truncate_pagecache and invalidate_inode_pages2 follow.
  Task<> AdoptSize(pid_t thread_id, uint64_t new_size);
  // fuse_change_attributes, for a request that was sent at `request_version`.
  Task<> ApplyAttributes(pid_t thread_id, uint64_t new_size, uint64_t request_version);
  // fuse_write_update_attr.
  void ExtendSize(uint64_t min_size);
  // inode_lock and inode_unlock. Waiters are served in order.
  Task<> Lock(pid_t thread_id);
  void Unlock();
  [[nodiscard]] bool IsLocked() const { return lock_count_ != unlock_count_; }

  const KernelInode inode;
  uint64_t size;
  uint64_t attribute_version = 0;
  // FUSE_I_SIZE_UNSTABLE and FUSE_NOWRITE, which a truncation sets.
  bool is_size_unstable = false;
  bool is_writeback_suspended = false;
  size_t suspended_writeback_count = 0;
  size_t running_writeback_count = 0;
  size_t failed_writeback_count = 0;
  std::set<FileHandle> read_write_handles;
  // For scripted races: delays after a fault's check of the size, and after a change of the size.
  Duration readahead_delay{};
  Duration page_truncation_delay{};
  // Likewise after the reply to SETATTR or FALLOCATE.
  Duration reply_delay{};
  // Between the admission of a write and its request for the write lock.
  Duration write_delay{};
  // After the reply to each WRITE of write(2).
  Duration write_reply_delay{};

 private:
  Task<> LockPage(pid_t thread_id, Page& page);
  void UnlockPage(Page& page);
  void RemovePage(uint64_t index);
  // Reads the missing pages around `index` and below `size_limit` in the background.
  void StartReadahead(FileHandle handle, uint64_t index, uint64_t size_limit);
  // Reads and unlocks the pages. They stay invalid after a failure.
  Task<> ReadPages(FileHandle handle, uint64_t first_index, uint64_t page_count);

  SimulatedMount& mount_;
  std::map<uint64_t, PagePointer> pages_;
  Status last_read_failure_;
  uint64_t lock_count_ = 0;
  uint64_t unlock_count_ = 0;
};

}  // namespace diskbound
