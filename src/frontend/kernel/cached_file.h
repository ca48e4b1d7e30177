// What a node knows about a kernel inode that is open or has a running request.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <vector>

#include "base/synchronization.h"
#include "frontend/kernel/kernel.h"
#include "node/api/cache_hooks.h"

namespace diskbound {

// How often a state is read that the kernel changes without notice.
inline constexpr Duration kKernelPollInterval = std::chrono::microseconds(100);

// Bounds of the kernel's size. It discards some replies without notice, so those only widen them.
struct SizeBounds {
  [[nodiscard]] bool Contains(uint64_t size) const { return min_size <= size && size <= max_size; }
  void IncludeSize(uint64_t size) {
    min_size = std::min(min_size, size);
    max_size = std::max(max_size, size);
  }

  uint64_t min_size = UINT64_MAX;
  uint64_t max_size = 0;
};

// A call of Kernel, which continues if its caller stops waiting.
struct KernelCall {
  pid_t thread_id = 0;
  bool has_ended = false;
  Status status;
};
using KernelCallPointer = std::shared_ptr<KernelCall>;

// Whether the request that an operation serves holds the kernel's inode lock.
enum class InodeLock : uint8_t { kNotHeld, kHeld };

// A reply that its thread may not have applied.
struct PendingReply {
  pid_t thread_id = 0;
  bool holds_inode_lock = true;
  // For a LOOKUP or GETATTR, of which the inode lock shows nothing.
  bool is_attribute_query = false;
  // The thread's CPU time when it was first found runnable.
  std::optional<Duration> first_cpu_time{};
  // A Kernel::PassInodeLock call that has started after the reply, or null.
  KernelCallPointer lock_call{};
};

// A write whose thread may still hold the inode lock. After the reply, that thread locks each page
// of `range`, and only then raises the kernel's size to `range.end`.
struct RepliedWrite {
  ByteRange range = {0, 0};
  // Until when page reads wait for the thread. The first that finds it blocked sets this.
  std::optional<Instant> deadline{};
  // The page reads that have failed in order to unlock their pages for the thread.
  std::vector<ByteRange> cancelled_reads{};
  // The request after `range` has failed, so no later one continues the same call.
  bool has_failed_part = false;
};

// A running request. It lives in the request's coroutine, and unlinks itself when destroyed.
struct RangeRequest : internal::ListHook {
  void MarkOutdated(Instant now) {
    is_outdated = true;
    outdated_time = now;
  }

  ByteRange range;
  // What the request has read may be older than what the kernel has been given since.
  bool is_outdated = false;
  Instant outdated_time{};
};

struct CachedFile : std::enable_shared_from_this<CachedFile> {
  // A thread that adopts a size, and at an unknown later time truncates the pages beyond it.
  struct Shrink {
    // Ends after that truncation.
    KernelCallPointer call;
    // The reply to the thread's request.
    Attributes attributes;
    // If set, the shrink pins these contents: drops, and so all changes, wait for its end.
    std::optional<PreparedPages> pinned_pages{};
    bool is_answered = false;
    // Set if the thread is a program's, which holds the inode lock.
    std::optional<PendingReply> caller{};
    // When that thread last waited for CPU time, or a request held a page for which it may wait.
    Instant active_time{};
  };
  // A shrink to size 0 before the first page read needs no pin. While it holds the size mutex,
  // every page is beyond the size, so reads return no data and wait for no peer.
  enum class ZeroShrinkState : uint8_t { kNone, kStarting, kSizeIsZero };

  CachedFile(Runtime& node_runtime, Kernel& node_kernel, KernelInode kernel_inode,
             SizeBounds& size_bounds, CacheHooks::AttributeReader attribute_reader,
             const size_t& page_read_count)
      : runtime(node_runtime),
        kernel(node_kernel),
        inode(kernel_inode),
        peek_attributes(std::move(attribute_reader)),
        mount_page_read_count(page_read_count),
        bounds(&size_bounds) {}

