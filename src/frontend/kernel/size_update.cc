#include "frontend/kernel/size_update.h"

#include <algorithm>

#include "frontend/kernel/pending_replies.h"
#include "frontend/kernel/suspended_size.h"

namespace diskbound {
namespace {

constexpr int kMaxShrinkAttemptCount = 8;
constexpr Duration kBackgroundUpdateDelay = std::chrono::milliseconds(1);

bool HasPageReadBeyond(const CachedFile& file, uint64_t size) {
  return std::ranges::any_of(file.page_reads,
                             [&](const RangeRequest& read) { return read.range.end > size; });
}

// Decides for a pin whose Kernel::PassInodeLock call is blocked. That call may be queued behind the
// next holder of the lock, whose request can wait for the pin.
bool HasCallerReturned(const CachedFile& file, PendingReply& caller, Instant& active_time) {
  if (file.kernel.GetThreadState(caller.thread_id) == ThreadState::kOther) {
    return true;
  }
  if (!file.page_reads.empty() || file.running_writeback_count > 0 ||
      IsReplyPending(file, caller)) {
    active_time = file.runtime.Now();
  }
  return file.HasInodeLockWaitExpired(active_time);
}

void AddShrink(CachedFile& file, CachedFile::Shrink shrink) {
  CHECK(!file.size_mutex.IsAvailable());
  std::erase_if(file.shrinks, [](const auto& other) { return other.call->has_ended; });
  file.pinning_shrink_count += shrink.pinned_pages ? 1 : 0;
  file.shrinks.push_back(std::move(shrink));
  file.changed.NotifyAll();
}

Task<Status> RaiseAndConfirmSize(CachedFile& file, uint64_t size) {
  CHECK(size > 0 && !file.size_mutex.IsAvailable());
  for (;;) {
    const KernelCallPointer call = file.StartCall(
        [&](pid_t& thread_id) { return file.kernel.RaiseSize(file.inode, size, thread_id); });
    co_await WaitUntilEndedOrBlocked(file, *call);
    if (call->has_ended) {
      co_return call->status;
    }
    // The call may be waiting for a page read that waits for this update, so a size that cannot be
    // read must not repeat it.
    const Result<uint64_t> actual_size = co_await file.kernel.ReadSize(file.inode);
    if (HasErrorCode(actual_size, kUnreachableErrno) || actual_size.value_or(0) >= size) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(actual_size);
  }
}

// An append holds the inode lock from the choice of its offset until its request is queued.
Task<> EraseSizesBeforeRaises(std::shared_ptr<CachedFile> file) {
  while (const size_t count = file->ended_raise_count) {
    pid_t thread_id = 0;
    std::ignore = co_await file->kernel.PassInodeLock(file->inode, thread_id);
    // An append that has met the raise does not hold that lock until its reply.
    while (file->kernel.MayWithholdRequests() || file->kernel.HasQueuedRequest()) {
      co_await file->runtime.Sleep(kKernelPollInterval * 10);
    }
    std::vector<SizeBounds>& sizes = file->sizes_before_raises;
    sizes.erase(sizes.begin(), sizes.begin() + count);
    file->ended_raise_count -= count;
  }
}

// Returns when a request holds the inode lock, or when the lock's holder may be waiting for one.
Task<> TryHoldInodeLock(CachedFile& file) {
  if (file.extending_write_count > 0) {
    co_return;
  }
  if (!file.raise_barrier || file.raise_barrier->has_ended) {
    file.raise_barrier = file.StartCall(
        [&](pid_t& thread_id) { return file.kernel.HoldInodeLock(file.inode, thread_id); });
  }
  const KernelCallPointer barrier = file.raise_barrier;
  while (!file.is_raise_barrier_held && file.extending_write_count == 0 && !barrier->has_ended &&
         !file.IsBlocked(*barrier)) {
    co_await file.changed.WaitFor(kKernelPollInterval);
  }
  co_await WaitForQueuedRequests(file.runtime, file.kernel);
}

// Returns whether the kernel's size is now at most `attributes.size`.
Task<Result<bool>> TryLowerKernelSize(CachedFile& file, const Attributes& attributes,
                                      const std::optional<PreparedPages>& pinned_pages) {
  const uint64_t size = attributes.size;
  const KernelCallPointer call = file.StartCall(
      [&](pid_t& thread_id) { return file.kernel.LowerSize(file.inode, size, thread_id); });
  AddShrink(file, {call, attributes, pinned_pages});
  // Before the reply, the call can also be blocked in its request.
  while (!call->has_ended && !file.shrinks.back().is_answered) {
    co_await file.changed.Wait();
  }
  co_await WaitForRunnableShrinks(file);
  CO_RETURN_IF_ERROR(call->status);
  CO_ASSIGN_OR_RETURN(const uint64_t actual_size, co_await file.kernel.ReadSize(file.inode));
  co_return actual_size <= size;
}

// Like TryLowerKernelSize. See CachedFile::ZeroShrinkState.
Task<Result<bool>> TryLowerKernelSizeToZero(CachedFile& file, const Attributes& attributes) {
  using enum CachedFile::ZeroShrinkState;
  file.zero_shrink_state = kStarting;
  Result<bool> is_lowered = co_await TryLowerKernelSize(file, attributes, std::nullopt);
  if (is_lowered.value_or(false)) {
    file.zero_shrink_state = kSizeIsZero;
    file.changed.NotifyAll();
    while (HasRunningShrink(file)) {
      co_await file.changed.Wait();
    }
  }
  while (is_lowered && std::exchange(file.has_empty_pages, false)) {
    pid_t thread_id = 0;
    is_lowered =
        (co_await file.kernel.InvalidatePages(file.inode, {}, thread_id)).map([] { return true; });
  }
  file.zero_shrink_state = kNone;
  co_return is_lowered;
}

Task<> UpdateSizeInBackground(std::shared_ptr<CachedFile> file) {
  co_await file->runtime.Sleep(kBackgroundUpdateDelay);
  const Semaphore::Permit permit = co_await file->size_mutex.Acquire();
  file->has_scheduled_update = false;
  // After a failure, the next open, fstat or page read sets the size.
  std::ignore = co_await UpdateKernelSize(*file, file->peek_attributes, {});
}

}  // namespace

Task<> WaitUntilEndedOrBlocked(CachedFile& file, const KernelCall& call) {
  while (!call.has_ended) {
    co_await file.changed.WaitFor(kKernelPollInterval * 2);
    if (file.IsBlocked(call)) {
      break;
    }
  }
}

Task<Status> RaiseKernelSize(CachedFile& file, uint64_t size) {
  if (size == 0 || (size <= file.bounds->min_size && !file.MayGrowthBeBlocked())) {
    co_return Status();
  }
  file.is_raising_size = true;
  if (file.HasWritableHandle() && !file.has_appender) {
    co_await TryHoldInodeLock(file);
  }
  co_await WaitForForcedReplies(file);
  const bool may_have_appender = file.HasWritableHandle() && !file.is_raise_barrier_held;
  const bool had_extending_write = file.extending_write_count > 0;
  const uint64_t ended_change_count = file.ended_change_count;
  if (may_have_appender) {
    file.sizes_before_raises.push_back(file.GetBoundsAfterWrite());
  }
  file.bounds->max_size = std::max(file.bounds->max_size, size);
  file.replied_bounds = {};
  const Status status = co_await RaiseAndConfirmSize(file, size);
  file.is_raising_size = false;
  file.changed.NotifyAll();
  if (may_have_appender && had_extending_write && file.extending_write_count > 0 &&
      file.ended_change_count == ended_change_count) {
    // One write has held the inode lock throughout.
    file.sizes_before_raises.pop_back();
  } else if (may_have_appender && ++file.ended_raise_count == 1) {
    file.runtime.Spawn(EraseSizesBeforeRaises(file.shared_from_this()));
  }
  if (status && file.HasWritableHandle()) {
    // See ResetAppendOffsets: an asynchronous write may have been sent before the raise.
    co_await WaitForQueuedRequests(file.runtime, file.kernel);
  }
  if (status) {
    file.has_unconfirmed_growth &= size < file.bounds->max_size;
    file.bounds->min_size =
        std::max(file.bounds->min_size, std::min(size, file.replied_bounds.min_size));
  }
  co_return HasErrorCode(status, ENOENT) ? Status() : status;
}

Task<Status> UpdateKernelSize(CachedFile& file, const CacheHooks::AttributeReader& read_attributes,
                              SizeUpdateOptions options) {
  CHECK(!file.size_mutex.IsAvailable());
  for (int attempt_count = 0;; ++attempt_count) {
    file.written_size = 0;
    CO_ASSIGN_OR_RETURN(Attributes attributes, co_await read_attributes());
    const uint64_t size = attributes.size;
    const auto is_zero_shrink = [&] {
      return attributes.size == 0 && file.MayReadPages() && !file.has_pages &&
             !options.pinned_pages && file.changes.empty() && !HasRunningShrink(file) &&
             !file.MayHaveSuspendedSize();
    };
    const auto may_lower_size = [&] {
      attributes.size = std::max(size, file.written_size);
      // The kernel discards all sizes during a truncation, whose own reply will be current.
      return attributes.size < file.bounds->max_size && file.running_truncation_count == 0 &&
             (!file.MayReadPages() || options.pinned_pages || is_zero_shrink() ||
              (options.is_forced && !HasPageReadBeyond(file, attributes.size) &&
               !file.MayHaveSuspendedSize()));
    };
    if (may_lower_size()) {
      co_await WaitForForcedReplies(file);
      co_await WaitForWriteReply(file);
    }
    const bool lowers_size = may_lower_size();
    file.has_excess_size = attributes.size < file.bounds->max_size;
    if (!lowers_size && file.HasSuspendedSize()) {
      co_return co_await RaiseToSuspendedSize(file, size);
    }
    if (!lowers_size) {
      DiscountRunningWrite(file);
      co_return co_await RaiseKernelSize(file, size);
    }
    // It also does after that reply, while the truncation waits for a page, whose read may be
    // waiting for this update.
    if (attempt_count == kMaxShrinkAttemptCount) {
      ScheduleSizeUpdate(file);
      co_return co_await RaiseKernelSize(file, size);
    }
    file.replied_bounds = {};
    file.RecordShrinkSize(attributes.size);
    file.RecordShrinkSize(file.bounds->max_size);
    // Even an attempt that fails may lower the size, so a later suspension must raise it again.
    if (file.HasSuspendedSize()) {
      file.LowerMinSize(attributes.size);
    }
    file.is_lowering_size = true;
    const Result<bool> is_lowered =
        co_await (is_zero_shrink() ? TryLowerKernelSizeToZero(file, attributes)
                                   : TryLowerKernelSize(file, attributes, options.pinned_pages));
    file.is_lowering_size = false;
    file.changed.NotifyAll();
    if (HasErrorCode(is_lowered, kUnreachableErrno)) {
      // The size stays too large, unless a short page read lowers it. Only a pin's owner fails.
      file.LowerMinSize(attributes.size);
      co_return options.pinned_pages ? is_lowered.map([](bool /*value*/) {})
                                     : co_await RaiseKernelSize(file, size);
    }
    if (!HasErrorCode(is_lowered, ENOENT)) {
      CO_RETURN_IF_ERROR(is_lowered);
    }
    if (is_lowered.value_or(true)) {
      file.has_excess_size = false;
      file.OutdateReads(options.own_read);
      file.LowerMinSize(attributes.size);
      file.bounds->max_size =
          std::max({attributes.size, file.written_size, file.replied_bounds.max_size});
      co_return co_await RaiseKernelSize(file, size);
    }
  }
}

Task<Status> ApplyKernelSize(CachedFile& file, uint64_t size, const RangeRequest& read) {
  // A lower `size` may be older than `followed_size`. The recall after a truncation lowers that.
  if (!read.is_outdated && file.HasSuspendedSize() && file.MayReadPages()) {
    return RaiseToSuspendedSize(file, std::max(size, file.followed_size));
  }
  return !read.is_outdated && (size >= file.bounds->max_size || file.MayReadPages())
             ? RaiseKernelSize(file, size)
             : UpdateKernelSize(file, file.peek_attributes, {.own_read = &read});
}

Task<> DetectUndoneShrink(CachedFile& file) {
  CHECK(!file.size_mutex.IsAvailable());
  if (file.unconfirmed_shrink_count == 0) {
    co_return;
  }
  const uint64_t size = (co_await file.kernel.ReadSize(file.inode)).value_or(0);
  if (size > file.bounds->max_size) {
    file.bounds->max_size = size;
    file.has_excess_size = true;
    file.OutdateReads();
  }
}

void ScheduleSizeUpdate(CachedFile& file) {
  if (!std::exchange(file.has_scheduled_update, true)) {
    file.runtime.Spawn(UpdateSizeInBackground(file.shared_from_this()));
  }
}

std::optional<Result<Attributes>> GetShrinkReply(CachedFile& file, pid_t thread_id) {
  if (file.shrinks.empty() || !file.IsRequestOfCall(*file.shrinks.back().call, thread_id)) {
    return std::nullopt;
  }
  CachedFile::Shrink& shrink = file.shrinks.back();
  shrink.is_answered = true;
  file.changed.NotifyAll();
  const uint64_t size = shrink.attributes.size;
  if (file.written_size > size || (!shrink.pinned_pages && HasPageReadBeyond(file, size))) {
    return MakeError(ECANCELED);
  }
  return shrink.attributes;
}

void PinUntilInodeUnlock(CachedFile& file, pid_t thread_id, PreparedPages pages) {
  for (CachedFile::Shrink& shrink : file.shrinks) {
    shrink.pinned_pages = pages;
  }
  AddShrink(file, {.call = file.StartPassInodeLock(),
                   .pinned_pages = std::move(pages),
                   .is_answered = true,
                   .caller = PendingReply{thread_id},
                   .active_time = file.runtime.Now()});
}

void RecordInodeUnlock(CachedFile& file) {
  for (CachedFile::Shrink& shrink : file.shrinks) {
    if (shrink.caller) {
      file.EndShrink(shrink);
    }
  }
  std::erase_if(file.forced_replies, std::mem_fn(&PendingReply::holds_inode_lock));
  file.write_reply = {};
  file.replied_write = {};
}

Task<> WaitForRunnableShrinks(CachedFile& file) {
  for (const CachedFile::Shrink& shrink : std::vector(file.shrinks)) {
    co_await WaitUntilEndedOrBlocked(file, *shrink.call);
  }
  for (CachedFile::Shrink& shrink : file.shrinks) {
    if (!shrink.call->has_ended && shrink.caller &&
        HasCallerReturned(file, *shrink.caller, shrink.active_time)) {
      file.EndShrink(shrink);
    }
  }
}

const PreparedPages* FindPinnedPages(const CachedFile& file) {
  const auto found = std::ranges::find_if(file.shrinks, [](const CachedFile::Shrink& shrink) {
    return shrink.pinned_pages && !shrink.call->has_ended;
  });
  return found != file.shrinks.end() ? &*found->pinned_pages : nullptr;
}

Task<> WaitUntilPagesMayChange(CachedFile& file) {
  for (;;) {
    // A read that has started a shrink holds the mutex, and must be answered, not restarted.
    Semaphore::Permit permit = co_await file.size_mutex.Acquire();
    co_await WaitForRunnableShrinks(file);
    permit.reset();
    if (FindPinnedPages(file) == nullptr) {
      co_return;
    }
    co_await file.changed.WaitFor(kKernelPollInterval);
  }
}

Task<> WaitUntilTruncationMayStart(CachedFile& file) {
  for (;;) {
    Semaphore::Permit permit = co_await file.size_mutex.Acquire();
    co_await WaitForRunnableShrinks(file);
    permit.reset();
    if (FindPinnedPages(file) == nullptr ||
        (file.page_reads.empty() && !file.kernel.HasQueuedRequest())) {
      break;
    }
    co_await file.changed.WaitFor(kKernelPollInterval);
  }
  UnpinPages(file);
}

void UnpinPages(CachedFile& file) {
  for (CachedFile::Shrink& shrink : file.shrinks) {
    shrink.pinned_pages.reset();
  }
  file.changed.NotifyAll();
}

bool HasRunningShrink(const CachedFile& file) {
  return std::ranges::any_of(file.shrinks,
                             [](const auto& shrink) { return !shrink.call->has_ended; });
}

bool MayShrinkDamagePages(const CachedFile& file, ByteRange range, uint64_t size,
                          bool is_writable) {
  return std::ranges::any_of(file.shrinks, [&](const CachedFile::Shrink& shrink) {
    // The removal of a whole page is harmless unless it is dirty.
    const uint64_t page_end = file.AlignToPages({0, shrink.attributes.size}).end;
    const uint64_t begin = shrink.attributes.size;
    const uint64_t end = is_writable ? size : std::min(size, page_end);
    return !shrink.call->has_ended && !shrink.pinned_pages && begin < end &&
           range.Overlaps({begin, end});
  });
}

}  // namespace diskbound
