#include "frontend/transfers/mapped_reads.h"

#include <bit>

#include "frontend/transfers/mapped_buffer.h"

namespace diskbound {

MappedReads::MappedReads(WorkerPool& workers, HelperProcess& helper, const LinuxKernel& kernel,
                         const KernelCache& cache)
    : workers_(workers),
      helper_(helper),
      kernel_(kernel),
      cache_(cache),
      history_(GetKernelRelease()) {}

void MappedReads::RecordPageTransfer(KernelInode inode) {
  if (!cache_.MayHaveDirtyPages()) {
    return;
  }
  history_.RecordEvent();
  // Each doubling of the set removes the closed files.
  if (mapped_inodes_.insert(inode).second && std::has_single_bit(mapped_inodes_.size())) {
    std::erase_if(mapped_inodes_, [this](KernelInode other) { return !cache_.IsOpen(other); });
  }
}

bool MappedReads::HasMappedFiles() {
  while (!mapped_inodes_.empty() && !cache_.IsOpen(*mapped_inodes_.begin())) {
    mapped_inodes_.erase(mapped_inodes_.begin());
  }
  return !mapped_inodes_.empty();
}

bool MappedReads::MayHaveLostBuffer(pid_t thread_id) {
  if (!HasMappedFiles()) {
    return false;
  }
  return history_.NeedsInspection(thread_id) || kernel_.HasRunningInvalidation();
}

Task<Result<bool>> MappedReads::CopyToMappedBuffer(pid_t thread_id, InodeId source, uint64_t offset,
                                                   std::span<const iovec> parts) {
  if (history_.MayRaceWithWriteback(thread_id)) {
    uint64_t size = 0;
    for (const iovec& part : parts) {
      size += part.iov_len;
    }
    const auto inspect = [=] {
      return HasAnonymousBuffer(thread_id, InspectThread(thread_id), offset, size);
    };
    if ((co_await workers_.RunFunction(inspect)).value_or(false)) {
      co_return true;
    }
  }
  const std::string data = ConcatenateParts(parts);
  const HelperCall call = {{.type = HelperCall::Type::kCopyToMappedBuffer,
                            .inode_number = source.block.GetValue(),
                            .offset = offset,
                            .size = data.size(),
                            .data_address = reinterpret_cast<uint64_t>(data.data()),
                            .caller_thread_id = thread_id}};
  pid_t call_thread_id = 0;
  const uint64_t event_count = history_.GetEventCount();
  CO_ASSIGN_OR_RETURN(const uint64_t use, co_await helper_.Run(call, call_thread_id));
  history_.RecordInspection(thread_id, event_count, static_cast<MappingUse>(use));
  co_return static_cast<MappingUse>(use) != MappingUse::kUnknownBuffer;
}

}  // namespace diskbound
