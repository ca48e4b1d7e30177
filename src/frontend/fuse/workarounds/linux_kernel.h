// The Kernel of a FUSE mount.
#pragma once

#include <list>

#include "frontend/fuse/node_id_table.h"
#include "frontend/fuse/workarounds/helper_process.h"
#include "node/cache/kernel.h"

namespace diskbound {

// As `uname -r` prints it.
std::string GetKernelRelease();

class LinuxKernel final : public Kernel {
 public:
  LinuxKernel(HelperProcess& helper, NodeIdTable& node_ids)
      : helper_(helper), node_ids_(node_ids) {}

  // Makes the kernel request the attributes of `id`. Never fails, so that no recall repeats it.
  Task<Status> RefreshAttributes(InodeId id);
  [[nodiscard]] bool IsRefreshThread(pid_t thread_id);
  // `fuse_descriptor` is the session's descriptor of /dev/fuse, or -1 once that is no longer read.
  void SetDescriptor(int fuse_descriptor) { fuse_descriptor_ = fuse_descriptor; }
  [[nodiscard]] bool HasRunningInvalidation() const { return running_invalidation_count_ > 0; }
  // Whether `thread_id` runs WriteDirtyPages, which opens the file.
  bool IsWritebackThread(pid_t thread_id);

  Task<Status> InvalidatePages(KernelInode inode, ByteRange range, pid_t& thread_id) override;
  Task<Status> WriteDirtyPages(KernelInode inode, pid_t& thread_id) override;
  Task<Status> RaiseSize(KernelInode inode, uint64_t size, pid_t& thread_id) override;
  Task<Status> LowerSize(KernelInode inode, uint64_t size, pid_t& thread_id) override;
  Task<Status> PassInodeLock(KernelInode inode, pid_t& thread_id) override;
  Task<Status> HoldInodeLock(KernelInode inode, pid_t& thread_id) override;
  Task<Result<uint64_t>> ReadSize(KernelInode inode) override;
  ThreadState GetThreadState(pid_t thread_id) override;
  Duration GetThreadCpuTime(pid_t thread_id) override;
  bool HasQueuedRequest() override;
  [[nodiscard]] uint64_t GetPageSize() const override;
  void RetireInode(KernelInode inode) override;

 private:
  Task<Status> RunCall(HelperCall call, std::string_view action, pid_t& thread_id);

  HelperProcess& helper_;
  NodeIdTable& node_ids_;
  int fuse_descriptor_ = -1;
  std::list<pid_t> refresh_thread_ids_;
  size_t running_invalidation_count_ = 0;
  std::vector<const pid_t*> writeback_thread_ids_;
};

}  // namespace diskbound
