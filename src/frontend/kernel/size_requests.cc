// The requests of KernelCache that give the kernel a size.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "base/coverage.h"
#include "frontend/kernel/kernel_cache.h"
#include "frontend/kernel/pending_replies.h"
#include "frontend/kernel/size_update.h"

namespace diskbound {
namespace {

// Answers the request of `file->append_barrier`, which holds the inode lock.
Task<Result<Attributes>> BlockAppendsDuringShrink(std::shared_ptr<CachedFile> file) {
  file->are_appends_blocked = true;
  while (file->has_deferred_shrink) {
    co_await file->changed.Wait();
  }
  file->are_appends_blocked = false;
  file->append_barrier = nullptr;
  co_return MakeError(ECANCELED);
}

// Makes the kernel ignore the attributes in the replies to all running requests.
Task<Status> DiscardAttributeReplies(CachedFile& file) {
  pid_t thread_id = 0;
  co_return co_await file.kernel.LowerSize(file.inode, UINT64_MAX, thread_id);
}

// Whether the file has no handle, and nothing else that uses or changes the kernel's size.
bool IsFileIdle(const CachedFile& file) {
  return file.handle_count == 0 && file.exact_size_request_count == 0 &&
         file.size_mutex.IsAvailable() && !HasRunningShrink(file);
}

// Keeps `file` until the kernel has applied the replies to its attribute queries.
Task<> RetainDuringAttributeReplies(std::shared_ptr<CachedFile> file) {
  do {
    co_await file->runtime.Sleep(std::chrono::milliseconds(5));
    std::erase_if(file->forced_replies, [&](PendingReply& reply) {
      return reply.is_attribute_query && !IsReplyPending(*file, reply);
    });
  } while (std::ranges::any_of(file->forced_replies, &PendingReply::is_attribute_query));
}

}  // namespace

// The thread truncates the pages after it has changed the size. A later open can read new ones by
// then, so its size updates and page reads wait for that thread.
bool KernelCache::TrySetSizeByReply(KernelInode inode, pid_t thread_id, uint64_t size) {
  if (!HasRepliedSize(inode)) {
    return true;
  }
  const FilePointer file = GetFile(inode);
  if (!IsFileIdle(*file)) {
    return false;
  }
  if (size != file->bounds->min_size || size != file->bounds->max_size) {
    CountBranch("cache.size_set_by_reply");
    RecordForcedReply(
        *file, {.thread_id = thread_id, .holds_inode_lock = false, .is_attribute_query = true});
    runtime_.Spawn(RetainDuringAttributeReplies(file));
  }
  return true;
}

uint64_t& KernelCache::GetLastPushNumber(InodeId id) {
  return last_push_numbers_[id.block.GetValue() % last_push_numbers_.size()];
}

Task<> KernelCache::IncludeLaterPushes(uint64_t push_number, Attributes& attributes) {
  while (S_ISREG(attributes.mode) && GetLastPushNumber(attributes.id) > push_number) {
    push_number = push_count_;
    // The request has taken effect, so it must not fail.
    attributes = (co_await filesystem_.PeekAttributes(attributes.id)).value_or(attributes);
  }
}

// Every change of the kernel's size makes it discard the replies to running requests. So a reply
// with a size that the kernel has had during its request changes nothing.
Task<uint64_t> KernelCache::PrepareLookupSize(KernelInode inode, pid_t thread_id, uint64_t size) {
  if (TrySetSizeByReply(inode, thread_id, size)) {
    co_return size;
  }
  const FilePointer file = GetFile(inode);
  std::optional<uint64_t> kernel_size;
  do {
    // The reply would make the kernel discard that of a shrink.
    while (file->is_lowering_size) {
      co_await file->changed.Wait();
    }
    if (!kernel_size &&
        (file->bounds->min_size != file->bounds->max_size || IsWriteGrowthPending(*file))) {
      if (const Result<uint64_t> result = co_await kernel_.ReadSize(inode)) {
        kernel_size = *result;
        file->has_unconfirmed_growth &= *result < file->bounds->max_size;
      } else if (co_await DiscardAttributeReplies(*file)) {
        kernel_size = file->bounds->max_size;
      }
    }
  } while (file->is_lowering_size);
  is_reply_discarded_ = kernel_size.has_value();
  co_return kernel_size.value_or(GetLookupSize(inode, size));
}

uint64_t KernelCache::GetLookupSize(KernelInode inode, uint64_t size) const {
  // Any change of the size would make the caller's thread truncate the pages, at an unknown time.
  return HasRepliedSize(inode) ? entries_[inode.node_id].bounds.max_size : size;
}

bool KernelCache::HasRepliedSize(KernelInode inode) const {
  return inode.node_id < entries_.size() && entries_[inode.node_id].id == inode.id &&
         entries_[inode.node_id].bounds.min_size != UINT64_MAX;
}

void KernelCache::ForgetInode(KernelInode inode) {
  if (!FindFile(inode)) {
    GetEntry(inode).bounds = {};
  }
}

Task<Status> KernelCache::ApplyPushedSize(CachedFile& file,
                                          const AttributeReader& read_attributes) {
  // The peer may be unable to release its write lock until this push has ended.
  constexpr Duration kMaxPinDelay = std::chrono::milliseconds(500);
  Semaphore::Permit permit = co_await file.size_mutex.Acquire();
  file.OutdateReads();
  CO_RETURN_IF_ERROR(co_await UpdateKernelSize(file, read_attributes, {}));
  // Has no effect on the size. A peer recalls the key before a change to see that calls can run.
  std::ignore = co_await DiscardAttributeReplies(file);
  permit.reset();
  // No read ends at an expired size. RestoreExpiredSize lowers it, a few files at a time.
  if (file.has_expired_size && file.bounds->max_size >= file.expired_size && !file.has_pages &&
      !file.HasWritableHandle()) {
    co_return Status();
  }
  if (file.has_excess_size && !file.HasSuspendedSize()) {
    co_await DeferShrink(file);
    // One deadline covers all pushes, since each writer ahead of the pin in the lock queue pushes.
    const Instant deadline = file.push_deadline.value_or(runtime_.Now() + kMaxPinDelay);
    if (file.has_deferred_shrink) {
      file.push_deadline = deadline;
    }
    while (file.has_deferred_shrink && file.changes.empty() && runtime_.Now() < deadline) {
      co_await file.changed.WaitFor(kKernelPollInterval * 20);
    }
  }
  co_return Status();
}

Task<> KernelCache::UpdateOtherInodes(const CachedFile& file) {
  for (const FilePointer& other : FindFiles(file.inode.id)) {
    if (other.get() != &file) {
      // The change has taken effect. After a failure, the next fstat or page read sets the size.
      std::ignore = co_await ApplyPushedSize(*other, other->peek_attributes);
    }
  }
}

void KernelCache::RecordRepliedSize(KernelInode inode, uint64_t size) {
  // A later lookup would give the kernel the upper bound.
  if (std::exchange(is_reply_discarded_, false)) {
    return;
  }
  SizeBounds& bounds = GetEntry(inode).bounds;
  if (const FilePointer file = FindFile(inode)) {
    // A reply without a pin, such as that to CREATE, has not restored the size key.
    if (file->HasSuspendedSize() && size < kMinSuspendedSize && file->MayReadPages() &&
        !std::exchange(file->has_expired_size, true)) {
      runtime_.Spawn(RestoreExpiredSize(file));
    }
    file->replied_bounds.IncludeSize(size);
    if (size < file->GetBoundsAfterWrite().min_size) {
      file->RecordShrinkSize(size);
      file->LowerMinSize(size);
    }
  }
  bounds.IncludeSize(size);
}

SizeBounds KernelCache::TakeAppendOffsets(FileHandle handle) {
  CachedFile& file = *handles_.at(handle).file;
  SizeBounds offsets = file.append_offsets;
  offsets.IncludeSize(file.GetBoundsAfterWrite().min_size);
  offsets.IncludeSize(file.bounds->max_size);
  if (const uint64_t end_offset = std::exchange(file.max_replied_end, 0);
      end_offset > file.bounds->max_size || file.is_lowering_size) {
    file.max_late_size = std::max(file.max_late_size, end_offset);
  }
  offsets.max_size = std::max(offsets.max_size, file.max_late_size);
  file.ResetAppendOffsets();
  return offsets;
}

bool KernelCache::MayPrecedeRaise(FileHandle handle, uint64_t offset) const {
  return std::ranges::any_of(handles_.at(handle).file->sizes_before_raises,
                             [&](const SizeBounds& sizes) { return sizes.Contains(offset); });
}

Task<Result<Attributes>> KernelCache::RefreshSize(CachedFile& file, bool is_seek,
                                                  bool needs_only_size) {
  RangeRequest read{.range = {0, 0}};
  file.size_reads.push_back(read);
  std::optional<Attributes> known =
      needs_only_size ? filesystem_.FindCurrentSize(file.inode.id) : std::nullopt;
  if (!known && is_seek && file.HasSuspendedSize() && file.MayReadPages()) {
    // LowerSizeWithPin waits for the writer.
    CO_ASSIGN_OR_RETURN(known, co_await file.peek_attributes());
  } else if (!known) {
    CO_ASSIGN_OR_RETURN(known, co_await filesystem_.GetAttributes(file.inode.id));
  }
  const Attributes attributes = *known;
  if (S_ISREG(attributes.mode)) {
    const Semaphore::Permit permit = co_await file.size_mutex.Acquire();
    CO_RETURN_IF_ERROR(co_await ApplyKernelSize(file, attributes.size, read));
  }
  if (is_seek && (read.is_outdated || attributes.size < file.bounds->max_size)) {
    CO_RETURN_IF_ERROR(co_await LowerSizeWithPin(file));
  }
  // The kernel's size cannot be lowered during a local truncation.
  while (is_seek && attributes.size < file.bounds->max_size &&
         (file.running_truncation_count > 0 || file.has_scheduled_update)) {
    co_await file.changed.WaitFor(kKernelPollInterval * 10);
  }
  // A suspension or the watchdog can raise the size at any time during the request.
  const auto has_raised_size = [&] {
    return file.MayHaveSuspendedSize() ||
           (file.has_excess_size && file.bounds->max_size >= file.expired_size);
  };
  while (is_seek) {
    Semaphore::Permit permit = co_await file.size_mutex.Acquire();
    co_await WaitForForcedReplies(file);
    collect_expired_sizes_();
    if (!has_raised_size()) {
      file.has_seek_reply = true;
      break;
    }
    permit.reset();
    CO_RETURN_IF_ERROR(co_await LowerSizeWithPin(file));
    if (has_raised_size()) {
      co_await file.changed.WaitFor(kKernelPollInterval * 10);
    }
  }
  co_return attributes;
}

Task<Result<Attributes>> KernelCache::GetAttributes(KernelInode inode, pid_t thread_id,
                                                    bool is_seek, PathWalkPointer walk) {
  FilePointer file = FindFile(inode);
  if (!file || IsFileIdle(*file)) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await filesystem_.GetAttributes(inode.id, std::move(walk)));
    if (!S_ISREG(attributes.mode) || TrySetSizeByReply(inode, thread_id, attributes.size)) {
      co_return attributes;
    }
    file = GetFile(inode);
  }
  if (std::optional<Result<Attributes>> reply = GetShrinkReply(*file, thread_id)) {
    co_return std::move(*reply);
  }
  // lseek(2) holds the inode lock, so the last writer has raised the kernel's size.
  if (is_seek) {
    file->replied_write = {};
    file->has_seek_reply = false;
  }
  CO_ASSIGN_OR_RETURN(Attributes attributes,
                      co_await RefreshSize(*file, is_seek, /*needs_only_size=*/is_seek));
  // Any hole may have a dirty page. A writeback would also remove the pages that a read has pinned.
  if (file->has_writable_pages) {
    attributes.block_count =
        std::max<uint64_t>(attributes.block_count, (attributes.size + kBlockSize - 1) / kBlockSize);
  }
  if (attributes.size != file->bounds->max_size || IsWriteGrowthPending(*file)) {
    // Only makes the kernel discard the reply's size, which would truncate the last page.
    const Status status = co_await DiscardAttributeReplies(*file);
    is_reply_discarded_ = status.has_value();
  }
  co_return attributes;
}

