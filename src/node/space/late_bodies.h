// Decides whether the body of an inode's deferred intent can still land in the inode's block.
#pragma once

#include "format/inode_records.h"
#include "node/membership/slot_table.h"

namespace diskbound {

// Returns the slot of `creator` if a write of that incarnation can still land, or null.
const Slot* FindUndrainedSlot(const SlotTable& table, Incarnation creator);

// Returns the slot of the incarnation that may still write into the block of `inode`, or null.
// `table` must be more recent than `inode`.
const Slot* FindLateBodyWriter(const SlotTable& table, const Inode& inode);

// Whether the orphan `inode` has no block that can be freed before the end of a quarantine.
bool AwaitsQuarantineEnd(const SlotTable& table, const Inode& inode);

}  // namespace diskbound
