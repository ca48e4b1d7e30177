#include "frontend/transfers/split_writes.h"

#include <algorithm>

#include "frontend/callers/control_blocks.h"
#include "frontend/kernel/write_barrier.h"

namespace diskbound {

Status ConvertTimeoutToIoError(const Status& status, std::string_view call_name) {
  return HasErrorCode(status, ETIMEDOUT)
             ? MakeError(ErrorKind::kUnknownOutcome, "{} may have taken effect in part: {}",
                         call_name, status.error().ToString())
             : status;
}

bool SplitWrites::Part::MayPrecede(const Transfer& next) const {
  return transfer.size >= kMinPartialWriteSize && transfer.thread_id == next.thread_id &&
         transfer.GetEndOffset() == next.offset;
}

Task<Status> SplitWrites::CheckNewCall(Transfer previous, Transfer transfer) {
  const TransferOrigin origin = co_await inspector_.FindOrigin(transfer);
  const bool is_continuation =
      origin.kind == TransferOrigin::Kind::kSynchronous
          ? origin.call_size > transfer.size && origin.call.GetWriteOffset() != transfer.offset
          : origin.kind == TransferOrigin::Kind::kUnknown && previous.HasMaxPageCount();
  co_return is_continuation
      ? MakeError(ErrorKind::kUnavailable, "a takeover has ended a write to inode {} at offset {}",
                  transfer.inode_number, transfer.offset)
      : Status();
}

Task<bool> SplitWrites::MayContinueAsynchronousCall(Transfer previous, Transfer transfer) {
  const TransferOrigin origin = co_await inspector_.FindOrigin(transfer);
  if (origin.kind != TransferOrigin::Kind::kAsynchronous) {
    co_return origin.kind == TransferOrigin::Kind::kUnknown;
  }
  const auto has_single_buffer = [transfer, call = origin.call] {
    const std::vector<ControlBlock> blocks = ListControlBlocks(transfer, call);
    return !blocks.empty() && std::ranges::none_of(blocks, &ControlBlock::is_vectored);
  };
  if (previous.HasMaxPageCount()) {
    co_return true;
  }
  co_return !(co_await workers_.RunFunction(has_single_buffer)).value_or(false);
}

Task<Status> SplitWrites::WritePart(Transfer transfer, bool has_append_mode, WriteOptions options,
                                    absl::FunctionRef<Task<Status>(WriteOptions)> write) {
  if (!handles_.contains(transfer.handle)) {
    handles_[transfer.handle].reset(new HandleState{Semaphore(runtime_, 1)});
  }
  const std::shared_ptr<HandleState> state = handles_[transfer.handle];
  const bool may_append = has_append_mode || options.resolve_position;
  const bool is_queued = may_append && !state->mutex.IsAvailable();
  const Semaphore::Permit permit = may_append ? co_await state->mutex.Acquire() : nullptr;
  const Part previous = state->last_part;
  // Shared, because an attempt can outlast a call that has timed out.
  const auto part = std::make_shared<Part>(Part{transfer});

  // Without O_APPEND, a later call can start where a failed one would have ended.
  if (!previous.status && previous.MayPrecede(transfer) && (has_append_mode || is_queued)) {
    const TransferOrigin origin = co_await inspector_.FindOrigin(transfer);
    part->status = origin.kind == TransferOrigin::Kind::kSynchronous ? Status() : previous.status;
  }
  if (part->status) {
    options.check_incarnation = [this, previous, part](Incarnation incarnation) -> Task<Status> {
      part->incarnation = incarnation;
      if (previous.status && previous.MayPrecede(part->transfer) &&
          previous.incarnation != incarnation) {
        co_return co_await CheckNewCall(previous.transfer, part->transfer);
      }
      co_return Status();
    };
    part->status = co_await write(std::move(options));
  }
  // The error of one part fails an asynchronous call, whose repetition would duplicate the earlier
  // ones.
  if (has_append_mode && HasErrorCode(part->status, ETIMEDOUT) && previous.status &&
      previous.MayPrecede(transfer) &&
      co_await MayContinueAsynchronousCall(previous.transfer, transfer)) {
    part->status = ConvertTimeoutToIoError(part->status, "an append");
  }
  state->last_part = *part;
  co_return part->status;
}

}  // namespace diskbound
