// Keeps the release of a write lock from coming between the requests of one write(2).
#pragma once

#include "frontend/kernel/request_deadline.h"

namespace diskbound {

// A request ends after 256 page segments, so a shorter one is the last of its system call.
inline constexpr uint64_t kMinPartialWriteSize = 256;

// Returns when no write(2) has only some of its parts written, and sets `file.is_releasing`.
// The writer may be faulting on its buffer, and that page read waiting for the peer that waits for
// this release. In that case, it sets `file.expired_barrier` and returns after a second.
Task<Status> PassWriteBarrier(CachedFile& file);

// Returns when a request of write(2) may use or acquire the write lock.
Task<Status> AdmitWrite(CachedFile& file, const RequestDeadline& deadline);

}  // namespace diskbound
