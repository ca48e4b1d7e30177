// The truncation that Open and SetAttributes share.
#pragma once

#include "node/operations/node.h"

namespace diskbound {

// Sets the size of a regular file under its write lock, and applies `edit` and `lock_action` in the
// same transaction.
Task<Status> TruncateFile(Node& node, Session& session, InodeId id, uint64_t size,
                          LockAction lock_action, InodeEdit edit);

}  // namespace diskbound
