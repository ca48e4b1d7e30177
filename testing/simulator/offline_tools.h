// mkfs and fsck on a SectorStore, outside a simulation's time and randomness.
#pragma once

#include "testing/simulator/sector_store.h"
#include "tools/admin/mkfs.h"
#include "tools/fsck/fsck.h"

namespace diskbound {

// Returns a store that is large enough for `options.group_count`, which must be set, and that holds
// garbage wherever mkfs has not written.
SectorStore CreateFormattedStore(uint64_t seed, FormatOptions options);

// Checks a copy of `store`, on which nodes may be mounted.
Result<CheckReport> CheckStore(SectorStore store, bool verify_data);

}  // namespace diskbound
