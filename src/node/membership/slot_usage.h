// Tells a damaged slot that no node has used from one whose owner has no backup.
#pragma once

#include "node/volume/volume.h"

namespace diskbound {

// Whether the backup, the request list and the first pool record of the slot `index` are all as
// mkfs wrote them. An owner changes the first before it holds a key, and the third when it gets its
// first block. A node of release 0.4.0 whose backup is refused changes the second instead.
Task<Result<bool>> IsSlotUnused(Volume& volume, SlotIndex index);

}  // namespace diskbound
