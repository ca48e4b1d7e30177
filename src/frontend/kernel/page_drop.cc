#include "frontend/kernel/page_drop.h"

#include <absl/cleanup/cleanup.h>

#include "frontend/kernel/pending_replies.h"
#include "frontend/kernel/size_update.h"

namespace diskbound {
namespace {

struct Invalidation {
  ByteRange range;
  // Null until it has started.
  KernelCallPointer call;
};

// Replaces each invalidation that overlaps `range` with new ones for its other parts.
void SubtractRange(std::vector<Invalidation>& invalidations, ByteRange range) {
  for (Invalidation& invalidation : std::exchange(invalidations, {})) {
    const auto [begin, end] = invalidation.range;
    if (!invalidation.range.Overlaps(range)) {
      invalidations.push_back(std::move(invalidation));
      continue;
    }
    if (begin < range.begin) {
      invalidations.push_back({.range = {begin, range.begin}});
    }
    if (range.end < end) {
      invalidations.push_back({.range = {range.end, end}});
    }
  }
}

// Older kernels, such as Linux 6.12, write back a copy of a page. The page itself is then clean, so
// an invalidation does not wait for that request.
Task<> WaitForWriteback(CachedFile& file) {
  // The node receives at least one request per poll, and fewer than this can be queued ahead.
  constexpr int kMaxPollCount = 10000;
  for (int poll_count = 0;;) {
    if (file.running_writeback_count > 0) {
      co_await file.changed.Wait();
    } else if (++poll_count <= kMaxPollCount && file.kernel.HasQueuedRequest()) {
      co_await file.runtime.Sleep(kKernelPollInterval);
    } else {
      // Lets the handler of a request start that has just been received.
      co_await file.runtime.Sleep({});
      if (file.running_writeback_count == 0) {
        co_return;
      }
    }
  }
}

// While the holder of the inode lock has suspended writeback, as a truncation, fsync(2) or close(2)
// does, those kernels do not even queue the request.
Task<> WaitUntilWritebackResumes(CachedFile& file) {
  const KernelCallPointer call = file.StartPassInodeLock();
  // A WRITE or FSYNC shows that the holder has not suspended it.
  for (Instant active_time = file.runtime.Now(); !call->has_ended && file.has_writable_pages;) {
    if (file.running_truncation_count > 0 || file.running_writeback_count > 0 ||
        std::ranges::any_of(file.forced_replies,
                            [&](PendingReply& reply) { return IsReplyPending(file, reply); })) {
      active_time = file.runtime.Now();
    } else if (!file.admission_mutex.IsAvailable() || file.has_running_sync ||
               file.HasInodeLockWaitExpired(active_time)) {
      break;
    }
    co_await file.changed.WaitFor(kKernelPollInterval * 10);
  }
}

}  // namespace

// An invalidation blocks on the locked pages of a read, which may be waiting for this drop. But a
// read proves that the earlier copies of its pages are gone, so only the other pages remain.
Task<Status> InvalidateAroundReads(CachedFile& file, ByteRange range) {
  std::vector<ByteRange> read_ranges;
  for (RangeRequest& read : file.page_reads) {
    if (read.range.Overlaps(range)) {
      read.MarkOutdated(file.runtime.Now());
    }
    read_ranges.push_back(read.range);
  }
  for (RangeRequest& read : file.size_reads) {
    read.MarkOutdated(file.runtime.Now());
  }
  file.read_range_logs.push_back(&read_ranges);
  const absl::Cleanup remove_log = [&] { std::erase(file.read_range_logs, &read_ranges); };
  std::vector<Invalidation> invalidations = {{.range = range}};
  for (;;) {
    for (Invalidation& invalidation : std::exchange(invalidations, {})) {
      if (!invalidation.call || !invalidation.call->has_ended) {
        invalidations.push_back(std::move(invalidation));
      } else if (!HasErrorCode(invalidation.call->status, ENOENT)) {
        CO_RETURN_IF_ERROR(invalidation.call->status);
      }
    }
    for (const ByteRange read_range : std::exchange(read_ranges, {})) {
      SubtractRange(invalidations, read_range);
    }
    if (invalidations.empty()) {
      co_return Status();
    }
    for (Invalidation& invalidation : invalidations) {
      if (!invalidation.call) {
        // The kernel takes an empty range for the rest of the file, whose reads would block it.
        CHECK(invalidation.range.begin < invalidation.range.end);
        invalidation.call = file.StartCall([&](pid_t& thread_id) {
          return file.kernel.InvalidatePages(file.inode, invalidation.range, thread_id);
        });
      }
    }
    co_await file.changed.Wait();
  }
}

Task<Status> FlushDirtyPages(CachedFile& file, pid_t& thread_id) {
  CO_RETURN_IF_ERROR(co_await file.kernel.WriteDirtyPages(file.inode, thread_id));
  co_await WaitForWriteback(file);
  co_return Status();
}

Task<Result<uint64_t>> DropPageRange(CachedFile& file, ByteRange range, InodeLock inode_lock) {
  uint64_t read_count = file.writable_read_count;
  if (!file.has_pages && !file.has_pin_without_pages &&
      file.zero_shrink_state == CachedFile::ZeroShrinkState::kNone) {
    co_return read_count;
  }
  // The reply to a truncation can pin pages meanwhile, whose reads this drop does not restart.
  uint64_t shrink_count = 0;
  do {
    co_await WaitUntilPagesMayChange(file);
    read_count = file.writable_read_count;
    shrink_count = file.pinning_shrink_count;
    CO_RETURN_IF_ERROR(co_await InvalidateAroundReads(file, range));
    if (file.has_writable_pages) {
      if (inode_lock == InodeLock::kNotHeld) {
        co_await WaitUntilWritebackResumes(file);
      }
      co_await WaitForWriteback(file);
    }
    // Such a reply holds the mutex from its decision until it has pinned them.
    co_await file.size_mutex.Acquire();
  } while (file.pinning_shrink_count != shrink_count);
  co_return read_count;
}

}  // namespace diskbound
