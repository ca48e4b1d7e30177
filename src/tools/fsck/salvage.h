// Moves detached inodes into lost+found, and rebuilds their extent trees if they are damaged.
#pragma once

#include "tools/fsck/repair.h"
#include "tools/fsck/repair_writer.h"
#include "tools/fsck/version_writer.h"

namespace diskbound {

// The directories must be intact. Takes blocks from `analysis.free_runs`, and fails with ENOSPC if
// they run out. It leaves bitmaps, usage and link counts to the next pass. A project that has lost
// its root gets an empty one there.
Task<Status> SalvageLostInodes(Analysis& analysis, RepairWriter& writer, VersionWriter& versions,
                               RepairReport& report);

}  // namespace diskbound
