// Finds the holders of a file's locks and their waiters, on all nodes.
#pragma once

#include "node/api/diagnostics.h"
#include "node/lock/lock_queues.h"

namespace diskbound {

// Changes nothing. If a peer seems to wait, it takes a claim's timeout to confirm that.
Task<Result<std::vector<LockDescription>>> DescribeLocks(Session& session,
                                                         const AdvisoryLocks& locks,
                                                         const LockQueues& queues, InodeId id);

}  // namespace diskbound