  // Runs the Task that `start` returns in the background. Its end notifies `changed`.
  KernelCallPointer StartCall(absl::FunctionRef<Task<Status>(pid_t& thread_id)> start);
  KernelCallPointer StartPassInodeLock();
  // Whether a wait for that call must end, because the lock's holder may be waiting for the waiter.
  [[nodiscard]] bool HasInodeLockWaitExpired(Instant start_time) const;
  // Whether `call` is waiting for a lock in the kernel.
  [[nodiscard]] bool IsBlocked(const KernelCall& call) const;
  // Whether the request of `thread_id` belongs to `call`.
  [[nodiscard]] bool IsRequestOfCall(const KernelCall& call, pid_t thread_id) const;
  // Whether a page read can arrive at any time, so that each shrink needs a pin.
  [[nodiscard]] bool MayReadPages() const { return !readable_handles.empty(); }
  // Whether a writer may be waiting for a page between its reply and its raise of the kernel's
  // size.
  [[nodiscard]] bool MayGrowthBeBlocked() const {
    return has_unconfirmed_growth && (has_pages || !page_reads.empty());
  }
  [[nodiscard]] bool HasWritableHandle() const {
    return !read_write_handles.empty() || handle_count > readable_handles.size();
  }
  // Returns the newest one, or 0 if there is none.
  [[nodiscard]] FileHandle FindReadableHandle() const {
    return readable_handles.empty() ? 0 : std::ranges::max(readable_handles);
  }
  // Whether the node may lack the size key, so that only a pinning shrink may lower the size.
  [[nodiscard]] bool MayHaveSuspendedSize() const { return bounds->max_size >= kMinSuspendedSize; }
  [[nodiscard]] bool HasSuspendedSize() const {
    return MayHaveSuspendedSize() && bounds->min_size >= kMinSuspendedSize;
  }
  // Whether appends must wait for a deferred shrink. RWF_APPEND and fcntl(2) let any writable
  // handle append.
  [[nodiscard]] bool NeedsAppendBarrier() const {
    return has_appender || (has_pages && HasWritableHandle());
  }
  // Ends the pin of `shrink`, whose caller has returned.
  void EndShrink(const Shrink& shrink) {
    if (!std::exchange(shrink.call->has_ended, true)) {
      changed.NotifyAll();
    }
  }
  // Records a size from or to which the kernel's size may be lowered.
  void RecordShrinkSize(uint64_t size);
  // Records that the kernel may have adopted `size`.
  void LowerMinSize(uint64_t size) {
    bounds->min_size = std::min(bounds->min_size, size);
    min_size_after_write = std::min(min_size_after_write, size);
  }
  // Returns the bounds of the kernel's size for the next holder of the inode lock.
  [[nodiscard]] SizeBounds GetBoundsAfterWrite() const {
    return {std::max(bounds->min_size, min_size_after_write), bounds->max_size};
  }
  // For a request that was sent under the inode lock. Later appends take their offsets after it.
  void ResetAppendOffsets() {
    if (!is_lowering_size) {
      append_offsets = GetBoundsAfterWrite();
    }
  }
  [[nodiscard]] ByteRange AlignToPages(ByteRange range) const;
  // Marks all `page_reads` and `size_reads` as outdated, except `excluded_read`.
  void OutdateReads(const RangeRequest* excluded_read = nullptr);

  Runtime& runtime;
  Kernel& kernel;
  const KernelInode inode;
  const CacheHooks::AttributeReader peek_attributes;
  // The number of running page reads of all files.
  const size_t& mount_page_read_count;
  // Notified after each event that a coroutine may be waiting for.
  WaitQueue changed{runtime};
  uint32_t handle_count = 0;
  absl::InlinedVector<FileHandle, 1> readable_handles;
  // Only a handle with O_RDWR allows a mapping that makes pages dirty. The newest is last.
  absl::InlinedVector<FileHandle, 1> read_write_handles;
  // Since the file was opened, a handle has had O_APPEND or appended. Its position follows the
  // kernel's size.
  bool has_appender = false;
  bool is_retired = false;

  // The kernel has requested pages since the file was opened, which drops the earlier ones.
  bool has_pages = false;
  // Some of them were read under the write lock, and no drop of all pages has followed.
  bool has_writable_pages = false;
  uint64_t writable_read_count = 0;
  internal::List<RangeRequest> page_reads;
  // One for each running drop. A page read appends its range to all of them when it arrives.
  std::vector<std::vector<ByteRange>*> read_range_logs;
  // This node's writes, truncations and hole punches, other than writeback.
  internal::List<RangeRequest> changes;
  uint64_t ended_change_count = 0;
  bool has_running_sync = false;
  uint32_t running_writeback_count = 0;
  uint32_t failed_writeback_count = 0;

