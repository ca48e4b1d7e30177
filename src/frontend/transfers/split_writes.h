// Keeps the parts into which the kernel splits a large write in order and together.
#pragma once

#include <absl/functional/function_ref.h>

#include "frontend/transfers/transfer_inspector.h"

namespace diskbound {

// For a system call that may have had an effect, which ETIMEDOUT would deny.
Status ConvertTimeoutToIoError(const Status& status, std::string_view call_name);

// The kernel sends all parts of an asynchronous write at once, whatever their results. It sends
// those of a synchronous one in turn, and the first error makes the write short.
class SplitWrites {
 public:
  SplitWrites(Runtime& runtime, TransferInspector& inspector, WorkerPool& workers)
      : runtime_(runtime), inspector_(inspector), workers_(workers) {}

  // Runs `write` for the part `transfer`, with a completed copy of `options`. The handler must not
  // have suspended since the arrival.
  Task<Status> WritePart(Transfer transfer, bool has_append_mode, WriteOptions options,
                         absl::FunctionRef<Task<Status>(WriteOptions)> write);
  void RecordRelease(FileHandle handle) { handles_.erase(handle); }

 private:
  struct Part {
    [[nodiscard]] bool MayPrecede(const Transfer& next) const;

    Transfer transfer;
    Incarnation incarnation{};
    Status status{};
  };
  struct HandleState {
    // Held during each part that may be an append.
    Semaphore mutex;
    Part last_part{};
  };

  // Fails if `transfer` continues the synchronous call of `previous`, whose write lock has ended.
  Task<Status> CheckNewCall(Transfer previous, Transfer transfer);
  // `previous` may precede `transfer`.
  Task<bool> MayContinueAsynchronousCall(Transfer previous, Transfer transfer);

  Runtime& runtime_;
  TransferInspector& inspector_;
  WorkerPool& workers_;
  absl::flat_hash_map<FileHandle, std::shared_ptr<HandleState>> handles_;
};

}  // namespace diskbound
