// Finds the differences between two snapshots of a project.
#pragma once

#include "tools/backup/change_set.h"

namespace diskbound {

// The callbacks are required, and run on the caller's thread.
struct BackupCallbacks {
  // Receives a line of text about once a second.
  std::function<void(const std::string& text)> report_progress;
  // For what a user must know although it is no failure.
  std::function<void(const std::string& text)> report_notice;
};

// Without `old_snapshot`, everything is added. Reads only the names that the node has listed as
// possibly changed, unless that list is incomplete or omits a hard link of a changed file.
Result<std::unique_ptr<ChangeSet>> CompareSnapshots(const SnapshotSource* old_snapshot,
                                                    const SnapshotSource& new_snapshot,
                                                    const BackupCallbacks& callbacks);

}  // namespace diskbound
