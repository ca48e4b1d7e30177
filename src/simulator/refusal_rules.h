// Which operations may fail because the LUN refused a command.
#pragma once

#include "simulator/commit_timeline.h"
#include "simulator/volume_view.h"

namespace diskbound {

// Returns what a read or a compare-and-write of `sector` is for.
SectorUse GetSectorUse(const VolumeView& view, uint64_t sector);

// Whether the LUN refused the process of `operation`, with `error`, a sector that the operation may
// need. `error` is EIO or ENOSPC.
bool MayNeedRefusedSector(const History& history, const CommitTimeline& timeline,
                          const Operation& operation, int error);

}  // namespace diskbound