bool KernelCache::ReceivesPushes(KernelInode inode) const {
  const FilePointer file = FindFile(inode);
  return file && (file->MayReadPages() || (file->has_appender && file->handle_count > 0));
}

Task<Result<Attributes>> KernelCache::RefreshAttributes(KernelInode inode) {
  if (!IsOpen(inode)) {
    co_return co_await filesystem_.GetAttributes(inode.id);
  }
  const FilePointer file = FindFile(inode);
  co_return co_await RefreshSize(*file, /*is_seek=*/false, /*needs_only_size=*/false);
}

Task<> KernelCache::RaiseSizeAfterRead(KernelInode inode, uint64_t end_offset) {
  const FilePointer file = FindFile(inode);
  if (file && file->has_unconfirmed_growth && IsReplyPending(*file, file->write_reply)) {
    DiscountRunningWrite(*file);
  }
  const auto needs_raise = [&] {
    // A shrink lowers `min_size` before the kernel has replaced the suspended size.
    return end_offset > file->bounds->min_size ||
           (file->MayHaveSuspendedSize() && end_offset > file->followed_size) ||
           file->MayGrowthBeBlocked();
  };
  if (!file || !needs_raise()) {
    co_return;
  }
  const Semaphore::Permit permit = co_await file->size_mutex.Acquire();
  if (needs_raise()) {
    // A truncation may have followed the read. After a failure, the write's push sets the size.
    std::ignore = co_await UpdateKernelSize(*file, file->peek_attributes, {});
  }
}

