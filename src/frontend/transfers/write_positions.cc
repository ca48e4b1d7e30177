#include "frontend/transfers/write_positions.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <map>

#include "frontend/callers/control_blocks.h"
#include "frontend/kernel/write_barrier.h"

namespace diskbound {
namespace {

bool SelectsAppend(bool has_append_mode, int write_flags) {
  // RWF_NOAPPEND, which Linux has had since 6.9.
  constexpr int kNoAppendFlag = 0x20;
  return has_append_mode ? (write_flags & kNoAppendFlag) == 0 : (write_flags & RWF_APPEND) != 0;
}

// Searches for the control block of an asynchronous write.
struct ControlBlockSearch {
  struct Matches {
    // The kernel's offset of the call for each matching block, by whether that appends.
    std::map<bool, uint64_t> call_offsets;
    // Whether any block for the file appends, even one that does not match.
    bool has_append = false;
    // Whether one has several buffers, and so may be split into small parts.
    bool has_vector = false;
    // Whether the running call appends the data through a descriptor that does not name the file.
    // Another thread may have closed or replaced it since.
    bool has_unattributed_append = false;
  };

  Matches operator()() const {
    std::map<bool, uint64_t> call_offsets;
    bool has_append = false;
    bool has_vector = false;
    for (const ControlBlock& block : ListControlBlocks(transfer, call)) {
      const bool is_append = SelectsAppend(has_append_mode, block.flags);
      has_append |= is_append;
      has_vector |= block.is_vectored && block.buffer.size > 1;
      const bool has_offset = !is_append && block.offset != ControlBlock::kFilePosition;
      for (const uint64_t offset : has_offset ? std::vector{block.offset}
                                              : std::vector{continued_offset, transfer.offset}) {
        if (offset <= transfer.offset && !call_offsets.contains(is_append) &&
            HasWriteData(transfer, block, transfer.offset - offset, data_prefix)) {
          call_offsets[is_append] = offset;
        }
      }
    }
    const auto appends_data = [&](const ControlBlock& block) {
      return SelectsAppend(has_append_mode, block.flags) &&
             (HasWriteData(transfer, block, 0, data_prefix) ||
              HasWriteData(transfer, block, transfer.offset - continued_offset, data_prefix));
    };
    const bool has_unattributed_append =
        (call_offsets.empty() || call.number != SYS_io_submit) &&
        std::ranges::any_of(ListCallWrites(transfer.thread_id, call), appends_data);
    return {call_offsets, has_append, has_vector, has_unattributed_append};
  }

