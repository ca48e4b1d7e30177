// The check of the key table and of the request lists.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

// Reports damaged sectors. A repair empties them, because keys end with their nodes.
Task<Status> CheckKeyRecords(Analysis& analysis);

}  // namespace diskbound
