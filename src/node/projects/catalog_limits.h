// The limits of the catalog. Schedules, recounts and usage counters have shares that users'
// projects, snapshots and holds cannot take.
#pragma once

#include "node/catalog/catalog.h"

namespace diskbound {

// One more scheduled snapshot exists between a creation and the expiry that follows it.
inline size_t GetPeakSnapshotCount(size_t keep_count) {
  return keep_count > 0 ? keep_count + 1 : 0;
}

// Each checks a transaction that adds `entry` to `catalog`, or replaces the entry with its id or
// index. Fails with ENOSPC, or with EAGAIN if the snapshot of a recount must wait for the end of
// other recounts.
Status CheckCatalogLimits(const Superblock& superblock, const Catalog& catalog,
                          const ProjectEntry& entry);
Status CheckCatalogLimits(const Superblock& superblock, const Catalog& catalog,
                          const SnapshotEntry& entry);
// Likewise for several `entries` of one epoch, of which none or all are for recounts.
Status CheckCatalogLimits(const Superblock& superblock, const Catalog& catalog,
                          std::span<const SnapshotEntry> entries);

}  // namespace diskbound