  Transfer transfer;
  SystemCall call;
  bool has_append_mode = false;
  // The kernel's offset of the call that `transfer` may continue.
  uint64_t continued_offset = 0;
  std::vector<uint8_t> data_prefix;
};

}  // namespace

WritePositions::HandleState& WritePositions::GetHandleState(FileHandle handle) {
  HandleState* const found = handles_.Find(handle);
  return found != nullptr ? *found : handles_.Insert(handle, {});
}

WritePositions::Resolver WritePositions::MakeResolver(const WriteRequest& request) {
  const Transfer& transfer = request.transfer;
  // The next part of a large append follows the previous one, whatever the kernel's size.
  const PartialAppend* const previous = partial_appends_.Find(request.node_id);
  const bool may_be_append = request.append_offsets.Contains(transfer.offset) ||
                             request.may_precede_raise ||
                             (previous != nullptr && previous->end_offset == transfer.offset);
  const uint64_t end_offset = transfer.GetEndOffset();
  if (may_be_append && transfer.size >= kMinPartialWriteSize) {
    partial_appends_.Insert(request.node_id, {end_offset, transfer.sequence_number});
  } else {
    partial_appends_.Erase(request.node_id);
  }
  // A refusal by FilePositions includes the later parts of its call.
  std::optional<uint64_t>& repeated_call_end = GetHandleState(transfer.handle).repeated_call_end;
  const bool may_be_refused =
      request.position_check != PositionCheck::kNone || repeated_call_end == transfer.offset;
  repeated_call_end =
      may_be_refused && transfer.HasMaxPageCount() ? std::optional(end_offset) : std::nullopt;
  if (!may_be_append && !may_be_refused && !request.has_append_mode) {
    return {};
  }
  const auto resolve_position = [this, request, may_be_append](uint64_t file_size) {
    return ResolvePosition(request, may_be_append, file_size);
  };
  return {resolve_position, may_be_append};
}

Task<Result<uint64_t>> WritePositions::ResolvePosition(WriteRequest request, bool may_be_append,
                                                       uint64_t file_size) {
  const Transfer& transfer = request.transfer;
  const HandleState previous = GetHandleState(transfer.handle);
  Status status = previous.call_range.end == transfer.offset ? previous.call_status : Status();
  // A synchronous call sends no further part after an error.
  if (!status) {
    const TransferOrigin origin = co_await inspector_.FindOrigin(transfer);
    if (origin.kind == TransferOrigin::Kind::kSynchronous && origin.call_size >= transfer.size) {
      status = {};
    }
  }
  if (status && request.position_check != PositionCheck::kNone) {
    status = co_await file_positions_.CheckExplicitOffset(
        transfer, request.position_check, transfer.GetEndOffset() > request.kernel_size.max_size);
  }
  Result<bool> is_append = status.map([&] { return transfer.offset == file_size; });
  if (status && transfer.offset != file_size &&
      (may_be_append || request.has_append_mode ||
       request.position_check == PositionCheck::kRepeatedOffset)) {
    is_append = co_await IsAppend(request, may_be_append);
  }
  // The kernel would derive the file position from the watchdog's size. O_APPEND is exempt, because
  // stdio discards its buffer after EINTR.
  if (is_append.value_or(false) && transfer.offset >= request.expired_size &&
      file_size < request.expired_size && !request.has_append_mode) {
    is_append = MakeError(EINTR);
  }
  HandleState& state = GetHandleState(transfer.handle);
  state.call_status = {};
  if (!is_append) {
    if (transfer.size >= kMinPartialWriteSize) {
      state.call_range = {transfer.offset, transfer.GetEndOffset()};
      state.call_status = tl::unexpected(is_append.error());
    }
    co_return tl::unexpected(is_append.error());
  }
  if (*is_append) {
    state.confirmed_offset.reset();
    co_return file_size;
  }
  if (const PartialAppend* const latest = partial_appends_.Find(request.node_id);
      latest != nullptr && latest->sequence_number == transfer.sequence_number) {
    partial_appends_.Erase(request.node_id);
  }
  co_return transfer.offset;
}

Task<Result<bool>> WritePositions::IsAppend(const WriteRequest& request, bool may_be_append) {
  using Kind = TransferOrigin::Kind;
  const TransferOrigin origin = co_await inspector_.FindOrigin(request.transfer);
  if (origin.kind == Kind::kSynchronous || origin.kind == Kind::kKernelBuffer) {
    const bool is_append = SelectsAppend(request.has_append_mode, origin.call.GetWriteFlags());
    GetHandleState(request.transfer.handle).may_have_appender |= is_append;
    co_return is_append;
  }
  if (!may_be_append && !request.has_append_mode) {
    co_return false;
  }
  Evidence evidence = Evidence::kNone;
  if (origin.kind == Kind::kAsynchronous) {
    evidence = co_await InspectSubmitter(request, origin.call);
  }
  // The queues also hold completed entries, whose buffers may have been reused.
  if (evidence == Evidence::kAppendingBlock && !may_be_append) {
    evidence = Evidence::kNone;
  }
  if (evidence == Evidence::kAppendingBlock || evidence == Evidence::kPositionalBlock) {
    co_return evidence == Evidence::kAppendingBlock;
  }
  if (request.has_append_mode) {
    co_return IsAppendByOffset(request, may_be_append, evidence);
  }
  // An append does not wait if a push raises the kernel's size just after it has taken its offset.
  bool& may_have_appender = GetHandleState(request.transfer.handle).may_have_appender;
  may_have_appender |=
      origin.kind == Kind::kAsynchronous && evidence != Evidence::kSubmitterDoesNotWait;
  if (evidence == Evidence::kNone || may_have_appender || request.may_precede_raise) {
    co_return MakeError(EINTR);
  }
  co_return false;
}

// A change of the kernel's size during an append can falsify either `may_be_append` or `evidence`,
// so one of them alone does not allow an overwrite.
Result<bool> WritePositions::IsAppendByOffset(const WriteRequest& request, bool may_be_append,
                                              Evidence evidence) {
  const Transfer& transfer = request.transfer;
  const bool is_submitter_idle =
      (evidence == Evidence::kSubmitterDoesNotWait || evidence == Evidence::kMissingBlock) &&
      transfer.GetEndOffset() <= request.kernel_size.max_size;
  if (may_be_append && !is_submitter_idle) {
    return true;
  }
  // The repetition of an append would have taken a new offset from the kernel's size.
  std::optional<uint64_t>& confirmed_offset = GetHandleState(transfer.handle).confirmed_offset;
  const bool is_confirmed = confirmed_offset == transfer.offset;
  if (may_be_append ? is_confirmed : is_submitter_idle || is_confirmed) {
    confirmed_offset = transfer.GetEndOffset();
    return false;
  }
  confirmed_offset = transfer.offset;
  return MakeError(EINTR);
}

Task<WritePositions::Evidence> WritePositions::InspectSubmitter(const WriteRequest& request,
                                                                SystemCall call) {
  constexpr size_t kMaxPrefixSize = 4096;
  const Transfer& transfer = request.transfer;
  const ByteRange previous = GetHandleState(transfer.handle).call_range;
  const auto prefix = request.data.first(std::min(request.data.size(), kMaxPrefixSize));
  const ControlBlockSearch search = {
      .transfer = transfer,
      .call = call,
      .has_append_mode = request.has_append_mode,
      .continued_offset = previous.end == transfer.offset ? previous.begin : transfer.offset,
      .data_prefix = {prefix.begin(), prefix.end()}};
  const auto matches = co_await workers_.RunFunction(search);
  // An append extends the file, so the kernel makes its submitter wait for the reply.
  const bool is_last_part =
      matches && matches->has_append && !matches->has_vector && !transfer.HasMaxPageCount();
  if (co_await inspector_.HasLaterCall(transfer, is_last_part)) {
    co_return Evidence::kSubmitterDoesNotWait;
  }
  GetHandleState(transfer.handle).may_have_appender |= matches && matches->has_append;
  if (matches && matches->has_unattributed_append) {
    GetHandleState(transfer.handle).call_range = {search.continued_offset, transfer.GetEndOffset()};
    co_return Evidence::kNone;
  }
  // A queue entry may have been reused, and a very large submission keeps its thread running.
  const bool may_lack_block =
      call.state == SystemCall::State::kUringWorker || call.number == SYS_io_uring_enter ||
      (call.state == SystemCall::State::kRunning && transfer.HasMaxPageCount());
  if (matches && !may_lack_block && call.number != SYS_io_submit &&
      matches->call_offsets.contains(true)) {
    co_return Evidence::kSubmitterDoesNotWait;
  }
  if (!matches || matches->call_offsets.size() > 1) {
    co_return Evidence::kNone;
  }
  if (matches->call_offsets.empty()) {
    const bool is_ambiguous =
        may_lack_block ? matches->has_append || transfer.offset >= request.kernel_size.min_size
                       : matches->has_append && call.number == SYS_io_submit;
    co_return is_ambiguous ? Evidence::kNone
    : may_lack_block       ? Evidence::kMissingBlock
                           : Evidence::kSubmitterDoesNotWait;
  }
  const auto [is_append, call_offset] = *matches->call_offsets.begin();
  GetHandleState(transfer.handle).call_range = {call_offset, transfer.GetEndOffset()};
  co_return is_append ? Evidence::kAppendingBlock : Evidence::kPositionalBlock;
}

}  // namespace diskbound
