// Undoes the interrupted rebuilds of an online repair (node/operations/directory_repair.cc).
#pragma once

#include "tools/fsck/version_writer.h"

namespace diskbound {

// Adds the leaf at `address` to `analysis.successor_leaves` if `directory` has a successor's path.
void CollectSuccessorLeaf(Analysis& analysis, const PathNode& directory, RecordAddress address);

// Moves the entries of `analysis.successor_leaves` back to the seals that they came from. Call it
// before any fix of a directory, which would turn the seals into empty leaves.
Task<Status> RollBackRebuilds(Analysis& analysis, VersionWriter& writer);

}  // namespace diskbound
