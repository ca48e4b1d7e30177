// Which operations may fail because the LUN refused a command.
#pragma once

#include "testing/simulator/commit_timeline.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {

// Returns what a read or a compare-and-write of `sector` is for.
SectorUse GetSectorUse(const VolumeView& view, SectorNumber sector);

// Returns nothing unless `sector` holds a key list, or a slot that has no backup.
std::optional<History::HolderRefusal> MakeHolderRefusal(const VolumeView& view, SectorNumber sector,
                                                        uint32_t process_id, Instant time);

// Whether the LUN refused its process a sector that `operation` may need, in a way that explains
// the error of `operation`, which is EIO, ENOSPC or ENOLCK.
bool MayNeedRefusedSector(const History& history, const CommitTimeline& timeline,
                          const Operation& operation);

// Whether `operation` is a write that may have committed because an unreadable key list made its
// process assume that a peer has the file open.
bool MayHaveAssumedSizeHolder(const History& history, const Operation& operation);

}  // namespace diskbound
