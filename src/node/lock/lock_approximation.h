// Lists a node's locks in fewer entries than they need. A release cannot fail, but it can separate
// a joined range into more ranges than the lock list has room for.
#pragma once

#include <span>
#include <vector>

#include "format/attachments.h"

namespace diskbound {

// Joins the last of `ranges`, a result of LockTable::Summarize, across the gaps in which none of
// `peer_locks` conflicts. It tries to leave half of the free entries to peers. If there is room,
// it appends a mark that covers the joined ranges.
std::vector<LockRange> ApproximateRanges(std::vector<LockRange> ranges,
                                         const std::vector<NodeLock>& peer_locks);

// Whether `requested` may lie in a gap of `conflict`, which is one of `locks`.
bool MayLieInGap(LockRange requested, const NodeLock& conflict, std::span<const NodeLock> locks);

}  // namespace diskbound
