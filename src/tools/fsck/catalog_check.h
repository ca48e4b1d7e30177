// The catalog of projects and snapshots.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

// Checks and marks the pages, and sets Analysis::projects and Analysis::snapshots. A repair drops a
// damaged copy of a page, and with both copies the page's projects and snapshots.
Task<Status> CheckCatalog(Analysis& analysis);

// Checks that the directory `file` is the root of a project if and only if the catalog says so.
void CheckProjectRoot(Analysis& analysis, const PathNode& file, const Inode& inode);

// Must follow the last CheckProjectRoot.
void CheckProjectsHaveRoots(Analysis& analysis);

}  // namespace diskbound
