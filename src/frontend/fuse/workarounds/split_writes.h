// Keeps the parts into which the kernel splits a large write in order and together.
#pragma once

#include <absl/functional/function_ref.h>

#include "frontend/fuse/workarounds/transfer_inspector.h"

namespace diskbound {

// The kernel sends all parts of an asynchronous write at once, whatever their results. It sends
// those of a synchronous one in turn, and the first error makes the write short.
class SplitWrites {
 public:
  SplitWrites(Runtime& runtime, TransferInspector& inspector)
      : runtime_(runtime), inspector_(inspector) {}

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

  Runtime& runtime_;
  TransferInspector& inspector_;
  absl::flat_hash_map<FileHandle, std::shared_ptr<HandleState>> handles_;
};

}  // namespace diskbound
