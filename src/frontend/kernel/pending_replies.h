// Tracks the replies whose size the kernel adopts only when the caller's thread runs again.
#pragma once

#include "frontend/kernel/cached_file.h"

namespace diskbound {

// Records that the kernel will adopt the size of `reply` unconditionally.
void RecordForcedReply(CachedFile& file, PendingReply reply);

// Likewise for a write, after which the kernel raises its size to `range.end`.
void RecordWriteReply(CachedFile& file, pid_t thread_id, ByteRange range);
// Likewise if that raise is uncertain. Leaves `file.bounds` unchanged.
void RecordPossibleGrowth(CachedFile& file, pid_t thread_id, ByteRange range);

// Whether the thread of the last write may have yet to raise the kernel's size above `size`.
bool MayWriterExceedSize(const CachedFile& file, uint64_t size);

// Whether the thread of `reply` is runnable, and may not have had enough CPU time to apply it.
bool IsReplyPending(Kernel& kernel, PendingReply& reply);
inline bool IsReplyPending(const CachedFile& file, PendingReply& reply) {
  return IsReplyPending(file.kernel, reply);
}

// Whether `file.bounds` may include a write(2) whose thread has yet to raise the kernel's size.
bool IsWriteGrowthPending(CachedFile& file);

// Resets the lower bound of the kernel's size if a write(2) may be running, because the kernel
// raises its size only after the last request.
void DiscountRunningWrite(CachedFile& file);

// These return when the kernel has adopted the sizes of RecordForcedReply or RecordWriteReply.
Task<> WaitForForcedReplies(CachedFile& file);
Task<> WaitForWriteReply(CachedFile& file);

// Returns when the requests that the kernel had queued before this call have arrived.
Task<> WaitForQueuedRequests(Runtime& runtime, Kernel& kernel);

}  // namespace diskbound