  // Points to `forgotten_bounds` once the node id belongs to another file.
  SizeBounds* bounds;
  SizeBounds forgotten_bounds;
  // The lower bound that DiscountRunningWrite has removed from `bounds`. It still applies to
  // appends, because a writer raises the kernel's size before it releases the inode lock.
  uint64_t min_size_after_write = 0;
  // Held during an update of the kernel's size.
  Semaphore size_mutex{runtime, 1};
  internal::List<RangeRequest> size_reads;
  // The number of calls of OutdateReads.
  uint64_t outdate_count = 0;
  // The highest end offset of the writes that have ended since an update last read the size.
  uint64_t written_size = 0;
  // The sizes of the replies since an update last started a call.
  SizeBounds replied_bounds;
  // Together with `bounds`, covers the offset of each append whose first request has not arrived.
  SizeBounds append_offsets;
  // For each raise, the kernel's size before it. An entry lasts until every write that had locked
  // the inode by the end of the raise has arrived. The first `ended_raise_count` raises have ended.
  std::vector<SizeBounds> sizes_before_raises;
  size_t ended_raise_count = 0;
  // The last Kernel::HoldInodeLock call for a raise. Its request waits while `is_raising_size`.
  KernelCallPointer raise_barrier;
  bool is_raising_size = false;
  bool is_raise_barrier_held = false;
  // The running writes that ended beyond the kernel's size at their arrival. Even an asynchronous
  // one holds the inode lock until its reply.
  uint32_t extending_write_count = 0;
  // The highest end offset of the write replies since the last write request.
  uint64_t max_replied_end = 0;
  // A writer can block between its reply and its raise of the kernel's size, which then follows a
  // shrink. This is the highest such size that `bounds` has excluded, and that the kernel may still
  // have.
  uint64_t max_late_size = 0;
  // The highest size that the kernel may have lost while an asynchronous write was in flight.
  uint64_t max_shrunk_size = 0;
  uint32_t running_truncation_count = 0;
  // Truncations that have failed but may have taken effect, and whose old pages are still cached.
  uint32_t failed_truncation_count = 0;
  // Includes every one that has not ended.
  std::vector<Shrink> shrinks;
  uint64_t pinning_shrink_count = 0;
  // The shrinks that a blocked writer may undo. See KernelCache::RepeatShrinkAfterWrite.
  uint32_t unconfirmed_shrink_count = 0;
  bool has_scheduled_update = false;
  ZeroShrinkState zero_shrink_state = ZeroShrinkState::kNone;
  // A read has been answered in state kSizeIsZero since the last invalidation began.
  bool has_empty_pages = false;
  // The kernel may have a size below `bounds`, which UpdateKernelSize is about to record.
  bool is_lowering_size = false;
  // The last UpdateKernelSize may have left the kernel's size above the file's.
  bool has_excess_size = false;
  // KernelCache::RestoreExpiredSize is waiting to start.
  bool has_expired_size = false;
  // See KernelCache::GetExpiredSize.
  uint64_t expired_size = kExpiredSize;
  // A pin may have called Filesystem::PreparePageRead although the file has no pages.
  bool has_pin_without_pages = false;
  // Whether the end of that pin releases the write lock.
  bool releases_lock_after_pin = false;
  // The coroutines that may still prepare or start a pin.
  uint32_t pin_preparation_count = 0;
  // See KernelCache::DeferShrink.
  bool has_deferred_shrink = false;
  bool is_deferred_shrink_requested = false;
  // Until when pushes wait for the deferred shrink. The first of them sets it.
  std::optional<Instant> push_deadline;
  // The Kernel::HoldInodeLock call whose request has not been answered, or null.
  KernelCallPointer append_barrier;
  bool are_appends_blocked = false;
  // Recent replies whose size the kernel can adopt at any time, once their thread runs.
  std::vector<PendingReply> forced_replies;
  // Likewise for the last write, which only raises the size.
  PendingReply write_reply;
  RepliedWrite replied_write;
  // A write has raised `bounds`, and no size query or other holder of the inode lock has shown that
  // the kernel has followed.
  bool has_unconfirmed_growth = false;
  // How often this node has gained an advisory lock, and the count that the size reflects.
  uint64_t lock_count = 0;
  uint64_t refreshed_lock_count = 0;

  // See suspended_size.h.
  // At least the file's size at the last push or page read. A larger size implies that a peer has
  // acquired the write lock since the last page read, and thus has recalled all pages.
  uint64_t observed_size = 0;
  // The number of pushes that have exceeded `observed_size`. A shrink limits it to 1, so that 0
  // means that no suspension has started.
  uint64_t growth_push_count = 0;
  // The file's size that the kernel's suspended size stands for.
  uint64_t followed_size = 0;
  // The low 32 bits of each generation's size.
  std::vector<uint32_t> suspended_size_remainders;
  // The running opens, attribute changes and calls of KernelCache::PrepareExactLookupSize.
  uint32_t exact_size_request_count = 0;
  // See KernelCache::RequireExactSize.
  bool needs_exact_size = false;
  // The caller of lseek(2) may still read the kernel's size under the inode lock.
  bool has_seek_reply = false;
  bool has_follower_poll = false;

  // The handle and thread of a write(2) that may send more requests. The handle is 0 if none may.
  FileHandle partial_write_handle = 0;
  pid_t partial_write_thread_id = 0;
  uint32_t running_write_count = 0;
  // Keeps the parts of an asynchronous append in order while they wait to start.
  Semaphore admission_mutex{runtime, 1};
  // The PassInodeLock call for which a release is waiting, or null.
  KernelCallPointer barrier;
  // A PassInodeLock call for which a release has stopped waiting, or null.
  KernelCallPointer expired_barrier;
  bool is_releasing = false;
};

}  // namespace diskbound
