// The check of the slot table and the slots' areas.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

// Also collects the usage, the orphans and the pools that they list.
Task<Status> CheckSlots(Analysis& analysis);

// Marks the blocks of the pools. Call it after the inodes have marked theirs, because a block
// that is in both has been committed.
void MarkPools(Analysis& analysis);

}  // namespace diskbound
