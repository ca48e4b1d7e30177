#include "tools/restore/tree_roots.h"

#include <fcntl.h>

#include <filesystem>

namespace diskbound {

Result<OwnedDescriptor> OpenDirectoryAt(int parent, const std::string& path,
                                        std::string_view action) {
  return OpenDescriptor(parent, path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW, action);
}

Result<OwnedDescriptor> TreeRoots::OpenTargetDirectory(int parent, const std::string& name) const {
  ASSIGN_OR_RETURN(OwnedDescriptor directory, OpenDirectoryAt(parent, name, "open the target"));
  ASSIGN_OR_RETURN(const struct stat status, directory.ReadStatus());
  if (status.st_dev != target_status.st_dev) {
    return MakeError(EXDEV, "another filesystem is mounted on it");
  }
  return directory;
}

Result<std::unique_ptr<DirectoryPair>> TreeRoots::OpenPath(const std::string& path) const {
  auto pair = std::make_unique<DirectoryPair>();
  pair->path = path;
  int source_parent = source.descriptor.Get();
  int target_parent = target.Get();
  for (const std::filesystem::path& name :
       std::filesystem::path(path.empty() ? "." : path.substr(1))) {
    ASSIGN_OR_RETURN(pair->source, SourceFile::Open(source_parent, name));
    ASSIGN_OR_RETURN(pair->target, OpenTargetDirectory(target_parent, name));
    source_parent = pair->source.descriptor.Get();
    target_parent = pair->target.Get();
  }
  return pair;
}

Result<bool> TreeRoots::IsTarget(const SourceFile& directory) const {
  if (directory.status.st_ino != target_status.st_ino) {
    return false;
  }
  // Each mount has its own device number. The restore changes the access time at most once.
  ASSIGN_OR_RETURN(const struct stat current, target.ReadStatus());
  return AreTimesEqual(directory.status.st_atim, target_status.st_atim) ||
         AreTimesEqual(directory.status.st_atim, current.st_atim);
}

}  // namespace diskbound
