// FUSE operations that open and close regular files.
#include <fcntl.h>

#include <algorithm>
#include <ranges>

#include "frontend/callers/hidden_callers.h"
#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/replies.h"
#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

Task<Status> Create(Request& request, fuse_ino_t parent, std::string name, mode_t mode,
                    fuse_file_info file) {
  if (MountState& mount = request.GetMount(); mount.checks_traceability) {
    CO_RETURN_IF_ERROR(co_await CheckCallerIsTraceable(mount.workers, request.GetThreadId()));
  }
  CO_ASSIGN_OR_RETURN(const EntryName entry, request.GetEntryName(parent, std::move(name)));
  const auto create = [&] {
    Filesystem& filesystem = request.GetFilesystem();
    return (file.flags & O_TMPFILE) == O_TMPFILE
               ? filesystem.CreateUnnamed(request.GetCaller(), entry.directory, mode, file.flags)
               : filesystem.Create(request.GetCaller(), entry, mode, file.flags);
  };
  co_return co_await request.RunRepeatableChange(entry, [&]() -> Task<Status> {
    HandleHolders& holders = request.GetMount().holders;
    auto opener = co_await holders.InspectOpener(request.GetThreadId(), file.flags);
    CO_ASSIGN_OR_RETURN(const OpenedFile created,
                        co_await request.GetMount().kernel_cache.RunCreate(create));
    request.GetMount().unused_created_files.Insert(created.attributes.id, true);
    ReplyWithCreatedFile(request, created, file.flags);
    holders.SetOpenerState(created.attributes.id, created.handle, std::move(opener));
    co_return Status();
  });
}

Task<Status> Open(Request& request, fuse_ino_t node_id, fuse_file_info file) {
  MountState& mount = request.GetMount();
  const PathWalkPointer walk = mount.calls.FinishCall(request.GetThreadId());
  if (mount.kernel.IsWritebackThread(request.GetThreadId())) {
    // Handle 0 is only released. A FLUSH would first wait for the inode lock.
    const fuse_file_info empty_file = {.direct_io = 1, .keep_cache = 1, .noflush = 1};
    request.Reply(fuse_reply_open, &empty_file);
    co_return Status();
  }
  mount.unused_created_files.Erase(request.GetInode(node_id));
  if (mount.checks_traceability) {
    CO_RETURN_IF_ERROR(co_await CheckCallerIsTraceable(mount.workers, request.GetThreadId()));
  }
  if (mount.node_ids.IsTemporary(node_id)) {
    // The kernel repeats the path walk, which then gets the file's own node id.
    mount.repeated_calls.RecordOpenRepetition(request.GetThreadId());
    co_return MakeError(ESTALE);
  }
  CO_RETURN_IF_ERROR(mount.refused_renames.CheckOpen(request.GetThreadId(),
                                                     request.GetInode(node_id), file.flags));
  const auto open = [&]() -> Task<Result<FileHandle>> {
    Result<FileHandle> handle =
        co_await mount.filesystem.Open(request.GetCaller(), request.GetInode(node_id), file.flags,
                                       (file.flags & kExecutionOpenFlag) != 0, walk);
    // RunOpen then lowers a raised size, from which an append would take its position.
    if (handle && (file.flags & O_ACCMODE) != O_RDONLY) {
      co_await mount.page_expiry.WaitForRenewal();
    }
    co_return handle;
  };
  const InodeId inode = request.GetInode(node_id);
  auto opener = co_await mount.holders.InspectOpener(request.GetThreadId(), file.flags);
  const auto inheritance = co_await mount.holders.CheckInheritance(inode, request.GetThreadId());
  const Result<FileHandle> opened =
      co_await mount.kernel_cache.RunOpen(request.GetKernelInode(node_id), file.flags, open);
  if (HasErrorCode(opened, ESTALE)) {
    // With O_CREAT, the repetition sends a CREATE.
    mount.repeated_calls.RecordOpenRepetition(request.GetThreadId());
  }
  CO_ASSIGN_OR_RETURN(const FileHandle handle, opened);
  mount.mapped_reads.RecordOpen(request.GetKernelInode(node_id));
  ReplyWithOpenedFile(request, node_id, handle, file.flags);
  mount.holders.SetOpenerState(inode, handle, std::move(opener));
  mount.holders.SetInheritedLock(inode, handle, inheritance);
  co_return Status();
}

