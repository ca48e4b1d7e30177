#include "frontend/transfers/transfer_inspector.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include "frontend/kernel/pending_replies.h"

namespace diskbound {
namespace {

bool UsesKernelBuffer(const Transfer& transfer, const SystemCall& call) {
  const auto names_file = [&](size_t source_index, size_t target_index) {
    const uint64_t descriptor = call.arguments[transfer.is_write ? target_index : source_index];
    return IsDescriptorOfTransfer(transfer, static_cast<int>(descriptor));
  };
  return (call.number == SYS_sendfile && names_file(1, 0)) ||
         (call.IsAnyOf({SYS_splice, SYS_copy_file_range}) && names_file(0, 2)) ||
         call.IsAnyOf({SYS_execve, SYS_execveat, SYS_finit_module});
}

TransferOrigin InspectTransfer(const Transfer& transfer) {
  using Kind = TransferOrigin::Kind;
  const SystemCall call = InspectThread(transfer.thread_id);
  if (call.state == SystemCall::State::kUnreadable) {
    return {};
  }
  const std::optional<uint64_t> read_offset = call.GetReadOffset();
  const bool has_direction =
      transfer.is_write
          ? call.IsAnyOf({SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2})
          : read_offset && *read_offset <= transfer.offset;
  if (has_direction && IsDescriptorOfTransfer(transfer, static_cast<int>(call.arguments[0]))) {
    uint64_t call_size = 0;
    for (const MemoryRange buffer : ListCallBuffers(transfer.thread_id, call)) {
      call_size += buffer.size;
    }
    if (transfer.GetEndOffset() <= read_offset.value_or(transfer.offset) + call_size) {
      return {Kind::kSynchronous, call, call_size};
    }
  }
  return {UsesKernelBuffer(transfer, call) ? Kind::kKernelBuffer : Kind::kAsynchronous, call};
}

}  // namespace

bool IsDescriptorOfTransfer(const Transfer& transfer, int descriptor) {
  const std::string path = fmt::format("/proc/{}/fd/{}", transfer.thread_id, descriptor);
  struct statx status{};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
         makedev(status.stx_dev_major, status.stx_dev_minor) == transfer.device &&
         status.stx_ino == transfer.inode_number;
}

std::vector<MemoryRange> ListCallBuffers(pid_t thread_id, const SystemCall& call) {
  if (call.IsAnyOf({SYS_read, SYS_pread64, SYS_write, SYS_pwrite64})) {
    return {{call.arguments[1], call.arguments[2]}};
  }
  return ReadCallerVector(thread_id, call.arguments[1], call.arguments[2],
                          call.has_32_bit_pointers);
}

Transfer TransferInspector::RecordArrival(Transfer transfer) {
  transfer.device = mount_device_;
  transfer.sequence_number = ++transfer_count_;
  const ThreadHistory* const history = histories_.Find(transfer.thread_id);
  const bool is_adjacent = history != nullptr && history->latest.handle == transfer.handle &&
                           history->latest.is_write == transfer.is_write &&
                           history->latest.GetEndOffset() == transfer.offset;
  histories_.Insert(transfer.thread_id,
                    {transfer, is_adjacent ? history->first_sequence_number : transfer_count_});
  return transfer;
}

Task<TransferOrigin> TransferInspector::FindOrigin(Transfer transfer) {
  const auto inspect = [transfer] { return InspectTransfer(transfer); };
  TransferOrigin origin = (co_await workers_.RunFunction(inspect)).value_or(TransferOrigin());
  if (origin.kind == TransferOrigin::Kind::kSynchronous) {
    // A synchronous call sends one request at a time, so it owns only the thread's latest one.
    co_await WaitForQueuedRequests();
    if (const ThreadHistory* const history = histories_.Find(transfer.thread_id);
        history != nullptr && history->latest.sequence_number != transfer.sequence_number) {
      origin.kind = TransferOrigin::Kind::kAsynchronous;
    }
  }
  co_return origin;
}

Task<bool> TransferInspector::HasLaterCall(Transfer transfer, bool is_last_part) {
  co_await WaitForQueuedRequests();
  const ThreadHistory* const history = histories_.Find(transfer.thread_id);
  co_return history != nullptr &&
      (is_last_part ? history->latest.sequence_number : history->first_sequence_number) >
          transfer.sequence_number;
}

Task<> TransferInspector::WaitForQueuedRequests() {
  return diskbound::WaitForQueuedRequests(runtime_, kernel_);
}

}  // namespace diskbound
