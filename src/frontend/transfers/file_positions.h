// Refuses a transfer at a file position that the kernel has not advanced for io_uring.
#pragma once

#include "frontend/transfers/transfer_inspector.h"

namespace diskbound {

enum class PositionCheck : uint8_t {
  kNone,
  // The handle's first transfer in its direction, one at offset 0, the first that a worker of
  // io_uring sends after another thread, or a write for which FindReadAtSameOffset has a result.
  kFirstTransfer,
  // The transfer starts where the handle's previous call in that direction may have.
  kRepeatedOffset,
};

// fuse_direct_IO() advances only a copy of the position, so the next transfer at the position
// repeats the offset. The node sees no lseek(2), and so cannot substitute the intended offset. An
// inspection takes several times as long as a small transfer, so only some transfers get one.
class FilePositions {
 public:
  FilePositions(TransferInspector& inspector, WorkerPool& workers);

  PositionCheck RecordTransfer(const Transfer& transfer, int open_flags);
  // A transfer that has moved no data may be repeated, unless CheckExplicitOffset has refused it.
  void RecordResult(const Transfer& transfer, const Result<size_t>& size) {
    if (size.value_or(0) == 0 && !HasErrorCode(size, ESPIPE)) {
      histories_.Insert(GetKey(transfer), {});
    }
  }
  // Fails with ESPIPE if io_uring has sent `transfer` at the file position, or has left that
  // position behind. `extends_file` is for a write that exceeds the kernel's size.
  Task<Status> CheckExplicitOffset(Transfer transfer, PositionCheck check,
                                   bool extends_file = false);

 private:
  using Key = std::pair<FileHandle, bool>;
  struct History {
    // Its size is 0 if its offset may be repeated.
    Transfer last;
    // The lowest offset at which the call of `last` may have started.
    uint64_t call_offset = 0;
    // The size of the last transfer whose offset was not repeated.
    size_t unrepeated_size = 0;
    // A worker thread of io_uring has sent `last`.
    bool is_from_worker = false;
  };

  static Key GetKey(const Transfer& transfer) { return {transfer.handle, transfer.is_write}; }
  void ForgetTransfer(const Transfer& transfer);
  // For a write, returns the handle's last read if that has started at the same offset, and may
  // have come from io_uring.
  std::optional<Transfer> FindReadAtSameOffset(const Transfer& transfer);
  Task<bool> MayHaveUsedPosition(Transfer read);
  bool IsIoUringWorker(pid_t thread_id);

  TransferInspector& inspector_;
  WorkerPool& workers_;
  // The open flags without which the kernel does not use fuse_direct_IO().
  int required_flags_;
  // The kernel does advance the position after a write that extends the file.
  bool is_advanced_by_extension_;
  BoundedCache<Key, History> histories_{kThreadHistorySize};
  // The handles whose last inspected write had an explicit offset, as in a database.
  BoundedCache<FileHandle, bool> handles_with_offsets_{kThreadHistorySize};
  BoundedCache<pid_t, bool> is_worker_by_thread_{kThreadHistorySize};
};

}  // namespace diskbound
