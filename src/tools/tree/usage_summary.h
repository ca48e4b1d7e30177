// Adds up the files of a scan per directory.
#pragma once

#include <map>

#include "tools/restore/path_groups.h"
#include "tools/tree/bulk_listing.h"

namespace diskbound {

// Counts inodes other than directories.
struct TreeUsage {
  uint64_t file_count = 0;
  uint64_t size_bytes = 0;
  uint64_t allocated_bytes = 0;
};

// Its memory is proportional to the number of directories down to `max_depth`. Paths are as in
// ScanCallbacks. Not thread-safe.
class UsageSummary {
 public:
  explicit UsageSummary(size_t max_depth) : max_depth_(max_depth) {}

  Status AddEntry(const std::string& directory_path, const ListedEntry& entry);

  // Returns the usage of the root and of each directory down to `max_depth`, with everything below
  // it. A file with several links counts once in each directory that contains any of them.
  Result<std::map<std::string, TreeUsage>> TakeUsage();

 private:
  const size_t max_depth_;
  std::map<std::string, TreeUsage> usage_{{"", {}}};
  // Each "path" is a TreeUsage in binary, followed by a key of `usage_`.
  PathGroups linked_files_;
};

}  // namespace diskbound
