// Finds the files that a node may have opened since its last report.
#pragma once

#include "format/inode_records.h"
#include "node/membership/grace_period.h"

namespace diskbound {

// Whether one of `nodes` has a key for the file `id`, or may have created it since its report. A
// damaged key list counts as a key.
//
// An open stores its key before it reads the inode, and rewrites the inode if that has no link. So
// a transaction that read `inode` before this call either gets true or conflicts with that open.
Task<Result<bool>> MayBeOpenUnreported(Volume& volume, std::span<const SkippedNode> nodes,
                                       InodeId id, const Inode& inode);

}  // namespace diskbound
