// Which orphans a peer may take from a live node's queue. See docs/internals/reclamation.md.
#pragma once

#include "node/reclamation/tombstone_rule.h"

namespace diskbound {

// Whether the release of `inode` needs no change of its record and no read of another block.
inline bool IsMergeable(const Inode& inode) {
  return MayLackTombstone(inode) && inode.reclaim_cursor.empty() &&
         std::ranges::all_of(inode.extents,
                             [](const Extent& extent) { return extent.height == 0; });
}

}  // namespace diskbound
