// Checks the epoch record, and what snapshots own besides the catalog.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

// Sets Analysis::epoch. Must follow CheckSlots and CheckCatalog.
Task<Status> CheckEpochRecords(Analysis& analysis);

// Marks the retention block of each snapshot, and adds its lists to Analysis::orphans.
Task<Status> CheckRetentionLists(Analysis& analysis);

// Whether a snapshot of any project has an epoch from `birth_epoch` until before `death_epoch`.
bool IsCoveredInterval(const Analysis& analysis, uint32_t birth_epoch, uint32_t death_epoch);

// Returns the newest snapshot that may need `orphan`, or null.
const SnapshotEntry* FindRetainingSnapshot(const Analysis& analysis, const Inode& orphan);

// Plans to add the orphan `id`, which nothing lists, to the list of a snapshot that may need it.
// Does so at most once per repair, and then leaves it to VersionWriter::RetainLeakedVersions.
void RetainLeakedOrphan(Analysis& analysis, InodeId id, const Inode& orphan);

}  // namespace diskbound
