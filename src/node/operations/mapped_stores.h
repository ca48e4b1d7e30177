// Applies quotas and root's reserve to stores into the holes of mapped files.
#pragma once

#include "node/api/types.h"
#include "node/operations/node.h"

namespace diskbound {

// A store sends no request, and its writeback must not be refused. So the read that brings a hole
// into writable pages is admitted in its place. That read may be for a load, so it is checked only
// after a writeback has shown that programs on this node store into holes.

// Precedes a writeback of `size` bytes. Requires the write lock of `file`.
void RecordWriteback(Node& node, const std::shared_ptr<File>& file, size_t size);

// For a read of the offsets [begin, end) into writable pages. Fails with EDQUOT or ENOSPC if the
// range has a hole that `caller` may not fill. Must not hold the mutex of `file`.
Task<Status> AdmitWritablePages(Node& node, Session& session, const Credentials& caller,
                                std::shared_ptr<File> file, uint64_t begin, uint64_t end);

}  // namespace diskbound
