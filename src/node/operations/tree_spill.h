// Moves removed trees out of the orphan queue. docs/internals/tree-removal.md has the protocol.
#pragma once

#include "node/session/session.h"

namespace diskbound {

// Makes `trees`, which are in this node's queue, the subdirectories of fewer new removed trees.
// Returns how many have left the queue. Those that never can are recorded as stalled.
Task<Result<size_t>> SpillTrees(Session& session, const std::vector<RemovedTreePointer>& trees);

}  // namespace diskbound
