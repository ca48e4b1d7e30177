// Finds the system call that has sent a READ or WRITE request.
#pragma once

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "frontend/callers/caller_memory.h"
#include "frontend/callers/system_call.h"
#include "frontend/kernel/kernel.h"

namespace diskbound {

// A READ or WRITE request that bypasses the page cache.
struct Transfer {
  [[nodiscard]] uint64_t GetEndOffset() const { return offset + size; }
  // With one buffer, each part but the last has the most pages, and the first may be partial.
  [[nodiscard]] bool HasMaxPageCount() const { return size > kMaxTransferSize - kBlockSize; }

  pid_t thread_id = 0;
  FileHandle handle = 0;
  uint64_t inode_number = 0;
  bool is_write = false;
  uint64_t offset = 0;
  size_t size = 0;
  // TransferInspector::RecordArrival sets these two.
  dev_t device = 0;
  uint64_t sequence_number = 0;
};

struct TransferOrigin {
  enum class Kind : uint8_t {
    // The thread cannot be inspected.
    kUnknown,
    // `call` belongs to the read(2) or write(2) family, and has sent the request.
    kSynchronous,
    // `call` moves the file's data through the kernel's memory, as sendfile(2) does.
    kKernelBuffer,
    // AIO or io_uring has sent the request, and the thread may have started another `call` since.
    kAsynchronous,
  };

  Kind kind = Kind::kUnknown;
  SystemCall call;
  // With kSynchronous, the total size of the call's buffers.
  uint64_t call_size = 0;
};

// These two may block. The first returns whether the thread's `descriptor` is of the same file.
bool IsDescriptorOfTransfer(const Transfer& transfer, int descriptor);
// `call` belongs to the read(2) or write(2) family.
std::vector<MemoryRange> ListCallBuffers(pid_t thread_id, const SystemCall& call);

class TransferInspector {
 public:
  TransferInspector(Runtime& runtime, Kernel& kernel, WorkerPool& workers)
      : runtime_(runtime), kernel_(kernel), workers_(workers) {}

  void SetMountDevice(dev_t device) { mount_device_ = device; }
  // Must be called for each transfer before its handler suspends. Returns the complete `transfer`.
  Transfer RecordArrival(Transfer transfer);
  // `transfer` must be unanswered. Costs as much as ReadSystemCall.
  Task<TransferOrigin> FindOrigin(Transfer transfer);
  // Whether the thread has since sent a transfer that cannot be a later part of the same call.
  Task<bool> HasLaterCall(Transfer transfer, bool is_last_part);
  // Returns when the requests that the kernel had queued before this call have arrived.
  Task<> WaitForQueuedRequests();

 private:
  struct ThreadHistory {
    Transfer latest;
    // Of the first of the adjacent transfers that end with `latest`.
    uint64_t first_sequence_number = 0;
  };

  Runtime& runtime_;
  Kernel& kernel_;
  WorkerPool& workers_;
  dev_t mount_device_ = 0;
  uint64_t transfer_count_ = 0;
  BoundedCache<pid_t, ThreadHistory> histories_{kThreadHistorySize};
};

}  // namespace diskbound
