// Sets the size at which the kernel's page faults, splice, copy_file_range and asynchronous reads
// stop without a request. No function here waits for a page read, or for a peer.
#pragma once

#include "frontend/kernel/cached_file.h"

namespace diskbound {

struct SizeUpdateOptions {
  // The request that waits for the update, or null.
  const RangeRequest* own_read = nullptr;
  // See CachedFile::Shrink. No change may be running, and no drop may have followed their read.
  std::optional<PreparedPages> pinned_pages{};
  // Lowers the size even without `pinned_pages`, unless a page read overlaps.
  bool is_forced = false;
};

// Sets the kernel's size to that from `read_attributes`. Requires `file.size_mutex`. By default, it
// does not lower the size of a file with a readable handle, and sets `file.has_excess_size`.
Task<Status> UpdateKernelSize(CachedFile& file, const CacheHooks::AttributeReader& read_attributes,
                              SizeUpdateOptions options);

// Like UpdateKernelSize, but reads the attributes only if `size`, which is the result of `read`, is
// outdated or may be below the kernel's size.
Task<Status> ApplyKernelSize(CachedFile& file, uint64_t size, const RangeRequest& read);

// Raises the kernel's size to at least `size`. Requires `file.size_mutex`.
Task<Status> RaiseKernelSize(CachedFile& file, uint64_t size);

// Raises `file.bounds` if a writer has undone an unconfirmed shrink. Requires `file.size_mutex`.
Task<> DetectUndoneShrink(CachedFile& file);

// Runs UpdateKernelSize in the background.
void ScheduleSizeUpdate(CachedFile& file);

// Returns the reply if `thread_id` runs Kernel::LowerSize for `file`, and otherwise nothing.
std::optional<Result<Attributes>> GetShrinkReply(CachedFile& file, pid_t thread_id);

// Pins `pages` until `thread_id`, whose reply sets the size, has released the inode lock.
void PinUntilInodeUnlock(CachedFile& file, pid_t thread_id, PreparedPages pages);
// Ends those pins and the pending replies, because another request holds the inode lock.
void RecordInodeUnlock(CachedFile& file);

Task<> WaitUntilEndedOrBlocked(CachedFile& file, const KernelCall& call);
// Returns when each of `file.shrinks` has ended or is blocked.
Task<> WaitForRunnableShrinks(CachedFile& file);

// Returns the contents that a running shrink pins, or null. That shrink may be waiting for any page
// read, which therefore must use these contents instead of waiting for a peer or a change.
const PreparedPages* FindPinnedPages(const CachedFile& file);

// Returns when no size update is running, no shrink is runnable and FindPinnedPages finds nothing.
Task<> WaitUntilPagesMayChange(CachedFile& file);

// Likewise, but unpins a shrink that waits for writeback, which the truncation has suspended.
Task<> WaitUntilTruncationMayStart(CachedFile& file);
void UnpinPages(CachedFile& file);

bool HasRunningShrink(const CachedFile& file);

// Whether a running shrink without a pin could still zero data, or discard stores, in the pages of
// `range` after the file has grown to `size`.
bool MayShrinkDamagePages(const CachedFile& file, ByteRange range, uint64_t size, bool is_writable);

}  // namespace diskbound
