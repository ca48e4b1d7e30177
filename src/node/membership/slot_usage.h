// Tells a damaged slot that no node has used from one whose owner has no backup.
#pragma once

#include "node/volume/write_channel.h"

namespace diskbound {

// For an `owner` whose backup the device has refused: names it in the request list of its slot.
Task<Status> RecordSlotUsage(WriteChannel& channel, SlotIndex index, Incarnation owner);

// Whether the backup, the request list and the first pool record of the slot `index` are all as
// mkfs wrote them. An owner changes one of the first two before it holds a key, and the third when
// it gets its first block.
Task<Result<bool>> IsSlotUnused(Volume& volume, SlotIndex index);

}  // namespace diskbound