// A request that has not gained a lock for the node repeats the work of the one that has, unless
// that has finished.
Task<Status> KernelCache::RefreshLockedFile(FileHandle handle) {
  const FilePointer file = handles_.at(handle).file;
  file->lock_count += filesystem_.TakeStalePages(handle) ? 1 : 0;
  const uint64_t lock_count = file->lock_count;
  if (file->refreshed_lock_count == lock_count) {
    co_return Status();
  }
  Result<Attributes> attributes =
      co_await RefreshSize(*file, /*is_seek=*/false, /*needs_only_size=*/true);
  if (HasErrorCode(attributes, ETIMEDOUT)) {
    // The takeover of a failed writer can take slightly longer than one wait.
    attributes = co_await RefreshSize(*file);
  }
  CO_RETURN_IF_ERROR(attributes);
  file->refreshed_lock_count = std::max(file->refreshed_lock_count, lock_count);
  co_return Status();
}

Task<> KernelCache::RefreshAfterFailedTruncation(FilePointer file) {
  co_await DropPages(file->inode.id);
  --file->failed_truncation_count;
  file->changed.NotifyAll();
  // Waits for the outcome. After a failure, the next open, fstat or page read sets the size.
  std::ignore = co_await filesystem_.GetAttributes(file->inode.id);
  std::ignore = co_await ApplyPushedSize(*file, file->peek_attributes);
}

