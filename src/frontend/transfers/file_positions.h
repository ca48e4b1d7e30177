// Refuses a transfer at a file position that the kernel has not advanced for io_uring.
#pragma once

#include "frontend/transfers/transfer_inspector.h"

namespace diskbound {

// fuse_direct_IO() advances only a copy of the position, so the next transfer at the position
// repeats the offset. The node sees no lseek(2), and so cannot substitute the intended offset.
class FilePositions {
 public:
  FilePositions(TransferInspector& inspector, WorkerPool& workers);

  // Returns whether `transfer` starts where the handle's previous call in that direction may have.
  bool RecordTransfer(const Transfer& transfer, int open_flags);
  // A transfer that has moved no data may be repeated, unless CheckExplicitOffset has refused it.
  void RecordResult(const Transfer& transfer, const Result<size_t>& size) {
    if (size.value_or(0) == 0 && !HasErrorCode(size, ESPIPE)) {
      histories_.Erase(GetKey(transfer));
    }
  }
  // For a repeated offset. Fails with ESPIPE if `transfer` uses the file position, and the process
  // has done so through io_uring.
  Task<Status> CheckExplicitOffset(Transfer transfer);
  // Inspects the caller. The offset of a synchronous transfer may be repeated.
  Task<> ForgetIfSynchronous(Transfer transfer);

 private:
  using Key = std::pair<FileHandle, bool>;
  struct History {
    Transfer last;
    // The lowest offset at which the call of `last` may have started.
    uint64_t call_offset = 0;
    // The size of the last transfer whose offset was not repeated.
    size_t unrepeated_size = 0;
  };

  static Key GetKey(const Transfer& transfer) { return {transfer.handle, transfer.is_write}; }
  void ForgetTransfer(const Transfer& transfer);

  TransferInspector& inspector_;
  WorkerPool& workers_;
  // The open flags without which the kernel does not use fuse_direct_IO().
  int required_flags_;
  BoundedCache<Key, History> histories_{kThreadHistorySize};
};

}  // namespace diskbound
