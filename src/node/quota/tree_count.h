// Counts the usage below a directory.
#pragma once

#include "format/usage_records.h"
#include "node/session/session.h"

namespace diskbound {

// A live tree, or that of a snapshot. Both take and return live ids.
struct TreeSource {
  std::function<Task<Result<std::vector<DirectoryEntry>>>(InodeId)> read_entries;
  std::function<Task<Result<Inode>>(InodeId)> read_inode;
};

struct TreeCount {
  // Without the files that satisfy HasStoredProject.
  Usage usage;
  // Whether the walk has stopped at its limit.
  bool is_partial = false;
};

// Gets each file that satisfies HasStoredProject once.
using StoredProjectVisitor = absl::FunctionRef<Task<Status>(InodeId, const Inode&)>;

// Fills `count`, whose `usage` shows the progress. Stops at the roots of projects, and after about
// `max_inode_count` inodes. Skips what is damaged or has been removed.
Task<Status> CountTree(const TreeSource& source, InodeId root, uint64_t max_inode_count,
                       StoredProjectVisitor visit, TreeCount& count);

// Charges the live file `id` to `project`, if it satisfies HasStoredProject.
Task<Status> StoreFileProject(Session& session, InodeId id, ProjectId project);

}  // namespace diskbound
