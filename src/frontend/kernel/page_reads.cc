// The requests of KernelCache that read pages.
#include <absl/cleanup/cleanup.h>

#include "base/coverage.h"
#include "frontend/kernel/kernel_cache.h"
#include "frontend/kernel/pending_replies.h"
#include "frontend/kernel/request_deadline.h"
#include "frontend/kernel/size_update.h"

namespace diskbound {
namespace {

bool HasOverlappingChange(const CachedFile& file, ByteRange range) {
  return std::ranges::any_of(
      file.changes, [&](const RangeRequest& change) { return change.range.Overlaps(range); });
}

// Whether the next pin of `file` omits the write lock. A crash marks the locked files, so a node
// that restores the expired sizes of all files spares the idle ones without pages. The growth of
// another one could fail a first page read (MayShrinkDamagePages).
Task<bool> MayPinWithoutLock(CachedFile& file, Duration min_idle_time) {
  if (file.has_pages || file.exact_size_request_count > 0 ||
      file.bounds->max_size < file.expired_size) {
    co_return false;
  }
  const Result<Attributes> attributes = co_await file.peek_attributes();
  co_return attributes && !attributes->is_write_locked && !file.has_pages &&
      attributes->change_time < file.runtime.GetWallTime() - min_idle_time.count();
}

// Returns when `is_done` holds. Fails with EAGAIN once a shrink pins the pages.
Task<Status> WaitUnlessPinned(CachedFile& file, absl::FunctionRef<bool()> is_done) {
  const CallContext& context = co_await GetCallContext();
  while (FindPinnedPages(file) == nullptr) {
    if (is_done()) {
      co_return Status();
    }
    const bool is_notified = co_await file.changed.WaitFor(kAbandonPollInterval);
    if (!is_notified && IsAbandoned(context)) {
      co_return MakeError(ErrorKind::kUnavailable);
    }
  }
  co_return MakeError(EAGAIN);
}

template <typename Value>
Task<> StoreCallResult(std::shared_ptr<CachedFile> file, Task<Value> call,
                       std::shared_ptr<std::optional<Value>> result) {
  *result = co_await std::move(call);
  file->changed.NotifyAll();
}

// Returns the result of `call`, which may wait for a peer. Fails with EAGAIN once a shrink pins the
// pages. After a failure, `call` may continue in the background.
template <typename Value>
Task<Result<Value>> RunUnlessPinned(CachedFile& file, Task<Result<Value>> call) {
  const auto result = std::make_shared<std::optional<Result<Value>>>();
  file.runtime.Spawn(StoreCallResult(file.shared_from_this(), std::move(call), result));
  CO_RETURN_IF_ERROR(co_await WaitUnlessPinned(file, [&] { return result->has_value(); }));
  co_return std::move(**result);
}

}  // namespace

Task<Result<ReadResult>> KernelCache::ReadPages(FileHandle handle, uint64_t offset, size_t size,
                                                TimeoutCheck may_time_out, Credentials caller) {
  if (refuses_page_reads_) {
    co_return MakeError(ENOTCONN);
  }
  const FilePointer file = handles_.at(handle).file;
  while (file->zero_shrink_state == CachedFile::ZeroShrinkState::kStarting) {
    co_await file->changed.Wait();
  }
  if (file->zero_shrink_state == CachedFile::ZeroShrinkState::kSizeIsZero) {
    CountBranch("cache.read_during_zero_shrink");
    file->has_empty_pages = true;
    co_return ReadResult();
  }
  RangeRequest read{.range = file->AlignToPages({offset, offset + size})};
  file->has_pages = true;
  filesystem_.RecordMapping(handle);
  file->page_reads.push_back(read);
  ++page_read_count_;
  const absl::Cleanup end_read = [this] { --page_read_count_; };
  for (std::vector<ByteRange>* const log : file->read_range_logs) {
    log->push_back(read.range);
  }
  file->changed.NotifyAll();
  CO_ASSIGN_OR_RETURN(ReadResult result,
                      co_await RunPageRead({*file, handle, offset, size, read,
                                            std::move(may_time_out), std::move(caller)}));
  if (refuses_page_reads_) {
    co_return MakeError(ENOTCONN);
  }
  file->observed_size = file->bounds->max_size;
  if (!file->read_write_handles.empty()) {
    ++file->writable_read_count;
    SetWritablePages(*file, true);
  }
  co_return result;
}

Task<Result<ReadResult>> KernelCache::RunPageRead(PageRead read) {
  const CallContext& context = co_await GetCallContext();
  for (;;) {
    const bool is_pinned = FindPinnedPages(read.file) != nullptr;
    Result<ReadResult> result =
        co_await (is_pinned ? TryReadPinnedPages(read) : TryReadPages(read));
    // The kernel would turn a timeout into SIGBUS.
    if (read.size > 0 && HasErrorCode(result, ETIMEDOUT) && !IsAbandoned(context)) {
      if (read.may_time_out && co_await read.may_time_out()) {
        co_return result;
      }
      co_await read.file.changed.WaitFor(kAbandonPollInterval);
    } else if (!HasErrorCode(result, EAGAIN)) {
      co_return result;
    }
  }
}

Task<Status> KernelCache::WaitForLastWriter(const PageRead& read, uint64_t size) {
  constexpr Duration kTimeout = std::chrono::milliseconds(200);
  CachedFile& file = read.file;
  const ByteRange locked_range = read.size > 0 ? read.request.range : ByteRange{0, 0};
  const auto overlaps_read = std::bind_front(&ByteRange::Overlaps, locked_range);
  while (size < read.request.range.end && MayWriterExceedSize(file, size)) {
    if (!file.write_reply.lock_call) {
      file.write_reply.lock_call = file.StartPassInodeLock();
    } else if (!IsReplyPending(file, file.write_reply) &&
               file.IsBlocked(*file.write_reply.lock_call)) {
      RepliedWrite& write = file.replied_write;
      write.deadline = write.deadline.value_or(file.runtime.Now() + kTimeout);
      // The lock's holder may be waiting for `read` indirectly, as for a page of its buffer.
      if (file.runtime.Now() >= write.deadline) {
        break;
      }
      // The failure of a repeated read would reach the program.
      if (locked_range.end - locked_range.begin > file.kernel.GetPageSize() &&
          std::ranges::none_of(write.cancelled_reads, overlaps_read)) {
        write.cancelled_reads.push_back(locked_range);
        co_return MakeError(ECANCELED);
      }
      if (overlaps_read(write.range)) {
        break;
      }
    }
    co_await file.changed.WaitFor(kKernelPollInterval * 2);
  }
  co_return Status();
}

Task<Result<ReadResult>> KernelCache::TryReadPinnedPages(const PageRead& read) {
  CO_RETURN_IF_ERROR(co_await WaitForLastWriter(read, FindPinnedPages(read.file)->size));
  // Waits until the kernel has adopted the size.
  Semaphore::Permit permit = co_await read.file.size_mutex.Acquire();
  co_await WaitForForcedReplies(read.file);
  co_await WaitForRunnableShrinks(read.file);
  co_await DetectUndoneShrink(read.file);
  // A writer or the reply to a lookup may have restored the old size.
  if (const PreparedPages* const pinned = FindPinnedPages(read.file);
      pinned != nullptr && pinned->size < read.file.bounds->max_size) {
    const SizeUpdateOptions update{.own_read = &read.request, .pinned_pages = *pinned};
    CO_RETURN_IF_ERROR(co_await UpdateKernelSize(read.file, read.file.peek_attributes, update));
  }
  permit.reset();
  if (FindPinnedPages(read.file) == nullptr) {
    co_return MakeError(EAGAIN);
  }
  const PreparedPages pages = *FindPinnedPages(read.file);
  // The pin lacks the write lock, whose holder may be waiting for a drop that the pin delays.
  if (pages.version && read.size > 0 && !read.file.read_write_handles.empty()) {
    CountBranch("cache.pin_lacks_write_lock");
    UnpinPages(read.file);
    co_return MakeError(EAGAIN);
  }
  read.request.is_outdated = false;
  const ReadOptions options{.version = pages.version};
  Result<ReadResult> result =
      co_await filesystem_.ReadShared(read.handle, read.offset, read.size, options);
  if (pages.version && !filesystem_.TryAdmitPages(pages)) {
    // The pin delays the drop that a takeover starts.
    UnpinPages(read.file);
    co_return MakeError(EAGAIN);
  }
  if (read.request.is_outdated) {
    co_return MakeError(EAGAIN);
  }
  co_return result;
}

Task<Result<PreparedPages>> KernelCache::PreparePages(const PageRead& read) {
  CachedFile& file = read.file;
  const bool omits_lock =
      read.size == 0 && !file.read_write_handles.empty() &&
      co_await MayPinWithoutLock(file, filesystem_.GetSuperblock().lease_period / 4);
  read.request.is_outdated = false;
  // The first store to a clean page sends no request.
  const auto needs_lock = [&] { return !file.read_write_handles.empty() && !omits_lock; };
  const bool is_writable = needs_lock();
  const uint64_t end_offset = read.size > 0 ? read.request.range.end : UINT64_MAX;
  const uint64_t begin_offset = read.size > 0 ? read.request.range.begin : UINT64_MAX;
  CO_ASSIGN_OR_RETURN(PreparedPages pages,
                      co_await RunUnlessPinned(
                          file, filesystem_.PreparePageRead(read.handle, is_writable, end_offset,
                                                            begin_offset, read.caller)));
  // The writers for which the read has waited have all asked for a drop.
  if (read.request.outdated_time < pages.read_time &&
      !HasOverlappingChange(file, read.request.range) && is_writable == needs_lock()) {
    read.request.is_outdated = false;
  }
  // A pin needs a version, because only writable pages keep the write lock on this node.
  if (!is_writable && !pages.version && (read.size == 0 || pages.size < file.bounds->max_size)) {
    const ReadOptions options{.needs_version = true};
    CO_ASSIGN_OR_RETURN(
        const ReadResult result,
        co_await RunUnlessPinned(file, filesystem_.ReadShared(read.handle, 0, 0, options)));
    pages.version = result.version;
  }
  co_return pages;
}

Task<Result<ReadResult>> KernelCache::TryReadPages(const PageRead& read) {
  CachedFile& file = read.file;
  RangeRequest& request = read.request;
  CO_RETURN_IF_ERROR(
      co_await WaitUnlessPinned(file, [&] { return !HasOverlappingChange(file, request.range); }));
  const uint64_t change_count = file.ended_change_count;
  CO_ASSIGN_OR_RETURN(const PreparedPages pages, co_await PreparePages(read));
  CO_RETURN_IF_ERROR(co_await WaitForLastWriter(read, pages.size));
  // By a second read of the inode, a busy writer has the lock again, and this read would starve.
  const ReadOptions options{
      .version = request.outdated_time != Instant() ? pages.version : std::nullopt,
      .get_call_size = MakeCallSizeGetter(read.size)};
  Result<ReadResult> result = co_await RunUnlessPinned(
      file, filesystem_.ReadShared(read.handle, read.offset, read.size, options));
  if (!result && !request.is_outdated) {
    co_return result;
  }
  Semaphore::Permit permit = co_await file.size_mutex.Acquire();
  co_await WaitForForcedReplies(file);
  co_await WaitForRunnableShrinks(file);
  co_await DetectUndoneShrink(file);
  if (request.is_outdated || FindPinnedPages(file) != nullptr) {
    co_return MakeError(EAGAIN);
  }
  const auto needs_shrink = [&] {
    return pages.size < std::min(file.bounds->max_size, request.range.end);
  };
  const auto is_idle = [&] { return file.changes.empty() && file.running_truncation_count == 0; };
  bool is_size_refused = false;
  if (!needs_shrink()) {
    CO_RETURN_IF_ERROR(co_await ApplyKernelSize(file, pages.size, request));
  } else if (is_idle() && file.ended_change_count == change_count &&
             (pages.version || !file.read_write_handles.empty())) {
    if (MayWriterExceedSize(file, pages.size)) {
      ++file.unconfirmed_shrink_count;
      runtime_.Spawn(RepeatShrinkAfterWrite(file.shared_from_this()));
    }
    const SizeUpdateOptions update{.own_read = &request, .pinned_pages = pages};
    const Status status = co_await UpdateKernelSize(file, file.peek_attributes, update);
    // The file's last page is valid at any size. After an error, the kernel requests it singly.
    const bool is_last_page = read.size > 0 && read.offset < pages.size &&
                              request.range.end == file.AlignToPages({0, pages.size}).end;
    if (!status && !(is_last_page && HasErrorCode(status, kUnreachableErrno))) {
      co_return tl::unexpected(status.error());
    }
    // In the second case, a truncation without a pin is waiting for this read.
    is_size_refused =
        !status || (file.has_scheduled_update && is_idle() && !kernel_.HasQueuedRequest());
  }
  permit.reset();
  if (needs_shrink() && !is_size_refused) {
    CO_RETURN_IF_ERROR(co_await WaitUnlessPinned(file, is_idle));
    co_return MakeError(EAGAIN);
  }
  // A drop waits for `size_mutex` before it marks this read as outdated.
  if (request.is_outdated || !filesystem_.TryAdmitPages(pages)) {
    co_return MakeError(EAGAIN);
  }
  // The failure unlocks the pages, so that the shrink ends. The kernel repeats a failed read-ahead.
  if (read.size > 0 &&
      MayShrinkDamagePages(file, request.range, pages.size, !file.read_write_handles.empty())) {
    co_return MakeError(EIO, "a page read of inode {} raced with a truncation and an extension",
                        file.inode.id.block.GetValue());
  }
  co_return result;
}

}  // namespace diskbound
