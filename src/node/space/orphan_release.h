// The transaction that returns the blocks of orphans to the bitmap.
#pragma once

#include "node/space/orphan_queue.h"

namespace diskbound {

// Runs one transaction of bounded size on `orphans`, which are in one queue record. Returns how
// many at the front are now gone from the queue; if none, the first has been freed in part. It
// allocates nothing, and is safe when other nodes work on the same orphans. If the slot is not
// this node's, `last_owner` is its incarnation when `orphans` were read. After a change of owner
// the call frees nothing and counts the orphans as gone.
Task<Result<size_t>> ReleaseOrphans(TransactionRunner& runner,
                                    std::span<const QueuedOrphan> orphans,
                                    std::optional<Incarnation> last_owner);

}  // namespace diskbound
