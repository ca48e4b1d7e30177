// Counts the usage below a directory.
#pragma once

#include "format/usage_records.h"
#include "node/quota/recount_requests.h"

namespace diskbound {

// A live tree, or that of a snapshot. Both take and return live ids.
struct TreeSource {
  std::function<Task<Result<std::vector<DirectoryEntry>>>(InodeId)> read_entries;
  std::function<Task<Result<Inode>>(InodeId)> read_inode;
  // The walk stops early once this returns true.
  std::function<bool()> should_stop = [] { return false; };
};

struct TreeCount {
  // Without the files that satisfy HasStoredProject.
  Usage usage;
  // Whether TreeSource::should_stop has ended the walk.
  bool is_partial = false;
};

// A file that satisfies HasStoredProject, as a walk has found it.
struct StoredProjectFile {
  InodeId id;
  int64_t change_time = 0;
  Usage usage;
  ProjectId project = kVolumeProject;
  // How many of its links the walk has not found.
  uint32_t outside_link_count = 0;
};

// Gets each such file once.
using StoredProjectVisitor = absl::FunctionRef<Task<Status>(const StoredProjectFile&)>;

// Fills `count`, whose `usage` shows the progress. Stops at the roots of projects. Skips what is
// damaged or has been removed.
Task<Status> CountTree(const TreeSource& source, InodeId root, StoredProjectVisitor visit,
                       TreeCount& count);

// Charges `file` to `project`, unless it may have left that since the walk. Requests a recount of
// its previous project, whose last count has omitted the file if it had no link there.
Task<Status> StoreFileProject(Session& session, RecountRequests& requests,
                              const StoredProjectFile& file, ProjectId project);

}  // namespace diskbound
