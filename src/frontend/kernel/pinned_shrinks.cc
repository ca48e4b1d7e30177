// How KernelCache lowers the size of a file whose pages the kernel may read at any time.
#include "base/coverage.h"
#include "frontend/kernel/kernel_cache.h"
#include "frontend/kernel/pending_replies.h"
#include "frontend/kernel/size_update.h"

namespace diskbound {

Task<Status> KernelCache::LowerSizeWithPin(CachedFile& file) {
  // Avoids the page key and the write lock if the size is not too large.
  if (!file.has_pages) {
    const Semaphore::Permit permit = co_await file.size_mutex.Acquire();
    CO_RETURN_IF_ERROR(co_await UpdateKernelSize(file, file.peek_attributes, {}));
    if (!file.has_excess_size) {
      co_return Status();
    }
  }
  RangeRequest request;
  file.size_reads.push_back(request);
  Status status;
  for (;;) {
    if (const FileHandle handle = file.FindReadableHandle()) {
      const std::shared_ptr<void> preparation = BeginPinPreparation(file, /*releases_lock=*/true);
      status = (co_await RunPageRead({file, handle, 0, 0, request}))
                   .map([](const ReadResult& /*result*/) {});
      if (status || HasErrorKind(status, ErrorKind::kUnavailable)) {
        co_return status;
      }
      if (!handles_.contains(handle)) {
        status = {};
        continue;
      }
    }
    // An error of the newest handle also fails every page read, so the shrink can damage no page.
    const Semaphore::Permit permit = co_await file.size_mutex.Acquire();
    const SizeUpdateOptions update{.is_forced = !status};
    CO_RETURN_IF_ERROR(co_await UpdateKernelSize(file, file.peek_attributes, update));
    if (!file.has_excess_size || !status || !file.MayReadPages()) {
      co_return file.has_excess_size ? status : Status();
    }
  }
}

Task<> KernelCache::DeferShrink(CachedFile& file) {
  CountBranch("cache.shrink_deferred");
  file.is_deferred_shrink_requested = true;
  if (!std::exchange(file.has_deferred_shrink, true)) {
    runtime_.Spawn(RunDeferredShrink(file.shared_from_this()));
  }
  if (!file.NeedsAppendBarrier()) {
    co_return;
  }
  if (!file.append_barrier || file.append_barrier->has_ended) {
    file.append_barrier = file.StartCall(
        [&](pid_t& thread_id) { return kernel_.HoldInodeLock(file.inode, thread_id); });
  }
  // A blocked call is queued for the inode lock, ahead of later appends.
  const KernelCallPointer barrier = file.append_barrier;
  while (file.has_deferred_shrink && !file.are_appends_blocked && !barrier->has_ended) {
    co_await runtime_.Sleep(kKernelPollInterval * 20);
    if (file.IsBlocked(*barrier)) {
      break;
    }
  }
}

void KernelCache::RecordExpiredSize(KernelInode inode, uint64_t size) {
  RecordRepliedSize(inode, std::max(size, GetEntry(inode).bounds.max_size));
  if (const FilePointer file = FindFile(inode)) {
    file->expired_size = std::min(file->expired_size, size);
    file->has_excess_size = true;
    file->OutdateReads();
    if (!std::exchange(file->has_expired_size, true)) {
      runtime_.Spawn(RestoreExpiredSize(file));
    }
  }
}

uint64_t KernelCache::GetExpiredSize(KernelInode inode) const {
  const FilePointer file = FindFile(inode);
  return file ? file->expired_size : kExpiredSize;
}

Task<> KernelCache::RestoreExpiredSize(FilePointer file) {
  const Semaphore::Permit permit = co_await restoration_permits_.Acquire();
  file->has_expired_size = false;
  // After a failure, the next lseek or page read sets the size.
  std::ignore = co_await LowerSizeWithPin(*file);
}

Task<Status> KernelCache::LowerExpiredSize(KernelInode inode) {
  if (const FilePointer file = GetFile(inode); file->bounds->max_size >= file->expired_size) {
    CO_RETURN_IF_ERROR(co_await LowerSizeWithPin(*file));
    co_await WaitUntilPagesMayChange(*file);
  }
  co_return Status();
}

Task<> KernelCache::RunDeferredShrink(FilePointer file) {
  while (std::exchange(file->is_deferred_shrink_requested, false)) {
    // The reply to a running change can still raise the kernel's size.
    while (!file->changes.empty() || file->running_truncation_count > 0) {
      co_await file->changed.Wait();
    }
    // After a failure, the next lseek or page read sets the size.
    std::ignore = co_await LowerSizeWithPin(*file);
  }
  file->has_deferred_shrink = false;
  file->push_deadline.reset();
  file->changed.NotifyAll();
}

Task<> KernelCache::RepeatShrinkAfterWrite(FilePointer file) {
  pid_t thread_id = 0;
  std::ignore = co_await kernel_.PassInodeLock(file->inode, thread_id);
  Semaphore::Permit permit = co_await file->size_mutex.Acquire();
  co_await WaitForForcedReplies(*file);
  co_await DetectUndoneShrink(*file);
  --file->unconfirmed_shrink_count;
  if (file->has_excess_size) {
    permit.reset();
    co_await DeferShrink(*file);
  }
}

Task<std::optional<PreparedPages>> KernelCache::PreparePin(CachedFile& file,
                                                           Semaphore::Permit& permit) {
  // A drop marks it, but no change overlaps it.
  RangeRequest request{.range = {0, 0}};
  file.size_reads.push_back(request);
  while (const FileHandle handle = file.FindReadableHandle()) {
    // The release of the write lock may be waiting for writeback, which a truncation suspends.
    if (file.has_writable_pages) {
      co_return PreparedPages();
    }
    permit.reset();
    const PageRead read{file, handle, 0, 0, request};
    const Result<PreparedPages> pages = co_await PreparePages(read);
    permit = co_await file.size_mutex.Acquire();
    if (pages && !request.is_outdated) {
      co_return *pages;
    }
    if (!pages && handles_.contains(handle)) {
      break;
    }
  }
  co_return std::nullopt;
}

std::shared_ptr<void> KernelCache::BeginPinPreparation(CachedFile& file, bool releases_lock) {
  ++file.pin_preparation_count;
  file.releases_lock_after_pin = releases_lock;
  if (!file.has_pages && !std::exchange(file.has_pin_without_pages, true)) {
    runtime_.Spawn(EndPinWithoutPages(file.shared_from_this()));
  }
  return {&file, [](CachedFile* prepared_file) {
            --prepared_file->pin_preparation_count;
            prepared_file->changed.NotifyAll();
          }};
}

KernelCache::FilePointer KernelCache::FindPinningFile(InodeId id) const {
  for (const FilePointer& file : FindFiles(id)) {
    if (file->pin_preparation_count > 0 || FindPinnedPages(*file) != nullptr) {
      return file;
    }
  }
  return nullptr;
}

void KernelCache::TryEndPinWithoutPages(CachedFile& file) {
  if (!file.has_pin_without_pages || (!file.has_pages && FindPinningFile(file.inode.id))) {
    return;
  }
  file.has_pin_without_pages = false;
  if (std::ranges::none_of(FindFiles(file.inode.id), &CachedFile::has_pages)) {
    filesystem_.EndPageReads(file.inode.id, file.releases_lock_after_pin);
  }
}

Task<> KernelCache::EndPinWithoutPages(FilePointer file) {
  while (file->has_pin_without_pages) {
    if (const FilePointer pinning_file = FindPinningFile(file->inode.id)) {
      co_await pinning_file->changed.Wait();
    }
    TryEndPinWithoutPages(*file);
  }
}

}  // namespace diskbound
