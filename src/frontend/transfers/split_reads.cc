#include "frontend/transfers/split_reads.h"

#include "frontend/kernel/write_barrier.h"

namespace diskbound {
namespace {

std::optional<FileVersion> GetVersionUnlessShort(const Transfer& transfer,
                                                 const ReadResult& result) {
  return result.size == transfer.size ? result.version : std::nullopt;
}

}  // namespace

Task<Result<ReadResult>> SplitReads::ReadPart(Transfer transfer) {
  for (const std::shared_ptr<Batch>& batch : open_batches_) {
    if (batch->last.thread_id == transfer.thread_id && batch->last.handle == transfer.handle &&
        batch->last.GetEndOffset() == transfer.offset) {
      batch->last = transfer;
      return ReadInBatch(transfer, batch);
    }
  }
  return transfer.HasMaxPageCount() ? ReadFirstOfBatch(transfer) : ReadAfterPreviousPart(transfer);
}

Task<Result<ReadResult>> SplitReads::ReadFirstOfBatch(Transfer transfer) {
  const auto batch = std::make_shared<Batch>(runtime_, transfer);
  const Semaphore::Permit permit = co_await batch->result_mutex.Acquire();
  // A part belongs to the newest batch that it continues.
  const auto position = open_batches_.insert(open_batches_.begin(), batch);
  batch->is_complete = co_await WaitForParts(*batch);
  open_batches_.erase(position);
  Result<ReadResult> result = co_await ReadAfterPreviousPart(transfer);
  RecordFirstResult(*batch, transfer, result);
  co_return result;
}

void SplitReads::RecordFirstResult(Batch& batch, const Transfer& transfer,
                                   const Result<ReadResult>& result) {
  batch.first_result = result.map(std::bind_front(GetVersionUnlessShort, transfer));
  if (result && !batch.is_complete) {
    RecordPart(batch.last, {.version = *batch.first_result,
                            .may_have_unknown_successor = batch.last.HasMaxPageCount()});
  }
}

Task<Result<ReadResult>> SplitReads::ReadInBatch(Transfer transfer, std::shared_ptr<Batch> batch) {
  Semaphore::Permit permit = co_await batch->result_mutex.Acquire();
  // The failed part fails its whole call, and this one may belong to another. A timeout concerns
  // the whole file, and each part would wait as long again.
  const auto needs_own_version = [&] {
    return !batch->first_result && !HasErrorCode(batch->first_result, ETIMEDOUT);
  };
  if (needs_own_version()) {
    // A medium error can take seconds, so the parts that will fail do so concurrently.
    const auto check_readable = [&]() -> Task<Status> {
      CO_RETURN_IF_ERROR(
          co_await filesystem_.ReadShared(transfer.handle, transfer.offset, transfer.size));
      co_return Status();
    };
    permit.reset();
    auto [replacement_permit, status] =
        co_await WhenBoth(batch->replacement_mutex.Acquire(), check_readable());
    CO_RETURN_IF_ERROR(status);
    permit = std::move(replacement_permit);
  }
  if (needs_own_version()) {
    const ReadOptions options = {.needs_version = true};
    Result<ReadResult> result =
        co_await filesystem_.ReadShared(transfer.handle, transfer.offset, transfer.size, options);
    RecordFirstResult(*batch, transfer, result);
    co_return result;
  }
  permit.reset();
  CO_RETURN_IF_ERROR(batch->first_result);
  std::optional<FileVersion> version = *batch->first_result;
  if (!version) {
    co_return ReadResult();
  }
  co_return co_await ReadEarlierVersion(transfer, std::move(*version));
}

Task<bool> SplitReads::WaitForParts(const Batch& batch) {
  // A blocked thread may be waiting for something that needs the reply to this read.
  constexpr Duration kPartTimeout = std::chrono::milliseconds(200);
  for (Instant deadline = runtime_.Now() + kPartTimeout; runtime_.Now() < deadline;) {
    const Transfer last = batch.last;
    const TransferOrigin origin = co_await inspector_.FindOrigin(last);
    if (origin.kind != TransferOrigin::Kind::kAsynchronous) {
      co_return origin.kind != TransferOrigin::Kind::kUnknown;
    }
    // Between two parts, a thread uses little CPU time and sleeps only uninterruptibly.
    const bool has_submitted = origin.call.state == SystemCall::State::kRunning ||
                               kernel_.GetThreadState(last.thread_id) == ThreadState::kOther;
    co_await inspector_.WaitForQueuedRequests();
    if (batch.last.sequence_number != last.sequence_number) {
      deadline = runtime_.Now() + kPartTimeout;
    } else if (has_submitted) {
      co_return true;
    } else {
      co_await runtime_.Sleep(kKernelPollInterval);
    }
  }
  co_return false;
}

Task<Result<ReadResult>> SplitReads::ReadAfterPreviousPart(Transfer transfer) {
  Part* const found = previous_parts_.Find({transfer.thread_id, transfer.handle});
  Part previous = found != nullptr ? std::move(*found) : Part();
  RecordPart(transfer, {});
  const bool is_adjacent = previous.version && previous.end_offset == transfer.offset;
  // A read of a changing file's current version waits for its writer, so the inspection comes
  // first. So it does after a full part, because a continuation need not read the inode.
  uint64_t next_inspection_offset = is_adjacent ? previous.next_inspection_offset : 0;
  const bool may_save_read = previous.is_full && !previous.may_have_unknown_successor &&
                             transfer.offset >= next_inspection_offset;
  const bool inspects_first = is_adjacent && (previous.is_changing || may_save_read);
  bool is_continuation =
      inspects_first && co_await IsContinuation(transfer, next_inspection_offset);
  bool is_changing = is_continuation && previous.is_changing;
  ReadResult result;
  if (!is_continuation) {
    CO_ASSIGN_OR_RETURN(result, co_await ReadCurrentVersion(transfer));
    is_changing = previous.version && previous.version != result.version;
    if (is_changing && is_adjacent && !inspects_first) {
      if (previous.may_have_unknown_successor) {
        co_return MakeError(EINTR);
      }
      is_continuation = co_await IsContinuation(transfer, next_inspection_offset);
    }
  }
  if (previous.version && is_continuation) {
    CO_ASSIGN_OR_RETURN(result,
                        co_await ReadEarlierVersion(transfer, std::move(*previous.version)));
  }
  RecordPart(transfer, {.version = GetVersionUnlessShort(transfer, result),
                        .is_changing = is_changing,
                        .is_full = transfer.HasMaxPageCount(),
                        .next_inspection_offset = next_inspection_offset});
  co_return result;
}

Task<Result<ReadResult>> SplitReads::ReadCurrentVersion(Transfer transfer) {
  ReadOptions options = {.needs_version = transfer.HasMaxPageCount()};
  options.get_call_size = [this, transfer]() -> Task<uint64_t> {
    const TransferOrigin origin = co_await inspector_.FindOrigin(transfer);
    co_return origin.kind == TransferOrigin::Kind::kSynchronous ? origin.call_size : UINT64_MAX;
  };
  const auto read = [&] {
    return filesystem_.ReadShared(transfer.handle, transfer.offset, transfer.size, options);
  };
  CO_ASSIGN_OR_RETURN(ReadResult result, co_await read());
  if (result.version || result.size < std::max<size_t>(transfer.size, kMinPartialWriteSize)) {
    co_return result;
  }
  // This node has uncommitted writes, and a call with many buffers has small parts.
  const TransferOrigin origin = co_await inspector_.FindOrigin(transfer);
  if (origin.kind != TransferOrigin::Kind::kSynchronous || origin.call_size == transfer.size) {
    co_return result;
  }
  options.needs_version = true;
  co_return co_await read();
}

Task<Result<ReadResult>> SplitReads::ReadEarlierVersion(Transfer transfer, FileVersion version) {
  const ReadOptions options = {.version = std::move(version)};
  Result<ReadResult> result =
      co_await filesystem_.ReadShared(transfer.handle, transfer.offset, transfer.size, options);
  if (HasErrorCode(result, ESTALE)) {
    co_return MakeError(EINTR);
  }
  co_return result;
}

Task<bool> SplitReads::IsContinuation(Transfer transfer, uint64_t& next_inspection_offset) {
  constexpr uint64_t kInspectionDistance = 32 * kMaxTransferSize;
  const TransferOrigin origin = co_await inspector_.FindOrigin(transfer);
  const bool is_synchronous = origin.kind == TransferOrigin::Kind::kSynchronous;
  if (!is_synchronous || origin.call_size == transfer.size) {
    next_inspection_offset = transfer.offset + kInspectionDistance;
  }
  co_return (is_synchronous && origin.call.GetReadOffset() != transfer.offset);
}

void SplitReads::RecordPart(const Transfer& transfer, Part part) {
  part.sequence_number = transfer.sequence_number;
  part.end_offset = transfer.GetEndOffset();
  const std::pair key = {transfer.thread_id, transfer.handle};
  // An asynchronous read can end after a later read of its thread has started.
  if (const Part* const latest = previous_parts_.Find(key);
      latest == nullptr || latest->sequence_number <= part.sequence_number) {
    previous_parts_.Insert(key, std::move(part));
  }
}

}  // namespace diskbound
