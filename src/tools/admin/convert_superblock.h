// Finds room in a volume of an earlier format for the structures that the current one adds.
#pragma once

#include "format/superblock.h"

namespace diskbound {

// Returns `superblock` in the current format. The data area and the journals before
// `next_incarnation` keep their addresses.
Result<Superblock> ConvertSuperblock(Superblock superblock, Incarnation next_incarnation);

}  // namespace diskbound
