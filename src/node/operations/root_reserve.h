// The part of a volume that only root may use.
#pragma once

#include "node/api/types.h"
#include "node/operations/node.h"
#include "node/space/root_reserve_size.h"

namespace diskbound {

// Precedes a creation or write of `block_count` blocks, outside a transaction. Fails as
// Allocator::Reserve does if `caller` would use the reserve.
Task<Status> CheckRootReserve(Node& node, Session& session, const Credentials& caller,
                              uint64_t block_count);
// Likewise, but also counts this node's buffered writes. Must not hold a file's mutex.
Task<Status> CheckRootReserveForWrite(Node& node, Session& session, const Credentials& caller,
                                      uint64_t block_count);

// A commit hook that follows PreserveVersions. Applies CheckRootReserve to a call's blocks for
// attributes and for the copies of snapshots, unless the call is a removal.
Task<Status> CheckRootReserveForCommit(Node& node, Session& session, Transaction& transaction);

}  // namespace diskbound
