// Changes the entries of projects during a repair.
#pragma once

#include "tools/fsck/repair_space.h"

namespace diskbound {

// Applies `edit` to each project in Analysis::catalog_pages, and replaces the pages that change.
// The next pass frees the previous ones.
Task<Status> EditProjects(Analysis& analysis, RepairWriter& writer,
                          std::function<void(ProjectEntry&)> edit);

// Makes the first node that mounts count each project whose usage is kept.
Task<Status> RequestRecounts(Analysis& analysis, RepairWriter& writer);

}  // namespace diskbound
