// A model of a node's kernel and FUSE front end for one regular file, on the real KernelCache.
#pragma once

#include "testing/simulator/simulated_inode.h"

namespace diskbound {

// Its threads are tasks of the node's runtime. Destroy those before this object.
class SimulatedKernel final : public Kernel {
 public:
  struct Descriptor {
    SimulatedInode* file = nullptr;
    FileHandle handle = 0;
    int flags = 0;
    // SimulatedInode::failed_writeback_count at the open.
    size_t failed_writeback_count = 0;
  };
  // Gets the offset at which the node applies a request of a write, while it holds the write lock.
  using WriteObserver = std::function<void(uint64_t offset)>;

  SimulatedKernel(Runtime& runtime, Filesystem& filesystem, EntryName entry,
                  Duration max_scheduling_delay);

  // Sets the result of MayWithholdRequests. The model itself has no limit of requests.
  void SetWithholdsRequests(bool withholds_requests) { withholds_requests_ = withholds_requests; }
  // Whether the front end can read a truncation's size from its caller, before the SETATTR.
  void SetPreparesShrinks(bool prepares_shrinks) { prepares_shrinks_ = prepares_shrinks; }

  KernelCache& GetCache() { return cache_; }

  // System calls, each on a new thread.
  Task<Result<Descriptor>> Open(int flags);
  // statx(2) of the path with AT_STATX_DONT_SYNC. overlayfs reads the size likewise.
  Task<Result<uint64_t>> LookUpSize();
  Task<Status> Close(Descriptor descriptor);
  Task<Result<size_t>> Read(Descriptor descriptor, uint64_t offset, std::span<uint8_t> buffer);
  // Writes `part` `part_count` times in a row, with one request each. Appends without `offset`.
  // Returns the offset at which the kernel assumes that the data starts.
  Task<Result<uint64_t>> Write(Descriptor descriptor, std::optional<uint64_t> offset,
                               std::span<const uint8_t> part, size_t part_count,
                               WriteObserver observer);
  Task<Status> Truncate(Descriptor descriptor, uint64_t size);
  Task<Status> ChangeMode(Descriptor descriptor, uint32_t mode);
  Task<Status> PunchHole(Descriptor descriptor, ByteRange range);
  Task<Status> Sync(Descriptor descriptor);
  // fstat(2), or lseek(2) with SEEK_END.
  Task<Result<uint64_t>> QuerySize(Descriptor descriptor, bool is_seek);
  // The writeback that munmap(2) starts on Linux 6.12, which copies the page and leaves it clean.
  Task<Status> WriteBackPageCopy(Descriptor descriptor, uint64_t offset);
  // An access to a mapping. See SimulatedInode::FaultPage.
  Task<Result<SimulatedInode::PagePointer>> FaultPage(Descriptor descriptor, uint64_t offset);

  Task<Status> InvalidatePages(KernelInode inode, ByteRange range, pid_t& thread_id) override;
  // The model has no modification times, which are the only reason for this call.
  Task<Status> WriteDirtyPages(KernelInode /*inode*/, pid_t& /*thread_id*/) override {
    co_return Status();
  }
  Task<Status> RaiseSize(KernelInode inode, uint64_t size, pid_t& thread_id) override;
  Task<Status> LowerSize(KernelInode inode, uint64_t size, pid_t& thread_id) override;
  Task<Status> PassInodeLock(KernelInode inode, pid_t& thread_id) override;
  Task<Status> HoldInodeLock(KernelInode inode, pid_t& thread_id) override;
  Task<Result<uint64_t>> ReadSize(KernelInode inode) override;
  Task<Result<uint64_t>> RefreshLinkCount(KernelInode /*inode*/) override {
    co_return MakeError(ENOENT);
  }
  ThreadState GetThreadState(pid_t thread_id) override;
  Duration GetThreadCpuTime(pid_t /*thread_id*/) override { return {}; }
  bool HasQueuedRequest() override;
  [[nodiscard]] bool MayWithholdRequests() const override { return withholds_requests_; }
  [[nodiscard]] uint64_t GetPageSize() const override { return kSimulatedPageSize; }
  void RetireInode(KernelInode inode) override;

 private:
  class Thread;

  SimulatedInode& GetInode(KernelInode inode) { return inodes_.at(inode.node_id - 1); }
  Task<Result<SimulatedInode*>> LookUpFile(pid_t thread_id, PathWalkPointer walk);
  Task<Status> SetAttributes(SimulatedInode& file, AttributeChanges changes);
  // Sends GETATTR, applies the reply, and returns its size.
  Task<Result<uint64_t>> RequestSize(pid_t thread_id, SimulatedInode& file, bool is_seek);

  KernelCache cache_;
  SimulatedMount mount_;
  const EntryName entry_;
  const Credentials caller_;
  std::deque<SimulatedInode> inodes_;
  // The inode that lookups return, or null.
  SimulatedInode* current_inode_ = nullptr;
  pid_t last_thread_id_ = 0;
  bool withholds_requests_ = false;
  bool prepares_shrinks_ = false;
};

}  // namespace diskbound
