// WRITE and FSYNC.
#include <fcntl.h>

#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/transfer_arrival.h"

namespace diskbound {
namespace {

// `write.range` has the size of `data`.
Task<Status> WriteAndReply(Request& request, InodeId id, KernelWrite write,
                           std::span<const uint8_t> data, WriteOptions options) {
  const auto change = [&]() -> Task<Status> {
    const std::optional<uint64_t> offset =
        write.kind == KernelWrite::Kind::kAppend ? std::nullopt : std::optional(write.range.begin);
    Status status;
    // The kernel has already marked a page clean, so its writeback never times out. It is
    // idempotent, so it is also repeated after a commit without an answer.
    do {
      status = co_await request.GetFilesystem().Write(request.GetCaller(), write.handle, offset,
                                                      data, options);
    } while (
        write.kind == KernelWrite::Kind::kWriteback &&
        (HasErrorCode(status, ETIMEDOUT) || HasErrorKind(status, ErrorKind::kUnknownOutcome)) &&
        !request.IsAbandoned());
    if (status && (write.kind == KernelWrite::Kind::kAppend ||
                   (write.kind == KernelWrite::Kind::kPossibleAppend &&
                    request.GetMount().write_positions.MayHaveAppender(write.handle)))) {
      co_await request.GetMount().kernel_cache.RecordAppend(write.handle);
    }
    if (write.kind != KernelWrite::Kind::kWriteback) {
      co_await request.GetMount().permissions.WaitForRefresh(id);
    }
    co_return status;
  };
  CO_RETURN_IF_ERROR(co_await request.GetMount().kernel_cache.RunWrite(write, change));
  request.Reply(fuse_reply_write, data.size());
  co_return Status();
}

// `data` points into `storage`.
Task<Status> Write(Request& request, fuse_ino_t node_id, RequestBufferPool::Buffer storage,
                   std::span<const uint8_t> data, off_t offset, fuse_file_info file) {
  // The kernel derives the offset of an append from its cached size, which misses other nodes.
  const bool is_append = (file.flags & O_APPEND) != 0 && !file.writepage;
  MountState& mount = request.GetMount();
  mount.unused_created_files.Erase(request.GetInode(node_id));
  if (file.writepage) {
    // The kernel writes a mapping's pages back on behalf of no process.
    request.AttributeToMappers(request.GetKernelInode(node_id));
    file.fh = mount.kernel_cache.GetWritebackHandle(file.fh);
  }
  // The kernel sends no FSYNC after a direct write. O_SYNC includes O_DSYNC.
  WriteOptions options = {.owner = std::move(storage),
                          .is_synchronous = (file.flags & O_DSYNC) != 0,
                          .is_writeback = file.writepage != 0};
  Transfer transfer;
  KernelWrite::Kind kind = KernelWrite::Kind::kWriteback;
  if (!file.writepage) {
    transfer = RecordTransfer(request, node_id, file.fh, MakeByteRange(offset, data.size()),
                              /*is_write=*/true);
    WritePositions::Resolver resolver = mount.write_positions.MakeResolver(
        {.transfer = transfer,
         .node_id = node_id,
         .data = data,
         .has_append_mode = is_append,
         .position_check = is_append ? PositionCheck::kNone
                                     : mount.file_positions.RecordTransfer(transfer, file.flags),
         .kernel_size = mount.kernel_cache.GetSizeBounds(request.GetKernelInode(node_id)),
         .append_offsets = mount.kernel_cache.TakeAppendOffsets(file.fh),
         .expired_size = mount.kernel_cache.GetExpiredSize(request.GetKernelInode(node_id)),
         .may_precede_raise = mount.kernel_cache.MayPrecedeRaise(file.fh, offset)});
    options.resolve_position = std::move(resolver.resolve_position);
    kind = is_append                ? KernelWrite::Kind::kAppend
           : resolver.may_be_append ? KernelWrite::Kind::kPossibleAppend
                                    : KernelWrite::Kind::kWrite;
  }
  if (is_append) {
    mount.page_expiry.RecordAppend(node_id);
  }
  const auto write = [&](WriteOptions part_options) {
    return WriteAndReply(request, request.GetInode(node_id),
                         {kind, file.fh, request.GetThreadId(), MakeByteRange(offset, data.size())},
                         data, std::move(part_options));
  };
  const Status status =
      co_await (file.writepage ? write(options)
                               : mount.split_writes.WritePart(transfer, is_append, options, write));
  if (!status && !file.writepage) {
    mount.file_positions.RecordResult(transfer, tl::unexpected(status.error()));
    mount.truncation_filter.ConsumeRemoval(request.GetThreadId(), node_id);
  }
  // Repetitions of the write would starve a shrink in the background.
  if (HasErrorCode(status, EINTR) &&
      transfer.offset >= mount.kernel_cache.GetExpiredSize(request.GetKernelInode(node_id))) {
    CO_RETURN_IF_ERROR(
        co_await mount.kernel_cache.LowerExpiredSize(request.GetKernelInode(node_id)));
  }
  co_return status;
}

// `data` points into `storage`.
Task<Status> WriteToChannel(Request& request, [[maybe_unused]] RequestBufferPool::Buffer storage,
                            std::span<const uint8_t> data, off_t offset, FileHandle handle) {
  CO_RETURN_IF_ERROR(co_await request.GetMount().publish_channels.Write(
      handle, request.GetCaller().uid, offset, data, request.GetMount().has_io_timeout));
  request.Reply(fuse_reply_write, data.size());
  co_return Status();
}

void DispatchWrite(fuse_req_t request, fuse_ino_t node_id, const char* data, size_t size,
                   off_t offset, fuse_file_info* file) {
  MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  const std::span bytes(reinterpret_cast<const uint8_t*>(data), size);
  // The kernel has copied the pages, and a read can be answered before the handler starts.
  if (file->writepage) {
    const InodeId id = mount.node_ids.GetInode(node_id);
    mount.mapped_reads.RecordPageTransfer({id, node_id});
    mount.unknown_buffers.RecordWriteback(id.block.GetValue(), MakeByteRange(offset, size));
  }
  if (mount.publish_channels.IsChannel(file->fh) && !file->writepage) {
    SpawnRequest<WriteToChannel>(request, std::move(mount.receive_buffer), bytes, offset, file->fh);
  } else {
    SpawnRequest<Write>(request, node_id, std::move(mount.receive_buffer), bytes, offset, *file);
  }
}

Task<Status> Sync(Request& request, fuse_ino_t node_id, int /*is_data_only*/, fuse_file_info file) {
  co_return co_await request.GetMount().kernel_cache.RunSync(
      request.GetKernelInode(node_id), [&] { return request.GetFilesystem().Sync(file.fh); });
}

}  // namespace

void AddWriteOperations(fuse_lowlevel_ops& operations) {
  operations.write = DispatchWrite;
  // COPY_FILE_RANGE has no handler, because the kernel would discard the target's dirty pages after
  // a success. It uses page reads and writes instead.
  operations.fsync = Dispatch<Sync>;
}

}  // namespace diskbound
