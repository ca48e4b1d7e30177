#include "frontend/fuse/workarounds/file_positions.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "frontend/fuse/workarounds/control_blocks.h"
#include "frontend/fuse/workarounds/linux_kernel.h"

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
                    {transfer, may_be_part ? previous->call_offset : transfer.offset});
  return is_repeated;
}

Task<TransferOrigin> FilePositions::ForgetIfSynchronous(Transfer transfer) {
  const TransferOrigin origin = co_await inspector_.FindOrigin(transfer);
  if (const History* const history = histories_.Find(GetKey(transfer));
      origin.kind == TransferOrigin::Kind::kSynchronous && history != nullptr &&
      history->last.sequence_number == transfer.sequence_number) {
    histories_.Erase(GetKey(transfer));
  }
  co_return origin;
}

Task<Status> FilePositions::CheckExplicitOffset(Transfer transfer) {
  const TransferOrigin origin = co_await ForgetIfSynchronous(transfer);
  if (origin.kind != TransferOrigin::Kind::kAsynchronous) {
    co_return Status();
  }
  const auto uses_position = [transfer, call = origin.call] {
    const std::vector<ControlBlock> blocks = ListControlBlocks(transfer, call);
    return std::ranges::count(blocks, ControlBlock::kFilePosition, &ControlBlock::offset) > 0 &&
           std::ranges::count(blocks, transfer.offset, &ControlBlock::offset) == 0;
  };
  if ((co_await workers_.RunFunction(uses_position)).value_or(false)) {
    co_return MakeError(ESPIPE, "io_uring has not advanced position {} of inode {}; pass offsets",
                        transfer.offset, transfer.inode_number);
  }
  co_return Status();
}

}  // namespace diskbound
