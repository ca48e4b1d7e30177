#include "frontend/kernel/cached_file.h"

namespace diskbound {
namespace {

Task<> RunKernelCall(std::shared_ptr<CachedFile> file, KernelCallPointer call, Task<Status> task) {
  call->status = co_await std::move(task);
  call->has_ended = true;
  file->changed.NotifyAll();
}

}  // namespace

KernelCallPointer CachedFile::StartCall(absl::FunctionRef<Task<Status>(pid_t& thread_id)> start) {
  auto call = std::make_shared<KernelCall>();
  runtime.Spawn(RunKernelCall(shared_from_this(), call, start(call->thread_id)));
  return call;
}

KernelCallPointer CachedFile::StartPassInodeLock() {
  return StartCall([&](pid_t& thread_id) { return kernel.PassInodeLock(inode, thread_id); });
}

bool CachedFile::HasInodeLockWaitExpired(Instant start_time) const {
  // These requests do not show whether their thread holds the inode lock.
  const bool may_be_deadlocked = !size_reads.empty() || mount_page_read_count > 0;
  const std::chrono::milliseconds timeout(may_be_deadlocked ? 200 : 10'000);
  return runtime.Now() - start_time >= timeout && !kernel.HasQueuedRequest();
}

bool CachedFile::IsBlocked(const KernelCall& call) const {
  // A thread can also block after its call, and GetThreadState then resets `thread_id`.
  const pid_t thread_id = call.thread_id;
  return thread_id != 0 && kernel.GetThreadState(thread_id) == ThreadState::kBlocked &&
         call.thread_id == thread_id;
}

bool CachedFile::IsRequestOfCall(const KernelCall& call, pid_t thread_id) const {
  if (call.has_ended || thread_id == 0) {
    return false;
  }
  if (call.thread_id == 0) {
    // Updates `call.thread_id`: the request can overtake the message that its thread has started.
    kernel.GetThreadState(thread_id);
  }
  return call.thread_id == thread_id;
}

void CachedFile::RecordShrinkSize(uint64_t size) {
  append_offsets.IncludeSize(size);
  max_shrunk_size = std::max(max_shrunk_size, bounds->max_size);
}

ByteRange CachedFile::AlignToPages(ByteRange range) const {
  const uint64_t page_size = kernel.GetPageSize();
  return {range.begin / page_size * page_size, (range.end + page_size - 1) / page_size * page_size};
}

void CachedFile::OutdateReads(const RangeRequest* excluded_read) {
  ++outdate_count;
  for (internal::List<RangeRequest>* const reads : {&page_reads, &size_reads}) {
    for (RangeRequest& read : *reads) {
      if (&read != excluded_read) {
        read.MarkOutdated(runtime.Now());
      }
    }
  }
}

}  // namespace diskbound
