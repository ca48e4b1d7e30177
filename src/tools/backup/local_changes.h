// Compares the current files of a project with one of its snapshots.
#pragma once

#include "tools/backup/comparison.h"

namespace diskbound {

// Returns the path of an entry that differs from `base` and does not satisfy `is_ignored`, or
// nothing. Nested projects do not count. Needs a temporary snapshot.
Result<std::optional<std::string>> FindLocalChange(
    const SnapshotSource& base, const std::function<bool(const std::string& path)>& is_ignored,
    const BackupCallbacks& callbacks);

}  // namespace diskbound
