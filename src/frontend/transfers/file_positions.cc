#include "frontend/transfers/file_positions.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "frontend/callers/control_blocks.h"
#include "frontend/linux/linux_kernel.h"

namespace diskbound {

FilePositions::FilePositions(TransferInspector& inspector, WorkerPool& workers)
    : inspector_(inspector),
      workers_(workers),
      required_flags_(strverscmp(GetKernelRelease().c_str(), "6.13") < 0 ? O_DIRECT : 0) {}

bool FilePositions::RecordTransfer(const Transfer& transfer, int open_flags) {
  if ((open_flags & required_flags_) != required_flags_) {
    return false;
  }
  const History* const previous = histories_.Find(GetKey(transfer));
  const bool is_repeated = previous != nullptr && (previous->last.offset == transfer.offset ||
                                                   previous->call_offset == transfer.offset);
  const bool may_be_part = previous != nullptr && previous->last.HasMaxPageCount() &&
                           previous->last.GetEndOffset() == transfer.offset;
  histories_.Insert(GetKey(transfer),
                    {transfer, may_be_part ? previous->call_offset : transfer.offset,
                     is_repeated ? previous->unrepeated_size : transfer.size});
  return is_repeated;
}

void FilePositions::ForgetTransfer(const Transfer& transfer) {
  if (const History* const history = histories_.Find(GetKey(transfer));
      history != nullptr && history->last.sequence_number == transfer.sequence_number) {
    histories_.Erase(GetKey(transfer));
  }
}

Task<> FilePositions::ForgetIfSynchronous(Transfer transfer) {
  static const bool skip = getenv("X_NOFORGET");
  if (skip) co_return;
  if (histories_.Find(GetKey(transfer)) != nullptr &&
      (co_await inspector_.FindOrigin(transfer)).kind == TransferOrigin::Kind::kSynchronous) {
    ForgetTransfer(transfer);
  }
}

Task<Status> FilePositions::CheckExplicitOffset(Transfer transfer) {
  const TransferOrigin origin = co_await inspector_.FindOrigin(transfer);
  const bool is_synchronous = origin.kind == TransferOrigin::Kind::kSynchronous;
  const bool may_use_position = is_synchronous ? origin.call.file_position.has_value()
                                               : origin.kind == TransferOrigin::Kind::kAsynchronous;
  const History* const history = histories_.Find(GetKey(transfer));
  const size_t previous_size = history != nullptr ? history->unrepeated_size : 0;
  const auto uses_position = [transfer, call = origin.call, is_synchronous, previous_size] {
    std::vector<ControlBlock> blocks = ListControlBlocks(transfer, call);
    // The queues also have entries for other files, which are registered or have since been closed.
    std::erase_if(blocks, [&](const ControlBlock& block) {
      return is_synchronous &&
             (!block.descriptor || block.is_vectored || block.buffer.size != previous_size);
    });
    return std::ranges::count(blocks, ControlBlock::kFilePosition, &ControlBlock::offset) > 0 &&
           std::ranges::count(blocks, transfer.offset, &ControlBlock::offset) == 0;
  };
  if (may_use_position && (co_await workers_.RunFunction(uses_position)).value_or(false)) {
    co_return MakeError(ESPIPE, "io_uring has not advanced position {} of inode {}; pass offsets",
                        transfer.offset, transfer.inode_number);
  }
  if (is_synchronous) {
    ForgetTransfer(transfer);
  }
  co_return Status();
}

}  // namespace diskbound