// Whether the caller closes a new, unused file after a dup(2), as a shell does for `>FILE`.
// The close of the duplicate then releases the write lock, which the first write would only have to
// take again.
Task<bool> IsRedirectionClose(Request& request, InodeId inode) {
  constexpr int kMaxRedirectedDescriptor = 9;
  constexpr Duration kInspectionTimeout = std::chrono::milliseconds(100);
  MountState& mount = request.GetMount();
  if (mount.unused_created_files.Find(inode) == nullptr) {
    co_return false;
  }
  mount.unused_created_files.Erase(inode);
  const auto has_duplicate = [thread_id = request.GetThreadId(), device = mount.holders.GetDevice(),
                              inode_number = inode.block.GetValue()] {
    return std::ranges::any_of(std::views::iota(1, kMaxRedirectedDescriptor + 1), [&](int number) {
      return ReadDescriptor(thread_id, number, device, {inode_number})
          .value_or(std::nullopt)
          .has_value();
    });
  };
  co_return (co_await mount.workers.RunFunction(has_duplicate, kInspectionTimeout)).value_or(false);
}

Task<Status> Flush(Request& request, fuse_ino_t node_id, fuse_file_info file) {
  if (file.fh == 0) {
    co_return Status();
  }
  const InodeId inode = request.GetInode(node_id);
  request.GetMount().kernel_cache.RecordFlush(file.fh, request.GetThreadId());
  request.GetMount().flush_numbers.Insert(file.fh, ++request.GetMount().flush_count);
  HandleHolders& holders = request.GetMount().holders;
  holders.RecordFormerUser({inode, file.fh}, request.GetThreadId());
  Status status;
  if (!co_await IsRedirectionClose(request, inode) || request.GetFilesystem().HasFailed(file.fh)) {
    status = co_await request.GetFilesystem().Flush(file.fh);
  }
  holders.RecordClose(inode, file.fh, request.GetThreadId());
  co_await holders.RecordMappings(HandleHolders::HandleKey(inode, file.fh), request.GetThreadId());
  if (HasErrorKind(status, ErrorKind::kDataLoss)) {
    co_await holders.RecordCloseAfterFailure(inode, file.fh, request.GetThreadId());
  }
  co_await request.GetFilesystem().ReleaseLocks(inode, file.lock_owner, file.fh);
  std::ignore = holders.UpdateRegistry(inode, file.fh);
  // The descriptor is closed whatever the reply, and its writes may be committed later.
  co_return ConvertTimeoutToIoError(status, "close");
}

Task<Status> Release(Request& request, fuse_ino_t node_id, fuse_file_info file) {
  if (file.fh == 0) {
    co_return Status();
  }
  // The release would end the writable pages as if all of their stores had arrived.
  if (request.GetMount().helper.GetRegistry().may_have_failed_writebacks &&
      request.GetMount().kernel_cache.HasWritablePages(request.GetKernelInode(node_id))) {
    request.GetFilesystem().RecordFailedWriteback(
        request.GetInode(node_id), {EIO, "the watchdog may have failed a writeback"});
  }
  request.GetMount().holders.RecordRelease(request.GetInode(node_id), file.fh);
  request.GetMount().publish_channels.CloseChannel(file.fh);
  request.GetMount().split_writes.RecordRelease(file.fh);
  request.GetMount().page_expiry.UnregisterHandle(node_id, file.flags);
  request.GetMount().kernel_cache.ReleaseHandle(file.fh);
  request.GetMount().node_ids.RemoveLookups(node_id, 1);
  co_return Status();
}

}  // namespace

void AddOpenOperations(fuse_lowlevel_ops& operations) {
  operations.create = Dispatch<Create>;
  operations.open = Dispatch<Open>;
  operations.flush = Dispatch<Flush>;
  operations.release = Dispatch<Release>;
}

}  // namespace diskbound
