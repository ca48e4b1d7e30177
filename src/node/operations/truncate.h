// The truncation that Open and SetAttributes share.
#pragma once

#include "node/operations/node.h"

namespace diskbound {

// Sets the size of a regular file under its write lock, and applies `edit` in the same transaction.
// With `releases`, that transaction also releases the lock.
Task<Status> TruncateFile(Node& node, Session& session, InodeId id, uint64_t size, bool releases,
                          InodeEdit edit);

}  // namespace diskbound
