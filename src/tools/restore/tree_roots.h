// SOURCE and TARGET if both are directories, and the access to the directories below them.
#pragma once

#include "tools/restore/directory_queue.h"

namespace diskbound {

// Opens a directory for reading. Fails with ENOTDIR if the last name of `path` is a symbolic link.
Result<OwnedDescriptor> OpenDirectoryAt(int parent, const std::string& path,
                                        std::string_view action);

struct TreeRoots {
  // Fails if the directory is not on the filesystem of `target`.
  [[nodiscard]] Result<OwnedDescriptor> OpenTargetDirectory(int parent,
                                                            const std::string& name) const;
  // Opens one name at a time, so `path` can exceed PATH_MAX.
  [[nodiscard]] Result<std::unique_ptr<DirectoryPair>> OpenPath(const std::string& path) const;
  // Whether `directory` is `target`, perhaps through another mount of the volume.
  [[nodiscard]] Result<bool> IsTarget(const SourceFile& directory) const;

  SourceFile source;
  OwnedDescriptor target;
  // At the start of the restore.
  struct stat target_status{};
};

}  // namespace diskbound
