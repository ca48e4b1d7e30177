// Moves detached inodes into lost+found, and rebuilds their extent trees if they are damaged.
#pragma once

#include "tools/fsck/repair.h"
#include "tools/fsck/repair_writer.h"

namespace diskbound {

// The directories must be intact. Takes blocks from `analysis.free_runs`, and fails with ENOSPC if
// they run out. It leaves bitmaps, usage, link counts and parents to the next pass.
Task<Status> SalvageLostInodes(Analysis& analysis, RepairWriter& writer, RepairReport& report);

}  // namespace diskbound
