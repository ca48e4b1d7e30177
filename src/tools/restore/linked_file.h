// Restores all names of one inode of the source.
#pragma once

#include "tools/restore/entry_restorer.h"
#include "tools/restore/tree_roots.h"

namespace diskbound {

class LinkedFile {
 public:
  LinkedFile(const TreeRoots& roots, const RestoreOptions& options, RestoreLog& log)
      : roots_(roots), options_(options), log_(log) {}

  // Returns false if it has reported a failure.
  bool RestoreNames(const std::vector<std::string>& paths);

 private:
  struct OpenedEntry {
    std::unique_ptr<DirectoryPair> parent;
    TargetEntry target;
  };

  [[nodiscard]] Result<OpenedEntry> OpenEntry(const std::string& path) const;
  // Sets `copy_` if one of `kept_paths_` is equal to `source`. The others are newer files.
  Status FindEqualCopy(const SourceFile& source);
  Status RestoreName(const std::string& path);

  const TreeRoots& roots_;
  const RestoreOptions& options_;
  RestoreLog& log_;
  // A copy that has a name, and the status of its source.
  std::optional<OwnedDescriptor> copy_;
  struct stat source_status_{};
  std::vector<std::string> kept_paths_;
};

}  // namespace diskbound
