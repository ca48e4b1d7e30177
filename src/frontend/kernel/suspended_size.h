// The kernel's size of a growing file while the node lacks the size key. That size exceeds every
// file's, so the kernel reports no end of file without a request, and the writer pushes nothing.
#pragma once

#include "frontend/kernel/cached_file.h"

namespace diskbound {

// Whether the handles and running requests of `file` allow a suspended size.
bool MaySuspendSize(const CachedFile& file);

// Requires the size mutex. Counts a push that has read `size`, and returns whether so many have
// grown the file that the size should be suspended.
bool RecordPush(CachedFile& file, uint64_t size);

// Requires the size mutex. Gives the kernel a suspended size for the file's `size`. It may fail to
// do so without an error, so the caller tests CachedFile::HasSuspendedSize.
Task<Status> RaiseToSuspendedSize(CachedFile& file, uint64_t size);

// Whether the kernel should get the exact size, because few suspended ones are left.
bool AreSuspendedSizesScarce(const CachedFile& file);

// Returns the distance of `offset` from the suspended size that the kernel has derived it from, or
// nothing if no such size is near it.
std::optional<int64_t> FindDistanceFromSuspendedSize(const CachedFile& file, int64_t offset);

}  // namespace diskbound
