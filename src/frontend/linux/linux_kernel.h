// The Kernel of a FUSE mount.
#pragma once

#include <list>

#include "frontend/kernel/kernel.h"
#include "frontend/kernel/node_id_table.h"
#include "frontend/linux/helper_process.h"

namespace diskbound {

// As `uname -r` prints it.
std::string GetKernelRelease();

class LinuxKernel final : public Kernel {
 public:
  // The limit of asynchronous requests that a mount asks for: RELEASE, read-ahead and asynchronous
  // I/O together. Page reads that wait for a peer must leave slots for the writeback that the peer
  // waits for.
  static constexpr size_t kMaxBackgroundCount = 4096;

  // `request_count` is the number of requests that the node has received and not answered.
  LinuxKernel(HelperProcess& helper, NodeIdTable& node_ids, const size_t& request_count);

  // Makes the kernel forget the ACLs of `inode` and request its attributes. Returns whether the
  // kernel then has the mode, owner and group of the reply.
  Task<Result<bool>> RefreshPermissions(KernelInode inode);
  [[nodiscard]] bool IsRefreshThread(pid_t thread_id);
  // `fuse_descriptor` is the session's descriptor of /dev/fuse, or -1 once that is no longer read.
  void SetDescriptor(int fuse_descriptor) { fuse_descriptor_ = fuse_descriptor; }
  // Says that a read of that descriptor has found no request.
  void RecordEmptyQueue() { ++empty_queue_count_; }
  [[nodiscard]] bool HasRunningInvalidation() const { return running_invalidation_count_ > 0; }
  // Whether `thread_id` runs WriteDirtyPages, which opens the file.
  bool IsWritebackThread(pid_t thread_id);

  Task<Status> InvalidatePages(KernelInode inode, ByteRange range, pid_t& thread_id) override;
  Task<> WaitForFinalInvalidation() override;
  Task<Status> WriteDirtyPages(KernelInode inode, pid_t& thread_id) override;
  Task<Status> RaiseSize(KernelInode inode, uint64_t size, pid_t& thread_id) override;
  Task<Status> LowerSize(KernelInode inode, uint64_t size, pid_t& thread_id) override;
  Task<Status> PassInodeLock(KernelInode inode, pid_t& thread_id) override;
  Task<Status> HoldInodeLock(KernelInode inode, pid_t& thread_id) override;
  Task<Result<uint64_t>> ReadSize(KernelInode inode) override;
  Task<Result<uint64_t>> RefreshLinkCount(KernelInode inode) override;
  ThreadState GetThreadState(pid_t thread_id) override;
  Duration GetThreadCpuTime(pid_t thread_id) override;
  bool HasQueuedRequest() override;
  [[nodiscard]] uint64_t GetEmptyQueueCount() const override { return empty_queue_count_; }
  [[nodiscard]] bool MayWithholdRequests() const override;
  [[nodiscard]] uint64_t GetPageSize() const override;
  void RetireInode(KernelInode inode) override;

 private:
  // Runs `call` on a thread for which IsRefreshThread is true.
  Task<Result<uint64_t>> RunRefresh(HelperCall call);
  Task<Status> RunCall(HelperCall call, std::string_view action, pid_t& thread_id);

  HelperProcess& helper_;
  NodeIdTable& node_ids_;
  const size_t& request_count_;
  // At most the limit that the kernel has granted.
  const size_t background_limit_;
  int fuse_descriptor_ = -1;
  uint64_t empty_queue_count_ = 0;
  std::list<pid_t> refresh_thread_ids_;
  size_t running_invalidation_count_ = 0;
  std::vector<const pid_t*> writeback_thread_ids_;
};

}  // namespace diskbound
