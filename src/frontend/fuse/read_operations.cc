// READ, into the page cache or into the buffer of a caller.
#include <absl/cleanup/cleanup.h>
#include <sys/syscall.h>

#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/transfer_arrival.h"
#include "frontend/transfers/unpinned_buffer.h"

namespace diskbound {
namespace {

// Returns `buffer` with the `shared` ranges substituted.
std::vector<iovec> GatherParts(std::span<uint8_t> buffer, SharedRanges& shared) {
  std::ranges::sort(shared, {}, [](const SharedRange& range) { return range.destination.data(); });
  std::vector<iovec> parts;
  uint8_t* position = buffer.data();
  for (const auto& [destination, source] : shared) {
    parts.push_back({position, static_cast<size_t>(destination.data() - position)});
    parts.push_back({const_cast<uint8_t*>(source.get()), destination.size()});
    position = destination.data() + destination.size();
  }
  parts.push_back({position, static_cast<size_t>(buffer.data() + buffer.size() - position)});
  std::erase_if(parts, [](const iovec& part) { return part.iov_len == 0; });
  return parts;
}

// A lock can be lost during the read.
Task<Result<ReadResult>> ReadInspectedPages(Request& request, fuse_ino_t node_id, FileHandle handle,
                                            ByteRange range) {
  const auto may_time_out = [&]() -> Task<bool> {
    const SystemCall call =
        co_await ReadSystemCall(request.GetMount().workers, request.GetThreadId());
    co_return call.IsAnyOf({SYS_sendfile, SYS_splice, SYS_copy_file_range});
  };
  MountState& mount = request.GetMount();
  const Credentials caller = {.uid = request.GetCaller().uid,
                              .has_capability = request.GetCaller().has_capability};
  for (const KernelInode inode = request.GetKernelInode(node_id);;) {
    const uint64_t loss_count = mount.filesystem.GetLockCloseNumbers().loss_count;
    co_await mount.holders.InspectMappers(inode, handle, request.GetThreadId());
    CO_ASSIGN_OR_RETURN(ReadResult result,
                        co_await mount.kernel_cache.ReadPages(
                            handle, range.begin, range.end - range.begin, may_time_out, caller));
    if (mount.filesystem.GetLockCloseNumbers().loss_count == loss_count) {
      co_return result;
    }
  }
}

Task<Status> ReadIntoPageCache(Request& request, fuse_ino_t node_id, FileHandle handle,
                               ByteRange range) {
  MountState& mount = request.GetMount();
  const Instant start_time = mount.runtime.Now();
  CO_RETURN_IF_ERROR(mount.page_expiry.BeginPageRead(node_id, range.end));
  const absl::Cleanup end_read = [&] { mount.page_expiry.EndPageRead(node_id); };
  CO_ASSIGN_OR_RETURN(ReadResult result,
                      co_await ReadInspectedPages(request, node_id, handle, range));
  const std::vector<iovec> parts = GatherParts({result.buffer.get(), result.size}, result.shared);
  const KernelInode inode = request.GetKernelInode(node_id);
  mount.page_expiry.RenewExpiryTime();
  mount.mapped_reads.RecordPageTransfer(inode);
  mount.unknown_buffers.RecordPageRead(request.GetThreadId(), start_time, inode.id.block.GetValue(),
                                       range);
  request.Reply(fuse_reply_iov, parts.data(), static_cast<int>(parts.size()));
  co_return Status();
}

// Keeps `parts` from going to pages that have left the page cache, or else fails with EINTR. The
// reply must follow without a suspension.
Task<Status> ProtectBuffer(MountState& mount, InodeId inode, Transfer transfer, PinTime pin_time,
                           std::span<const iovec> parts) {
  using enum TransferOrigin::Kind;
  MappedReads& mapped_reads = mount.mapped_reads;
  const pid_t thread_id = transfer.thread_id;
  const auto copy_parts = [&] {
    return mapped_reads.CopyToMappedBuffer(thread_id, inode, transfer.offset, parts);
  };
  const auto may_follow_writeback = [&] {
    return mount.unknown_buffers.HasWritebackSince(
        mapped_reads.HasMappedFiles() ? pin_time.lower_bound : pin_time.estimate);
  };
  bool is_copied = false;
  if (!may_follow_writeback() && mapped_reads.MayHaveLostBuffer(thread_id)) {
    CO_ASSIGN_OR_RETURN(is_copied, co_await copy_parts());
  }
  if (!may_follow_writeback()) {
    co_return Status();
  }
  const TransferOrigin origin = co_await mount.transfers.FindOrigin(transfer);
  // Neither a failed inspection nor CPU time proves that the read is asynchronous.
  const bool may_be_synchronous = origin.kind == kSynchronous || origin.kind == kUnknown ||
                                  origin.call.state == SystemCall::State::kRunning;
  if (may_be_synchronous && !is_copied && mapped_reads.MayHaveLostBuffer(thread_id)) {
    CO_ASSIGN_OR_RETURN(is_copied, co_await copy_parts());
    if (!is_copied && origin.kind == kSynchronous) {
      co_return MakeError(EINTR);
    }
  }
  if (origin.kind == kSynchronous || origin.kind == kKernelBuffer) {
    co_return Status();
  }
  co_return co_await mount.unknown_buffers.CheckBuffer(transfer, origin.call, pin_time);
}

// Replies unless it fails.
Task<Result<size_t>> ReadIntoCallerBuffer(Request& request, KernelInode inode, Transfer transfer,
                                          int open_flags, PositionCheck position_check) {
  MountState& mount = request.GetMount();
  const PinTime pin_time = mount.unknown_buffers.RecordReadArrival(transfer.thread_id);
  CO_ASSIGN_OR_RETURN(ReadResult result, co_await mount.split_reads.ReadPart(transfer));
  if (result.size > 0) {
    co_await mount.kernel_cache.RaiseSizeAfterRead(inode, transfer.offset + result.size);
  }
  CO_RETURN_IF_ERROR(
      co_await mount.holders.CheckReader(inode.id, transfer.handle, transfer.thread_id));
  const std::vector<iovec> parts = GatherParts({result.buffer.get(), result.size}, result.shared);
  if (result.size > 0) {
    if (position_check != PositionCheck::kNone) {
      CO_RETURN_IF_ERROR(
          co_await mount.file_positions.CheckExplicitOffset(transfer, position_check));
    }
    CO_RETURN_IF_ERROR(
        co_await FillUnpinnedBuffer(mount.transfers, mount.workers, transfer, open_flags, parts));
    CO_RETURN_IF_ERROR(co_await ProtectBuffer(mount, inode.id, transfer, pin_time, parts));
  }
  request.Reply(fuse_reply_iov, parts.data(), static_cast<int>(parts.size()));
  co_return result.size;
}

Task<Status> Read(Request& request, fuse_ino_t node_id, size_t size, off_t offset,
                  fuse_file_info file) {
  CHECK(size <= kMaxTransferSize);
  const ByteRange range = MakeByteRange(offset, size);
  // Only a read into the page cache has no owner.
  if (file.lock_owner == 0) {
    co_return co_await ReadIntoPageCache(request, node_id, file.fh, range);
  }
  MountState& mount = request.GetMount();
  if (mount.holders.MayHaveRangeLock(request.GetInode(node_id), file.fh) &&
      mount.query_timeouts.TakeTimeout(request.GetThreadId())) {
    co_return MakeError(ETIMEDOUT, "cannot read inode {}: a query under its lock has timed out",
                        request.GetInode(node_id).block);
  }
  FilePositions& positions = mount.file_positions;
  const Transfer transfer = RecordTransfer(request, node_id, file.fh, range, /*is_write=*/false);
  const Result<size_t> read_size =
      co_await ReadIntoCallerBuffer(request, request.GetKernelInode(node_id), transfer, file.flags,
                                    positions.RecordTransfer(transfer, file.flags));
  positions.RecordResult(transfer, read_size);
  // SQLite reports EIO from a read as a malformed database.
  if (HasErrorCode(read_size, EIO) && request.GetFilesystem().HasFailedByLockLoss(file.fh)) {
    co_return MakeError(ENOLCK, "the locks on inode {} were lost", request.GetInode(node_id).block);
  }
  co_return read_size.map([](size_t /*size*/) {});
}

}  // namespace

void AddReadOperations(fuse_lowlevel_ops& operations) { operations.read = Dispatch<Read>; }

}  // namespace diskbound
