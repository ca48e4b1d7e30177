// The requests of KernelCache that change data.
#include <absl/cleanup/cleanup.h>

#include "frontend/kernel/kernel_cache.h"
#include "frontend/kernel/page_drop.h"
#include "frontend/kernel/pending_replies.h"
#include "frontend/kernel/size_update.h"
#include "frontend/kernel/write_barrier.h"

namespace diskbound {
namespace {

// Is never deferred, because drops and releases wait for it.
Task<Status> RunWriteback(Filesystem& filesystem, CachedFile& file,
                          KernelCache::Operation<void> change) {
  // Its handles have failed. `change` would first wait for the rejoin, which waits for this page.
  if (file.is_retired) {
    ++file.failed_writeback_count;
    co_return MakeError(ErrorKind::kDataLoss);
  }
  ++file.running_writeback_count;
  const Status status = co_await change();
  --file.running_writeback_count;
  file.failed_writeback_count += status ? 0 : 1;
  // The kernel has marked the page clean, and never sends it again.
  if (!status && !file.is_retired) {
    filesystem.RecordFailedWriteback(file.inode.id, status.error());
  }
  file.changed.NotifyAll();
  co_return status;
}

// Returns the lowest offset at which an append can change a page that the kernel has or may read.
// After a peer's truncation, the file ends below `bounds` until a shrink updates them. A shrink
// that has started, or that the holder of `size_mutex` starts, lets the kernel read the last page.
uint64_t GetMinAppendOffset(const CachedFile& file, uint64_t kernel_offset) {
  if (file.has_excess_size || !file.size_mutex.IsAvailable() || HasRunningShrink(file)) {
    return 0;
  }
  return std::min(kernel_offset, file.bounds->min_size);
}

// The kernel assumes that an append ends at `end_offset`, which misses the changes of peers.
// Returns whether the kernel's size will be too large.
Task<bool> CorrectSizeAfterAppend(CachedFile& file, uint64_t end_offset) {
  const Result<Attributes> attributes = co_await file.peek_attributes();
  if (attributes && attributes->size > end_offset) {
    const Semaphore::Permit permit = co_await file.size_mutex.Acquire();
    // The append has taken effect. After a failure, the next open, fstat or page read sets the
    // size.
    std::ignore = co_await UpdateKernelSize(file, file.peek_attributes, {});
  }
  co_return attributes && attributes->size < end_offset;
}

// The reply to an asynchronous write does not raise the kernel's size if the write lay within that
// size when it was submitted.
Task<> RaiseSizeAfterShrink(CachedFile& file, uint64_t end_offset) {
  if (end_offset <= file.max_shrunk_size &&
      (end_offset > file.bounds->min_size || file.is_lowering_size ||
       file.running_truncation_count > 0)) {
    const Semaphore::Permit permit = co_await file.size_mutex.Acquire();
    // After a failure, the next open, fstat or page read sets the size.
    std::ignore = co_await UpdateKernelSize(file, file.peek_attributes, {});
  }
}

// Keeps `request` in `file->changes` until the truncation has started, which the kernel may refuse.
Task<> DeferPageReadsUntilTruncation(std::shared_ptr<CachedFile> file,
                                     std::unique_ptr<RangeRequest> request) {
  const Instant deadline = file->runtime.Now() + std::chrono::milliseconds(200);
  while (file->running_truncation_count == 0 && file->runtime.Now() < deadline) {
    co_await file->changed.WaitFor(kKernelPollInterval * 10);
  }
  request.reset();
  file->changed.NotifyAll();
}

}  // namespace

Task<Status> KernelCache::RunWrite(KernelWrite write, Operation<void> change) {
  using Kind = KernelWrite::Kind;
  CHECK(write.range.begin <= write.range.end);
  const FilePointer file = handles_.at(write.handle).file;
  if (write.kind == Kind::kWriteback) {
    co_return co_await RunWriteback(filesystem_, *file, change);
  }
  if (write.range.begin == write.range.end) {
    co_return co_await change();
  }
  const bool may_append = write.kind == Kind::kAppend || write.kind == Kind::kPossibleAppend;
  const bool is_part = write.kind == Kind::kWrite || may_append;
  // The write lock must outlast fallocate(2), or the kernel would zero a peer's later write.
  const bool may_continue = !is_part || write.range.end - write.range.begin >= kMinPartialWriteSize;
  const ByteRange previous_range =
      file->replied_write.has_failed_part ? ByteRange{0, 0} : file->replied_write.range;
  const uint32_t increment =
      write.range.end > std::max(file->bounds->max_size, file->max_shrunk_size) ? 1 : 0;
  file->extending_write_count += increment;
  const absl::Cleanup end_write = [&] { file->extending_write_count -= increment; };
  RecordInodeUnlock(*file);
  TryEndPinWithoutPages(*file);
  const RequestDeadline deadline(filesystem_);
  Semaphore::Permit permit = co_await file->admission_mutex.Acquire();
  CO_RETURN_IF_ERROR(co_await AdmitWrite(*file, deadline));
  if (const KernelCallPointer barrier = std::exchange(file->expired_barrier, nullptr);
      !is_part || !barrier || barrier->has_ended) {
    filesystem_.SetWriteInterrupted(write.handle, false);
  }
  if (may_continue) {
    file->partial_write_handle = write.handle;
    file->partial_write_thread_id = write.thread_id;
    filesystem_.SetPartialWrite(write.handle, true);
  }
  ++file->running_write_count;

  // The kernel lets a page be read again, and become dirty, while the write is running. Its
  // writeback would then undo the write.
  ByteRange changed_range = write.range;
  if (may_append) {
    changed_range = {.begin = GetMinAppendOffset(*file, write.range.begin)};
  } else if (is_part && file->has_writable_pages && write.range.begin > file->bounds->max_size) {
    // The old last page may have stores beyond the end of the file, which must not fill the hole.
    changed_range.begin = file->bounds->min_size;
  }
  const ByteRange drop_range = file->AlignToPages(changed_range);
  // A peer's later truncation drops all pages, and can move an append to any offset.
  RangeRequest request{.range = may_append ? ByteRange() : drop_range};
  file->changes.push_back(request);
  Status status =
      (co_await DropPageRange(*file, drop_range, InodeLock::kHeld)).map([](uint64_t /*count*/) {});
  permit.reset();
  if (status) {
    status = co_await change();
  }

  if (status && FindFiles(file->inode.id).size() > 1) {
    co_await UpdateOtherInodes(*file);
  }
  if (status && may_append && co_await CorrectSizeAfterAppend(*file, write.range.end)) {
    co_await DeferShrink(*file);
  }
  // Earlier writers have raised the kernel's size by now. A higher bound would make positional
  // writes ambiguous.
  if (file->max_late_size > file->bounds->max_size) {
    const Result<uint64_t> size = co_await kernel_.ReadSize(file->inode);
    file->max_late_size = std::min(file->max_late_size, size.value_or(UINT64_MAX));
  }
  // The write may be an append at an outdated size. Its repetition gets the file's size.
  if (HasErrorCode(status, EINTR) && co_await CorrectSizeAfterAppend(*file, write.range.begin)) {
    co_await DeferShrink(*file);
  }
  if (status && (write.kind == Kind::kWrite || write.kind == Kind::kPossibleAppend)) {
    co_await RaiseSizeAfterShrink(*file, write.range.end);
  }
  if (status) {
    RecordWriteReply(*file, write.thread_id,
                     write.kind == Kind::kSingleRequestWithinSize ? ByteRange{0, 0} : write.range);
  } else if (previous_range.end == write.range.begin &&
             previous_range.end - previous_range.begin >= kMinPartialWriteSize) {
    // If this request continued a write(2), that call succeeds with its earlier parts.
    RecordPossibleGrowth(*file, write.thread_id, previous_range);
    file->replied_write.has_failed_part = true;
  }
  if (status && !is_part) {
    RecordForcedReply(*file, {write.thread_id});
  }
  ++file->ended_change_count;
  if (--file->running_write_count == 0 && !may_continue) {
    EndPartialWrite(*file);
  }
  file->changed.NotifyAll();
  co_return status;
}

Task<> KernelCache::RecordAppend(FileHandle handle) {
  const FilePointer file = handles_.at(handle).file;
  if (!file->has_appender) {
    // The append has taken effect. After a failure, the next one tries again.
    const Status status = co_await filesystem_.AcquireSizeKey(handle);
    file->has_appender |= status.has_value();
  }
}

void KernelCache::EndPartialWrite(CachedFile& file) {
  if (const FileHandle handle = std::exchange(file.partial_write_handle, 0)) {
    filesystem_.SetPartialWrite(
        handle, std::ranges::any_of(FindFiles(file.inode.id), [](const FilePointer& other) {
          return other->partial_write_handle != 0;
        }));
  }
}

void KernelCache::RecordInodeLock(KernelInode inode) {
  if (const FilePointer file = FindFile(inode)) {
    RecordInodeUnlock(*file);
    TryEndPinWithoutPages(*file);
    EndPartialWrite(*file);
    file->has_unconfirmed_growth = false;
    file->ResetAppendOffsets();
    if (std::exchange(file->barrier, nullptr)) {
      file->is_releasing = true;
      file->changed.NotifyAll();
    }
  }
}

Task<Status> KernelCache::RunSync(KernelInode inode, Operation<void> sync) {
  RecordInodeLock(inode);
  const FilePointer file = GetFile(inode);
  file->has_running_sync = true;
  const Status status = co_await sync();
  file->has_running_sync = false;
  co_return status;
}

void KernelCache::RecordFlush(FileHandle handle, pid_t thread_id) {
  CachedFile& file = *handles_.at(handle).file;
  if (thread_id == file.partial_write_thread_id) {
    EndPartialWrite(file);
  }
  // A pin counts as writable pages, for which a takeover fails the file's handles.
  for (CachedFile::Shrink& shrink : file.shrinks) {
    if (shrink.caller && shrink.caller->thread_id == thread_id) {
      file.EndShrink(shrink);
    }
  }
  TryEndPinWithoutPages(file);
}

void KernelCache::SetWritablePages(CachedFile& file, bool has_writable_pages) {
  CHECK(!file.has_writable_pages || writable_file_count_ > 0);
  CHECK(!has_writable_pages || !file.read_write_handles.empty());
  writable_file_count_ -= file.has_writable_pages ? 1 : 0;
  file.has_writable_pages = has_writable_pages;
  writable_file_count_ += file.has_writable_pages ? 1 : 0;
}

Task<Status> KernelCache::DropAllPages(CachedFile& file, InodeLock inode_lock) {
  CO_ASSIGN_OR_RETURN(const uint64_t writable_read_count,
                      co_await DropPageRange(file, {}, inode_lock));
  if (file.writable_read_count == writable_read_count) {
    SetWritablePages(file, false);
  }
  co_return Status();
}

Task<Status> KernelCache::WriteBackPages(InodeId id, InodeLock inode_lock) {
  for (const FilePointer& file : FindFiles(id)) {
    const uint32_t failed_writeback_count = file->failed_writeback_count;
    // Such a file's write lock is this node's, so the writeback waits for no peer.
    if (file->has_writable_pages && !file->is_retired) {
      CO_RETURN_IF_ERROR(co_await DropAllPages(*file, inode_lock));
    }
    if (file->failed_writeback_count != failed_writeback_count) {
      co_return MakeError(EIO, "cannot write back the mapped pages of inode {}",
                          id.block.GetValue());
    }
  }
  co_return Status();
}

Task<Status> KernelCache::WriteBackPagesWithTimeout(InodeId id, InodeLock inode_lock) {
  const FileList files = FindFiles(id);
  if (std::ranges::none_of(files, &CachedFile::has_writable_pages)) {
    co_return Status();
  }
  const RequestDeadline deadline(filesystem_);
  const KernelCallPointer call = files.front()->StartCall(
      [&](pid_t& /*thread_id*/) { return WriteBackPages(id, inode_lock); });
  CO_RETURN_IF_ERROR(co_await deadline.WaitForCall(*files.front(), *call));
  co_return call->status;
}

bool KernelCache::HasWritablePages(KernelInode inode) const {
  const FilePointer file = FindFile(inode);
  return file && file->has_writable_pages && !file->is_retired;
}

Task<> KernelCache::PrepareShrink(KernelInode inode, uint64_t size) {
  if (!HasWritablePages(inode)) {
    co_return;
  }
  const FilePointer file = FindFile(inode);
  const Result<Attributes> attributes = co_await file->peek_attributes();
  if (!attributes || size >= attributes->size) {
    co_return;
  }
  RecordInodeLock(inode);
  auto request = std::make_unique<RangeRequest>();
  file->changes.push_back(*request);
  // After a failure, peers lower their sizes once the truncation has returned.
  std::ignore = co_await WriteBackPagesWithTimeout(inode.id, InodeLock::kHeld);
  runtime_.Spawn(DeferPageReadsUntilTruncation(file, std::move(request)));
}

Task<Status> KernelCache::FlushStores(InodeId id) {
  const RequestDeadline deadline(filesystem_);
  for (const FilePointer& file : FindFiles(id)) {
    if (file->has_writable_pages && !file->is_retired) {
      const KernelCallPointer call =
          file->StartCall(std::bind_front(FlushDirtyPages, std::ref(*file)));
      CO_RETURN_IF_ERROR(co_await deadline.WaitForCall(*file, *call));
    }
  }
  co_return Status();
}

Task<Status> KernelCache::WriteBackAllPages() {
  std::vector<InodeId> ids;
  for (const auto& [inode, file] : files_) {
    if (file->has_writable_pages) {
      ids.push_back(inode.id);
    }
  }
  Status first_failure;
  for (const InodeId id : ids) {
    const Status status = co_await WriteBackPages(id, InodeLock::kNotHeld);
    if (status && refuses_page_reads_) {
      filesystem_.EndPageReads(id, /*releases_lock=*/false);
    }
    first_failure = first_failure ? status : first_failure;
  }
  co_return first_failure;
}

void KernelCache::RecordEndOfMount() {
  for (const auto& [inode, file] : files_) {
    if (std::ranges::none_of(FindFiles(inode.id), &CachedFile::has_writable_pages)) {
      filesystem_.RecordFinalWriteback(inode.id);
    }
  }
}

}  // namespace diskbound
