#include "frontend/kernel/pending_replies.h"

namespace diskbound {
namespace {

// A thread needs some microseconds from its wakeup to the change of the size.
constexpr Duration kMaxReplyCpuTime = std::chrono::milliseconds(50);

// Like IsReplyPending. A thread that has returned long ago can be runnable and get no CPU time, so
// this also tests the inode lock.
bool PollReply(CachedFile& file, PendingReply& reply) {
  // The kernel has the inode of a CREATE only once it has applied the reply.
  if (!reply.holds_inode_lock && reply.lock_call && HasErrorCode(reply.lock_call->status, ENOENT)) {
    reply.lock_call = nullptr;
  }
  if (!IsReplyPending(file, reply)) {
    return false;
  }
  if (!reply.lock_call && !reply.is_attribute_query) {
    reply.lock_call = file.StartPassInodeLock();
  }
  return true;
}

}  // namespace

void RecordForcedReply(CachedFile& file, PendingReply reply) {
  std::erase_if(file.forced_replies,
                [&](const PendingReply& other) { return other.thread_id == reply.thread_id; });
  file.forced_replies.push_back(std::move(reply));
}

void RecordWriteReply(CachedFile& file, pid_t thread_id, ByteRange range) {
  const uint64_t end_offset = range.end;
  file.has_unconfirmed_growth |= end_offset > file.bounds->min_size;
  for (uint64_t* const size :
       {&file.bounds->min_size, &file.bounds->max_size, &file.written_size}) {
    *size = std::max(*size, end_offset);
  }
  // An append can follow a shrink before the reply to an earlier asynchronous write.
  if (end_offset > file.max_shrunk_size) {
    file.append_offsets = {std::max(file.append_offsets.min_size, end_offset),
                           std::max(file.append_offsets.max_size, end_offset)};
  }
  RecordPossibleGrowth(file, thread_id, range);
}

void RecordPossibleGrowth(CachedFile& file, pid_t thread_id, ByteRange range) {
  file.max_replied_end = std::max(file.max_replied_end, range.end);
  file.write_reply = {thread_id};
  file.replied_write = {range};
}

bool MayWriterExceedSize(const CachedFile& file, uint64_t size) {
  const KernelCallPointer& lock_call = file.write_reply.lock_call;
  return file.replied_write.range.end > size && (!lock_call || !lock_call->has_ended);
}

bool IsReplyPending(Kernel& kernel, PendingReply& reply) {
  if (reply.thread_id == 0 || (reply.lock_call && reply.lock_call->has_ended) ||
      kernel.GetThreadState(reply.thread_id) != ThreadState::kRunnable) {
    return false;
  }
  const Duration cpu_time = kernel.GetThreadCpuTime(reply.thread_id);
  const Duration first_cpu_time = reply.first_cpu_time.value_or(cpu_time);
  reply.first_cpu_time = first_cpu_time;
  return cpu_time - first_cpu_time < kMaxReplyCpuTime;
}

bool IsWriteGrowthPending(CachedFile& file) {
  return file.has_unconfirmed_growth &&
         (file.partial_write_handle != 0 || file.write_reply.thread_id == 0 ||
          IsReplyPending(file, file.write_reply));
}

void DiscountRunningWrite(CachedFile& file) {
  if (file.partial_write_handle != 0 || IsReplyPending(file, file.write_reply)) {
    file.min_size_after_write = file.GetBoundsAfterWrite().min_size;
    file.bounds->min_size = 0;
  }
}

Task<> WaitForForcedReplies(CachedFile& file) {
  while (!file.forced_replies.empty()) {
    if (PollReply(file, file.forced_replies.back())) {
      co_await file.runtime.Sleep(kKernelPollInterval);
    } else {
      file.forced_replies.pop_back();
    }
  }
}

Task<> WaitForQueuedRequests(Runtime& runtime, Kernel& kernel) {
  // The queue of a busy mount is never empty, but each sleep lets a batch of requests arrive.
  constexpr int kMaxBatchCount = 128;
  const uint64_t empty_queue_count = kernel.GetEmptyQueueCount();
  for (int count = 0; count < kMaxBatchCount && kernel.GetEmptyQueueCount() == empty_queue_count &&
                      kernel.HasQueuedRequest();
       ++count) {
    co_await runtime.Sleep(std::chrono::microseconds(20));
  }
}

Task<> WaitForWriteReply(CachedFile& file) {
  while (PollReply(file, file.write_reply)) {
    co_await file.runtime.Sleep(kKernelPollInterval);
  }
}

}  // namespace diskbound
