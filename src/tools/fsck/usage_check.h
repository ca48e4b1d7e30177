// The usage blocks, and the comparison of each project's counters with its files.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

// Returns the project that the linked `inode`, whose entry is in `directory`, is charged to.
ProjectId GetChargedProject(const PathNode* directory, const Inode& inode);

// Checks and marks the usage blocks. Follows the tree check. A repair resets a damaged record.
Task<Status> CheckProjectUsage(Analysis& analysis);

}  // namespace diskbound
