#include "frontend/transfers/file_positions.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "base/text_file.h"
#include "frontend/callers/control_blocks.h"
#include "frontend/linux/linux_kernel.h"

namespace diskbound {

FilePositions::FilePositions(TransferInspector& inspector, WorkerPool& workers)
    : inspector_(inspector),
      workers_(workers),
      required_flags_(strverscmp(GetKernelRelease().c_str(), "6.13") < 0 ? O_DIRECT : 0),
      is_advanced_by_extension_(strverscmp(GetKernelRelease().c_str(), "7.3") >= 0) {}

bool FilePositions::IsIoUringWorker(pid_t thread_id) {
  if (const bool* const is_worker = is_worker_by_thread_.Find(thread_id)) {
    return *is_worker;
  }
  const std::string name = ReadTextFile(fmt::format("/proc/{}/comm", thread_id)).value_or("");
  return is_worker_by_thread_.Insert(thread_id, name.starts_with("iou-wrk-"));
}

std::optional<Transfer> FilePositions::FindReadAtSameOffset(const Transfer& transfer) {
  const History* const read =
      transfer.is_write ? histories_.Find({transfer.handle, false}) : nullptr;
  if (read == nullptr || read->last.size == 0 || read->call_offset != transfer.offset) {
    return std::nullopt;
  }
  return read->last;
}

Task<bool> FilePositions::MayHaveUsedPosition(Transfer read) {
  const auto has_entry = [read] {
    return std::ranges::any_of(ListControlBlocks(read, {}), [&](const ControlBlock& block) {
      return block.descriptor && block.offset == ControlBlock::kFilePosition &&
             (block.is_vectored || block.buffer.size >= read.size);
    });
  };
  co_return (co_await workers_.RunFunction(has_entry)).value_or(false);
}

PositionCheck FilePositions::RecordTransfer(const Transfer& transfer, int open_flags) {
  if ((open_flags & required_flags_) != required_flags_) {
    return PositionCheck::kNone;
  }
  const bool follows_read =
      FindReadAtSameOffset(transfer) && handles_with_offsets_.Find(transfer.handle) == nullptr;
  const History* const previous = histories_.Find(GetKey(transfer));
  const bool is_from_worker = previous != nullptr && IsIoUringWorker(transfer.thread_id);
  const bool is_first = previous == nullptr || transfer.offset == 0 || follows_read ||
                        (is_from_worker && !previous->is_from_worker);
  const bool is_repeated =
      previous != nullptr && previous->last.size > 0 &&
      (previous->last.offset == transfer.offset || previous->call_offset == transfer.offset);
  const bool may_be_part = previous != nullptr && previous->last.HasMaxPageCount() &&
                           previous->last.GetEndOffset() == transfer.offset;
  histories_.Insert(GetKey(transfer),
                    {transfer, may_be_part ? previous->call_offset : transfer.offset,
                     is_repeated ? previous->unrepeated_size : transfer.size, is_from_worker});
  return is_repeated ? PositionCheck::kRepeatedOffset
         : is_first  ? PositionCheck::kFirstTransfer
                     : PositionCheck::kNone;
}

void FilePositions::ForgetTransfer(const Transfer& transfer) {
  if (const History* const history = histories_.Find(GetKey(transfer));
      history != nullptr && history->last.sequence_number == transfer.sequence_number) {
    histories_.Insert(GetKey(transfer), {});
  }
}

Task<Status> FilePositions::CheckExplicitOffset(Transfer transfer, PositionCheck check,
                                                bool extends_file) {
  const TransferOrigin origin = co_await inspector_.FindOrigin(transfer);
  const bool is_synchronous = origin.kind == TransferOrigin::Kind::kSynchronous;
  const bool is_repeated = check == PositionCheck::kRepeatedOffset;
  const bool may_use_position =
      is_synchronous ? is_repeated && origin.call.file_position.has_value()
                     : origin.kind == TransferOrigin::Kind::kAsynchronous &&
                           (is_repeated || !(extends_file && is_advanced_by_extension_));
  const History* const history = histories_.Find(GetKey(transfer));
  const size_t previous_size = history != nullptr ? history->unrepeated_size : 0;
  const auto uses_position = [transfer, call = origin.call, is_synchronous, is_repeated,
                              previous_size] {
    std::vector<ControlBlock> blocks = ListControlBlocks(transfer, call);
    // The queues also have entries for other files, which are registered or have since been closed.
    std::erase_if(blocks, [&](const ControlBlock& block) {
      return is_synchronous
                 ? !block.descriptor || block.is_vectored || block.buffer.size != previous_size
                 : !is_repeated && !block.descriptor && block.offset == ControlBlock::kFilePosition;
    });
    return std::ranges::count(blocks, ControlBlock::kFilePosition, &ControlBlock::offset) > 0 &&
           std::ranges::count(blocks, transfer.offset, &ControlBlock::offset) == 0;
  };
  bool is_refused =
      may_use_position && (co_await workers_.RunFunction(uses_position)).value_or(false);
  if (is_synchronous && transfer.is_write && !origin.call.file_position) {
    handles_with_offsets_.Insert(transfer.handle, true);
  } else if (is_synchronous && transfer.is_write) {
    handles_with_offsets_.Erase(transfer.handle);
    if (const std::optional<Transfer> read = FindReadAtSameOffset(transfer); read && !is_refused) {
      is_refused = co_await MayHaveUsedPosition(*read);
    }
  }
  if (is_refused) {
    // A refused transfer leaves the position as it should be.
    if (!is_repeated) {
      histories_.Erase(GetKey(transfer));
    }
    co_return MakeError(ESPIPE, "io_uring does not advance position {} of inode {}; pass offsets",
                        transfer.offset, transfer.inode_number);
  }
  if (is_synchronous) {
    ForgetTransfer(transfer);
  }
  co_return Status();
}

}  // namespace diskbound
