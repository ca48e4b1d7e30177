// The check of the inodes that orphan queues and allocation logs list.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

// Marks their blocks. Call it after the reachable inodes have been visited.
Task<Status> CheckOrphans(Analysis& analysis);

}  // namespace diskbound
