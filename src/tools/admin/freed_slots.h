// Finds the nodes that may still write although their slots are free.
#pragma once

#include "tools/admin/volume.h"

namespace diskbound {

// Whether the last owner of the free `slot` is known to have been fenced or drained. Releases up to
// 0.2.0 also free the slot of a paused node if its pool is empty.
Task<Result<bool>> IsLastOwnerQuiescent(const AdminVolume& volume, SlotIndex index,
                                        const Slot& slot);

}  // namespace diskbound
