// The first phase of a removed tree: its subdirectories become removed trees.
#pragma once

#include "node/operations/entry_change.h"

namespace diskbound {

struct ExpandedTree {
  RemovedTreePointer tree;
  // The directory's Inode::parent. A spill changes it, and so voids a grace period.
  InodeId parent;
};

// Expands the new trees of Session::GetRemovedTrees depth-first, within their share of the orphan
// queue, and appends them to `expanded`. Runs until the channel is revoked.
Task<> RunTreeExpander(Node& node, Session& session, std::vector<ExpandedTree>& expanded);

}  // namespace diskbound
