// Empties removed trees in the background. docs/internals/tree-removal.md has the protocol.
#pragma once

#include "node/operations/entry_change.h"

namespace diskbound {

// Handles Session::GetRemovedTrees until the channel is revoked.
Task<> RunTreeRemover(Node& node, Session& session);

}  // namespace diskbound