Task<Result<Attributes>> KernelCache::RunAttributeChange(KernelInode inode, pid_t thread_id,
                                                         bool is_truncation,
                                                         Operation<Attributes> change) {
  RecordInodeLock(inode);
  const FilePointer file = GetFile(inode);
  if (file->append_barrier && file->IsRequestOfCall(*file->append_barrier, thread_id)) {
    co_return co_await BlockAppendsDuringShrink(file);
  }
  if (file->raise_barrier && file->IsRequestOfCall(*file->raise_barrier, thread_id)) {
    file->is_raise_barrier_held = true;
    file->changed.NotifyAll();
    while (file->is_raising_size) {
      co_await file->changed.Wait();
    }
    file->is_raise_barrier_held = false;
    file->raise_barrier = nullptr;
    co_return MakeError(ECANCELED);
  }
  // The kernel adopts the size in the reply, even if no pin can be prepared for it.
  ++file->exact_size_request_count;
  const absl::Cleanup end_change = [&] { --file->exact_size_request_count; };
  if (const FileHandle handle = file->MayHaveSuspendedSize() ? file->FindReadableHandle() : 0) {
    std::ignore = co_await filesystem_.AcquireSizeKey(handle);
  }
  const uint64_t push_number = push_count_;
  RangeRequest truncation;
  // The truncation of a retired inode fails with the error of its handles.
  while (is_truncation && file->failed_truncation_count > 0 && !file->is_retired) {
    // This request has suspended the writeback for which their drop waits.
    if (file->has_writable_pages) {
      co_return MakeError(ErrorKind::kUnavailable);
    }
    co_await file->changed.Wait();
  }
  if (is_truncation) {
    if (file->running_write_count > 0) {
      file->max_shrunk_size = std::max(file->max_shrunk_size, file->bounds->max_size);
    }
    ++file->running_truncation_count;
    co_await WaitUntilTruncationMayStart(*file);
    file->changes.push_back(truncation);
    file->OutdateReads();
  }
  Result<Attributes> attributes = co_await change();
  if (is_truncation && HasErrorCode(attributes, EIO)) {
    ++file->failed_truncation_count;
    runtime_.Spawn(RefreshAfterFailedTruncation(file));
    // The drop of writable pages can end only after the reply.
    const Instant deadline = runtime_.Now() + std::chrono::milliseconds(100);
    while (file->failed_truncation_count > 0 && !file->is_retired && runtime_.Now() < deadline) {
      co_await file->changed.WaitFor(kKernelPollInterval * 20);
    }
  }
  // After a takeover, this would wait for the rejoin, which waits for the suspended writeback.
  if (is_truncation && (attributes || !file->is_retired)) {
    co_await UpdateOtherInodes(*file);
  }
  // No update may give the kernel an earlier size after the reply.
  Semaphore::Permit permit = co_await file->size_mutex.Acquire();
  if (attributes) {
    co_await IncludeLaterPushes(push_number, *attributes);
    // A reply that changes the size makes its thread truncate the pages.
    if (file->MayReadPages() && S_ISREG(attributes->mode) &&
        (HasRunningShrink(*file) || attributes->size != file->bounds->min_size ||
         attributes->size != file->bounds->max_size)) {
      const std::shared_ptr<void> preparation = BeginPinPreparation(*file, !is_truncation);
      const std::optional<PreparedPages> pages = co_await PreparePin(*file, permit);
      attributes = (co_await file->peek_attributes()).value_or(*attributes);
      if (pages) {
        PinUntilInodeUnlock(*file, thread_id, *pages);
      }
    }
    RecordForcedReply(*file, {thread_id});
  }
  if (is_truncation) {
    --file->running_truncation_count;
    file->OutdateReads();
    file->changed.NotifyAll();
    if (attributes) {
      *file->bounds = {attributes->size, attributes->size};
      file->min_size_after_write = file->max_replied_end = file->max_late_size = 0;
      file->ResetAppendOffsets();
    }
    // A push has left its work to this reply, which may be an error.
    if (GetLastPushNumber(file->inode.id) > push_number) {
      ScheduleSizeUpdate(*file);
    }
  }
  co_return attributes;
}

