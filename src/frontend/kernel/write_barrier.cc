#include "frontend/kernel/write_barrier.h"

#include "frontend/kernel/pending_replies.h"

namespace diskbound {

Task<Status> PassWriteBarrier(CachedFile& file) {
  CHECK(!file.barrier);
  Status status;
  if (file.partial_write_handle != 0) {
    const KernelCallPointer barrier = file.StartPassInodeLock();
    // Any other request that holds the inode lock resets `file.barrier`. It proves as much, and may
    // be waiting for a peer that waits for this release.
    constexpr Duration kMaxIdleTime = std::chrono::seconds(1);
    Instant deadline = file.runtime.Now() + kMaxIdleTime;
    for (file.barrier = barrier; file.barrier == barrier && !barrier->has_ended;) {
      const uint64_t change_count = file.ended_change_count;
      co_await file.changed.WaitFor(kMaxIdleTime / 10);
      if (file.running_write_count > 0 || file.ended_change_count != change_count ||
          file.mount_page_read_count == 0 || !file.page_reads.empty() ||
          IsReplyPending(file, file.write_reply)) {
        deadline = file.runtime.Now() + kMaxIdleTime;
      } else if (file.runtime.Now() >= deadline) {
        file.expired_barrier = barrier;
        break;
      }
    }
    file.barrier = nullptr;
    status = barrier->status;
  }
  file.is_releasing = true;
  co_return HasErrorCode(status, ENOENT) ? Status() : status;
}

Task<Status> AdmitWrite(CachedFile& file, const RequestDeadline& deadline) {
  for (;;) {
    if (file.is_releasing || file.failed_truncation_count > 0) {
      CO_RETURN_IF_ERROR(co_await deadline.WaitForChange(file));
    } else if (file.barrier && !file.IsBlocked(*file.barrier)) {
      // The barrier may have passed already, and this request be the first of another write.
      co_await file.changed.WaitFor(kKernelPollInterval);
    } else {
      co_return Status();
    }
  }
}

}  // namespace diskbound
