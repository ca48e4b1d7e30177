// Keeps the snapshots of recounts from filling the volume.
#pragma once

#include "node/session/session.h"

namespace diskbound {

// The largest write, which fails if it does not fit above root's reserve. A count that retains
// fewer blocks keeps its snapshot, so that it can end on a volume that users have filled.
inline constexpr uint64_t kMinReleasedBlockCount = (1 << 20) / kBlockSize;

// Whether the volume has a reserve for root, and at most kMinReleasedBlockCount blocks above it.
bool IsOnlyRootReserveLeft(Session& session);

// Deletes the snapshots of recounts if together they retain `missing_block_count` blocks, and at
// least kMinReleasedBlockCount. Returns whether such a snapshot is being deleted.
Task<bool> ReleaseCountSnapshots(Session& session, uint64_t missing_block_count);

}  // namespace diskbound