// The kernel holds no directory lock during an open, so waiting for a peer delays no other call.
Task<Status> KernelCache::SetSizeAtOpen(CachedFile& file, FileHandle handle,
                                        const RangeRequest& read) {
  const std::optional<uint64_t> size = filesystem_.GetSizeAtOpen(handle);
  if (!size) {
    CO_RETURN_IF_ERROR(co_await RefreshSize(file, /*is_seek=*/file.has_appender));
    co_return Status();
  }
  Semaphore::Permit permit = co_await file.size_mutex.Acquire();
  DiscountRunningWrite(file);
  CO_RETURN_IF_ERROR(co_await ApplyKernelSize(file, *size, read));
  permit.reset();
  if (file.has_appender && (*size < file.bounds->max_size || file.has_excess_size)) {
    co_return co_await LowerSizeWithPin(file);
  }
  co_return Status();
}

Task<Result<FileHandle>> KernelCache::RunOpen(KernelInode inode, int flags,
                                              Operation<FileHandle> open) {
  const FilePointer file = GetFile(inode);
  // ESTALE makes the kernel look the name up again.
  if (file->is_retired) {
    co_return MakeError(ESTALE);
  }
  ++file->exact_size_request_count;
  const absl::Cleanup end_open = [&] { --file->exact_size_request_count; };
  // Every open gives the kernel the exact size. `open` would store the size key before it waits for
  // the writer, which would push each write meanwhile.
  CO_RETURN_IF_ERROR(co_await ResumeSize(*file));
  RangeRequest read{.range = {0, 0}};
  file->size_reads.push_back(read);
  file->has_appender |= (flags & O_APPEND) != 0;
  CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await open());
  Status status;
  if ((flags & (O_ACCMODE | O_APPEND)) != O_WRONLY || filesystem_.GetSizeAtOpen(handle)) {
    status = co_await SetSizeAtOpen(*file, handle, read);
    co_await WaitUntilPagesMayChange(*file);
  }
  // Any writable descriptor can append, which takes its position from the kernel's size.
  if (status && (flags & O_ACCMODE) != O_RDONLY) {
    status = co_await LowerExpiredSize(inode);
  }
  if (!status || file->is_retired) {
    filesystem_.Release(handle);
    CO_RETURN_IF_ERROR(status);
    co_return MakeError(ESTALE);
  }
  AddHandle(file, flags, handle);
  co_return handle;
}

Task<Result<OpenedFile>> KernelCache::RunCreate(Operation<OpenedFile> create) {
  const uint64_t push_number = push_count_;
  CO_ASSIGN_OR_RETURN(OpenedFile created, co_await create());
  co_await IncludeLaterPushes(push_number, created.attributes);
  co_return created;
}

void KernelCache::RecordCreatedFile(uint64_t node_id, pid_t thread_id, int flags,
                                    const OpenedFile& created) {
  const KernelInode inode{created.attributes.id, node_id};
  RecordRepliedSize(inode, created.attributes.size);
  const FilePointer file = GetFile(inode);
  file->OutdateReads();
  RecordForcedReply(*file, {.thread_id = thread_id, .holds_inode_lock = false});
  AddHandle(file, flags, created.handle);
}

}  // namespace diskbound
