#include "frontend/transfers/unpinned_buffer.h"

#include <fcntl.h>

#include <cstring>

#include "base/process_status.h"
#include "frontend/linux/linux_kernel.h"
#include "frontend/transfers/mapped_buffer.h"

namespace diskbound {
namespace {

// Whether no other thread of the process exists, or has had a page fault before it ended.
bool IsOnlyThread(pid_t thread_id) {
  const auto process = ReadProcessStatus(fmt::format("/proc/{}", thread_id));
  if (!process || process->thread_count != 1) {
    return false;
  }
  const auto thread = ReadProcessStatus(fmt::format("/proc/{0}/task/{0}", thread_id));
  return thread && thread->minor_fault_count == process->minor_fault_count;
}

bool StoreData(const Transfer& transfer, const SystemCall& call, const std::string& data) {
  const std::vector<BufferPart> parts =
      ListBufferParts(transfer.thread_id, call, transfer.offset, data.size());
  return std::ranges::all_of(parts, [&](const BufferPart& part) {
    return WriteCallerMemory(transfer.thread_id, part.range,
                             const_cast<char*>(data.data()) + part.data_index);
  });
}

}  // namespace

Task<Status> FillUnpinnedBuffer(TransferInspector& inspector, WorkerPool& workers,
                                Transfer transfer, int open_flags, std::span<const iovec> parts) {
  static const bool kPinsBuffers = strverscmp(GetKernelRelease().c_str(), "6.9") >= 0;
  const auto is_only_thread = [transfer] { return IsOnlyThread(transfer.thread_id); };
  if (kPinsBuffers || (co_await workers.RunFunction(is_only_thread)).value_or(false)) {
    co_return Status();
  }
  const TransferOrigin origin = co_await inspector.FindOrigin(transfer);
  // On these kernels, only O_DIRECT lets a thread leave its call before the reply. Without it, the
  // call has sent the request even if it names another file, as that of an overlay.
  const bool is_sender =
      origin.kind == TransferOrigin::Kind::kSynchronous || (open_flags & O_DIRECT) == 0;
  if (!is_sender || !origin.call.GetReadOffset()) {
    co_return Status();
  }
  auto store_data = [transfer, call = origin.call, data = ConcatenateParts(parts)] {
    return StoreData(transfer, call, data);
  };
  // There is no timeout, because a store after the reply would corrupt the caller's memory.
  if (!(co_await workers.RunFunction(std::move(store_data), Duration::max())).value_or(false)) {
    co_return MakeError(EFAULT);
  }
  co_return Status();
}

}  // namespace diskbound
