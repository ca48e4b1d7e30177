#include "frontend/fuse/workarounds/write_positions.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <map>

#include "frontend/fuse/workarounds/control_blocks.h"
#include "node/cache/write_barrier.h"

namespace diskbound {
namespace {

bool SelectsAppend(bool has_append_mode, int write_flags) {
  // RWF_NOAPPEND, which Linux has had since 6.9.
  constexpr int kNoAppendFlag = 0x20;
  return has_append_mode ? (write_flags & kNoAppendFlag) == 0 : (write_flags & RWF_APPEND) != 0;
}

// Searches for the control block of an asynchronous write.
struct ControlBlockSearch {
  // Returns the kernel's offset of the call for each matching block, by whether that appends.
  std::map<bool, uint64_t> operator()() const {
    std::map<bool, uint64_t> call_offsets;
    for (const ControlBlock& block : ListControlBlocks(transfer, call)) {
      const bool is_append = SelectsAppend(has_append_mode, block.flags);
      const bool has_offset = !is_append && block.offset != ControlBlock::kFilePosition;
      for (const uint64_t offset : has_offset ? std::vector{block.offset}
                                              : std::vector{continued_offset, transfer.offset}) {
        if (offset <= transfer.offset && !call_offsets.contains(is_append) &&
            HasWriteData(transfer, block, transfer.offset - offset, data_prefix)) {
          call_offsets[is_append] = offset;
        }
      }
    }
    return call_offsets;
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

PositionResolver WritePositions::MakeResolver(const WriteRequest& request) {
  const Transfer& transfer = request.transfer;
  HandleState& state = GetHandleState(transfer.handle);
  const uint64_t min_offset = std::min(state.append_offsets.min_size, request.kernel_size.min_size);
  const uint64_t max_offset = std::max(state.append_offsets.max_size, request.kernel_size.max_size);
  const uint64_t end_offset = transfer.GetEndOffset();
  state.sequence_number = transfer.sequence_number;
  // The next part of a large append follows this one, even if the kernel's size has been raised.
  state.append_offsets = {end_offset, std::max(request.kernel_size.max_size, end_offset)};
  if (!request.has_append_mode && !request.is_offset_repeated && transfer.offset < min_offset) {
    state.append_offsets.min_size = std::max(request.kernel_size.min_size, end_offset);
    return nullptr;
  }
  const bool may_be_append =
      request.has_append_mode || (min_offset <= transfer.offset && transfer.offset <= max_offset);
  return [this, request, may_be_append](uint64_t file_size) {
    return ResolvePosition(request, may_be_append, file_size);
  };
}

Task<Result<uint64_t>> WritePositions::ResolvePosition(WriteRequest request, bool may_be_append,
                                                       uint64_t file_size) {
  const Transfer& transfer = request.transfer;
  const HandleState previous = GetHandleState(transfer.handle);
  Status status = previous.call_range.end == transfer.offset ? previous.call_status : Status();
  if (status && request.is_offset_repeated) {
    status = co_await file_positions_.CheckExplicitOffset(transfer);
  }
  Result<bool> is_append = status.map([] { return true; });
  if (status && transfer.offset != file_size) {
    is_append = co_await IsAppend(request, may_be_append);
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
    co_return file_size;
  }
  if (state.sequence_number == transfer.sequence_number) {
    state.append_offsets.min_size = std::max(request.kernel_size.min_size, transfer.GetEndOffset());
  }
  co_return transfer.offset;
}

Task<Result<bool>> WritePositions::IsAppend(const WriteRequest& request, bool may_be_append) {
  using Kind = TransferOrigin::Kind;
  const TransferOrigin origin = co_await inspector_.FindOrigin(request.transfer);
  if (origin.kind == Kind::kSynchronous || origin.kind == Kind::kKernelBuffer) {
    co_return SelectsAppend(request.has_append_mode, origin.call.GetWriteFlags());
  }
  if (!may_be_append) {
    co_return false;
  }
  std::optional<bool> is_append;
  if (origin.kind == Kind::kAsynchronous) {
    is_append = co_await IsAsynchronousAppend(request, origin.call);
  }
  if (!is_append && !request.has_append_mode) {
    co_return MakeError(EINTR);
  }
  co_return is_append.value_or(true);
}

Task<std::optional<bool>> WritePositions::IsAsynchronousAppend(const WriteRequest& request,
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
  const auto call_offsets = co_await workers_.RunFunction(search);
  if (!call_offsets || call_offsets->size() > 1) {
    co_return std::nullopt;
  }
  if (call_offsets->empty()) {
    // An append extends the file, so the kernel makes its submitter wait for the reply. Only the
    // submission of a very large one keeps the thread running.
    const bool may_be_waiting =
        call.state == SystemCall::State::kUringWorker ||
        (call.state == SystemCall::State::kRunning && transfer.HasMaxPageCount()) ||
        call.IsAnyOf({SYS_io_submit, SYS_io_uring_enter});
    co_return may_be_waiting ? std::nullopt : std::optional(request.has_append_mode);
  }
  const auto [is_append, call_offset] = *call_offsets->begin();
  GetHandleState(transfer.handle).call_range = {call_offset, transfer.GetEndOffset()};
  co_return is_append;
}

}  // namespace diskbound
