// Keeps a read(2) whose buffer is a shared mapping of this mount from being lost.
#pragma once

#include <sys/uio.h>

#include <set>

#include "frontend/kernel/kernel_cache.h"
#include "frontend/linux/linux_kernel.h"
#include "frontend/linux/worker_pool.h"
#include "frontend/transfers/inspection_history.h"

namespace diskbound {

// The kernel pins the buffer's pages before it sends READ, and copies the reply into them even if
// they have left the page cache since. No request says where the buffer is. But pinning makes a
// page dirty, so writeback precedes its loss, and most reads need no inspection of their thread.
class MappedReads {
 public:
  MappedReads(WorkerPool& workers, HelperProcess& helper, const LinuxKernel& kernel,
              const KernelCache& cache);

  // Records a page read or a writeback of `inode`.
  void RecordPageTransfer(KernelInode inode);
  // Records an open, after which the kernel may invalidate the pages of `inode` by itself.
  void RecordOpen(KernelInode inode) {
    if (mapped_inodes_.contains(inode)) {
      history_.RecordEvent();
    }
  }

  // Whether an open file has had writable pages.
  bool HasMappedFiles();
  // Whether CopyToMappedBuffer must precede the reply to a READ of `thread_id`.
  bool MayHaveLostBuffer(pid_t thread_id);
  // Stores `parts`, the data of `source` at `offset`, through the thread's page table, wherever its
  // buffer is a shared mapping of this mount. Returns false if the buffer may be one, and was not
  // found.
  Task<Result<bool>> CopyToMappedBuffer(pid_t thread_id, InodeId source, uint64_t offset,
                                        std::span<const iovec> parts);

 private:
  WorkerPool& workers_;
  HelperProcess& helper_;
  const LinuxKernel& kernel_;
  const KernelCache& cache_;
  // Includes every open inode that has had writable pages.
  std::set<KernelInode> mapped_inodes_;
  InspectionHistory history_;
};

}  // namespace diskbound
