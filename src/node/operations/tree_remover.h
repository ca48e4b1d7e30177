// Empties removed trees in the background. docs/internals/tree-removal.md has the protocol.
#pragma once

#include "node/operations/entry_change.h"

namespace diskbound {

// Like DropLink, for a directory that keeps its entries. `transaction` must recall its key.
Task<Status> DetachTree(Session& session, Transaction& transaction, const EntryName& entry,
                        InodeId id, Inode inode, TreeRemoval removal);

// Handles Session::GetRemovedTrees until the channel is revoked.
Task<> RunTreeRemover(Node& node, Session& session);

}  // namespace diskbound
