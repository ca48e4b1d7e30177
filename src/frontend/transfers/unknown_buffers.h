// Refuses a read whose buffer is unknown, and may have been removed from a shared mapping.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "frontend/linux/helper_process.h"
#include "frontend/transfers/transfer_inspector.h"

namespace diskbound {

// A READ into the page cache, or a writeback.
struct PageTransfer {
  uint64_t inode_number = 0;
  ByteRange range;
  bool is_writeback = false;
  Instant time{};
};

// When the kernel has pinned the buffer of a read, which the node does not see.
struct PinTime {
  // The arrival of the thread's previous read.
  Instant lower_bound{};
  Instant estimate{};
  // The arrival of the read.
  Instant upper_bound{};
};

// MappedReads explains the loss. It cannot repair an asynchronous read, or one whose thread cannot
// be inspected. Such a read is intact unless a page that its process maps for writing was written
// back after the kernel pinned the buffer, and has left the page cache since.
class UnknownBuffers {
 public:
  UnknownBuffers(Runtime& runtime, WorkerPool& workers, HelperProcess& helper)
      : runtime_(runtime), workers_(workers), helper_(helper) {}

  void RecordWriteback(uint64_t inode_number, ByteRange range);
  // Precedes the reply to a page read that `thread_id` has caused at `start_time`.
  void RecordPageRead(pid_t thread_id, Instant start_time, uint64_t inode_number, ByteRange range);

  [[nodiscard]] bool HasWritebackSince(Instant time) const { return writeback_time_ >= time; }

  // Must be called when a read of `thread_id` arrives.
  PinTime RecordReadArrival(pid_t thread_id);
  // Fails with EINTR if the reply to `transfer`, whose thread is in `call`, may be lost. Otherwise
  // the reply must follow without a suspension. If the buffer is found, its pages are then dirty,
  // so the kernel cannot remove one without a WRITE, which the node receives after the reply.
  Task<Status> CheckBuffer(Transfer transfer, SystemCall call, PinTime pin_time);

 private:
  // A thread's consecutive page reads, which may all be for the buffer of its next read.
  struct PageReadRun {
    Instant start_time{};
    Instant end_time{};
  };

  // Returns the parts of mappings that may be the buffer. Fails with EINTR if one lacks a page.
  Task<Result<std::vector<SharedMapping>>> FindBuffers(Transfer transfer, SystemCall call);
  // Returns when all pages of `buffers` are dirty. Fails with EINTR if one has been removed since
  // `arrival_time`. Changes no byte, since `buffers` may belong to an earlier read.
  Task<Status> DirtyBuffers(pid_t thread_id, std::vector<SharedMapping> buffers,
                            Instant arrival_time);
  // Assumes that each page that the process maps for writing was pinned at `pin_time`.
  Task<Status> CheckAllMappings(Transfer transfer, Instant pin_time, bool is_buffer_found);
  // Returns the start of the run that the thread's request at `time` continues, or else `time`.
  Instant FindRunStart(pid_t thread_id, Instant time);
  void AppendPageTransfer(const PageTransfer& transfer);
  [[nodiscard]] bool MayHavePageTransfer(const std::vector<SharedMapping>& buffers,
                                         bool is_writeback, Instant start_time) const;
  // Reads that dirty their buffers together exceed the kernel's limit of dirty pages, and so cause
  // each other's writeback.
  std::shared_ptr<Semaphore> GetDirtyingMutex(uint64_t inode_number);

  Runtime& runtime_;
  WorkerPool& workers_;
  HelperProcess& helper_;
  // Ordered by time. Complete for the times after `discard_time_`.
  std::deque<PageTransfer> page_transfers_;
  Instant discard_time_ = Instant::min();
  Instant writeback_time_ = Instant::min();
  BoundedCache<pid_t, PageReadRun> page_read_runs_{kThreadHistorySize};
  BoundedCache<pid_t, Instant> read_times_{kThreadHistorySize};
  std::map<uint64_t, std::weak_ptr<Semaphore>> dirtying_mutexes_;
};

}  // namespace diskbound
