// Walks a tree of a Diskbound mount in parallel, with the caller's permissions.
#pragma once

#include "tools/tree/bulk_listing.h"

namespace diskbound {

// The callbacks run one at a time on any thread. Each `path` is empty for the tree's root, and
// otherwise has each name below it after a slash.
struct ScanCallbacks {
  // Receives each entry of the directory `path` once, in any order. An error ends the scan.
  std::function<Status(const std::string& path, const ListedEntries& entries)> visit;
  // The scan continues without that entry or directory.
  std::function<void(const std::string& path, const Error& error)> report_failure;
  // Called about once a second.
  std::function<void()> report_progress;
};

// Follows no symbolic link below `root`, and enters no other mount. Follows a directory that is
// renamed within its parent, and omits what is removed during the scan. Fails if `root` cannot be
// listed.
Status ScanTree(const std::string& root, const ScanCallbacks& callbacks);

}  // namespace diskbound
