// A suspended size is kMinSuspendedSize, plus a generation times kGenerationStride, plus the low 32
// bits of the file's last known size. FIONREAD returns only the low 32 bits of a difference, so it
// counts the bytes up to that size. Each update starts a generation, so it is always a raise, which
// needs no pin, and a lock offset shows which size the kernel has used.
#include "frontend/kernel/suspended_size.h"

#include "base/coverage.h"
#include "frontend/kernel/kernel_cache.h"
#include "frontend/kernel/pending_replies.h"
#include "frontend/kernel/size_update.h"

namespace diskbound {
namespace {

constexpr uint64_t kGenerationStride = uint64_t{1} << 46;
// Each raise leaves an unused page in the kernel until the next shrink.
constexpr size_t kMaxGenerationCount = 8192;

uint64_t GetSuspendedSize(const CachedFile& file, size_t generation) {
  return kMinSuspendedSize + generation * kGenerationStride +
         file.suspended_size_remainders[generation];
}

size_t ChooseGeneration(const CachedFile& file) {
  if (file.MayHaveSuspendedSize()) {
    return (file.bounds->max_size - kMinSuspendedSize) / kGenerationStride + 1;
  }
  // A lock request with an offset from the previous suspension can still arrive.
  return AreSuspendedSizesScarce(file) ? 0 : file.suspended_size_remainders.size();
}

// The caller of lseek(2) reads the kernel's size after the reply, under the inode lock.
Task<> PassSeekCaller(CachedFile& file) {
  if (file.has_seek_reply) {
    const KernelCallPointer call = file.StartPassInodeLock();
    co_await WaitUntilEndedOrBlocked(file, *call);
    file.has_seek_reply &= !call->has_ended || !call->status;
  }
}

// The caller of statx(2) reads the kernel's size after the reply, without a lock.
Task<> EndExactSizeRequest(std::shared_ptr<CachedFile> file, PendingReply reply) {
  do {
    co_await file->runtime.Sleep(kKernelPollInterval);
  } while (IsReplyPending(*file, reply));
  --file->exact_size_request_count;
}

}  // namespace

bool MaySuspendSize(const CachedFile& file) {
  // An append would take its position from the kernel's size.
  return file.MayReadPages() && !file.HasWritableHandle() && !file.is_retired &&
         !file.needs_exact_size && file.exact_size_request_count == 0;
}

bool RecordPush(CachedFile& file, uint64_t size) {
  constexpr uint64_t kMinGrowthPushCount = 3;
  if (size < file.observed_size) {
    file.growth_push_count = std::min<uint64_t>(file.growth_push_count, 1);
  }
  // Beside a valid last page, a suspended size would expose the zeros beyond the file's end.
  return size > std::exchange(file.observed_size, size) &&
         ++file.growth_push_count >= kMinGrowthPushCount;
}

Task<Status> RaiseToSuspendedSize(CachedFile& file, uint64_t size) {
  const size_t generation = ChooseGeneration(file);
  if ((file.HasSuspendedSize() && size == file.followed_size) ||
      generation >= kMaxGenerationCount) {
    co_return Status();
  }
  file.suspended_size_remainders.resize(generation + 1);
  file.suspended_size_remainders[generation] = static_cast<uint32_t>(size);
  file.has_excess_size = true;
  CO_RETURN_IF_ERROR(co_await RaiseKernelSize(file, GetSuspendedSize(file, generation)));
  file.followed_size = size;
  co_return Status();
}

bool AreSuspendedSizesScarce(const CachedFile& file) {
  return file.suspended_size_remainders.size() > kMaxGenerationCount / 2;
}

std::optional<int64_t> FindDistanceFromSuspendedSize(const CachedFile& file, int64_t offset) {
  // An offset below the first generation wraps around.
  const uint64_t generation =
      (offset - kMinSuspendedSize + kGenerationStride / 2) / kGenerationStride;
  if (generation >= file.suspended_size_remainders.size()) {
    return std::nullopt;
  }
  return offset - static_cast<int64_t>(GetSuspendedSize(file, generation));
}

Task<Status> KernelCache::SetSizeOrSuspendKey(InodeId id, AttributeReader read_attributes,
                                              SizeKeySuspension suspension) {
  if (const FileList files = FindFiles(id);
      suspends_sizes_ && files.size() == 1 && MaySuspendSize(*files.front())) {
    GetLastPushNumber(id) = ++push_count_;
    if (co_await TrySuspendSize(*files.front(), read_attributes, suspension)) {
      co_return Status();
    }
  }
  co_return co_await SetSize(id, std::move(read_attributes));
}

Task<bool> KernelCache::TrySuspendSize(CachedFile& file, const AttributeReader& read_attributes,
                                       const SizeKeySuspension& suspension) {
  const Semaphore::Permit permit = co_await file.size_mutex.Acquire();
  Result<Attributes> attributes = co_await read_attributes();
  if (!attributes || !(RecordPush(file, attributes->size) || file.HasSuspendedSize())) {
    co_return false;
  }
  if (const Status status = co_await suspension.acquire_follower_keys(); !status) {
    co_return false;
  }
  co_await PassSeekCaller(file);
  if (file.has_seek_reply || HasRunningShrink(file) || !MaySuspendSize(file)) {
    co_return false;
  }
  file.OutdateReads();
  // A truncation after the read waits for the size mutex, in a recall of either key.
  const Status status = co_await RaiseToSuspendedSize(file, attributes->size);
  if (file.MayHaveSuspendedSize() && !std::exchange(file.has_follower_poll, true)) {
    runtime_.Spawn(PollFollowedSize(file.weak_from_this()));
  }
  if (!status || !file.HasSuspendedSize() || !MaySuspendSize(file) ||
      FindFiles(file.inode.id).size() > 1) {
    co_return false;
  }
  // A page read that has found the size key must prepare again.
  file.OutdateReads();
  CountBranch("cache.size_key_suspended");
  suspension.release_size_key();
  co_return true;
}

Task<> KernelCache::PollFollowedSize(std::weak_ptr<CachedFile> weak_file) {
  // Longer than the interval between two commits of a slow writer.
  constexpr int kMaxIdlePollCount = 5;
  std::optional<uint64_t> previous_size;
  for (int idle_poll_count = 0;;) {
    co_await runtime_.Sleep(filesystem_.GetSuperblock().GetHeartbeatInterval());
    const FilePointer file = weak_file.lock();
    if (!file) {
      co_return;
    }
    if (!file->MayHaveSuspendedSize()) {
      file->has_follower_poll = false;
      co_return;
    }
    // The next poll repeats a step that has failed.
    Semaphore::Permit permit = co_await file->size_mutex.Acquire();
    std::ignore = co_await UpdateKernelSize(*file, file->peek_attributes, {});
    permit.reset();
    const bool is_idle = std::exchange(previous_size, file->followed_size) == file->followed_size;
    idle_poll_count = is_idle ? idle_poll_count + 1 : 0;
    if (idle_poll_count >= kMaxIdlePollCount || AreSuspendedSizesScarce(*file) ||
        !file->HasSuspendedSize()) {
      CountBranch("cache.size_key_resumed");
      std::ignore = co_await ResumeSize(*file);
    }
  }
}

Task<Status> KernelCache::ResumeSize(CachedFile& file) {
  // Waits for a suspension that has started.
  if (file.growth_push_count > 0) {
    co_await file.size_mutex.Acquire();
  }
  if (file.MayHaveSuspendedSize()) {
    CO_RETURN_IF_ERROR(co_await LowerSizeWithPin(file));
    co_await WaitUntilPagesMayChange(file);
  }
  co_return Status();
}

Task<Status> KernelCache::RequireExactSize(KernelInode inode) {
  if (const FilePointer file = FindFile(inode)) {
    file->needs_exact_size = true;
    CO_RETURN_IF_ERROR(co_await ResumeSize(*file));
  }
  co_return Status();
}

bool KernelCache::MayHaveRaisedSize(KernelInode inode) const {
  const FilePointer file = FindFile(inode);
  return file && (file->growth_push_count > 0 || file->bounds->max_size >= file->expired_size);
}

Task<uint64_t> KernelCache::PrepareExactLookupSize(KernelInode inode, pid_t thread_id,
                                                   uint64_t size) {
  const FilePointer file = GetFile(inode);
  ++file->exact_size_request_count;
  // A failed lookup would make the kernel drop the dentry.
  std::ignore = co_await ResumeSize(*file);
  std::ignore = co_await LowerExpiredSize(inode);
  size = co_await PrepareLookupSize(inode, thread_id, size);
  runtime_.Spawn(EndExactSizeRequest(file, {thread_id}));
  co_return size;
}

uint64_t KernelCache::ResolveRaisedSize(KernelInode inode, uint64_t kernel_size) const {
  const FilePointer file = FindFile(inode);
  if (!file || kernel_size < file->expired_size) {
    return kernel_size;
  }
  return file->HasSuspendedSize() ? file->followed_size : file->GetBoundsAfterWrite().min_size;
}

std::optional<int64_t> KernelCache::FindOffsetFromEnd(KernelInode inode, int64_t offset) const {
  const FilePointer file = FindFile(inode);
  return file ? FindDistanceFromSuspendedSize(*file, offset) : std::nullopt;
}

}  // namespace diskbound
