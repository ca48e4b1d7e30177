// The directory that a send writes to, which other users may be able to change.
#pragma once

#include <vector>

#include "tools/restore/descriptors.h"

namespace diskbound {

// Each `path` starts with the prefix, and so does each error.
class OutputDirectory {
 public:
  struct PrivateFile {
    // Open for reading and writing.
    OwnedDescriptor descriptor;
    // The file that had the name, if others could access it.
    std::optional<OwnedDescriptor> predecessor;
  };

  // Opens the directory of the files whose paths start with `prefix`.
  static Result<OutputDirectory> Open(const std::string& prefix);

  // Returns the sorted numbers of the files PREFIX.NNNNNN`suffix`.
  [[nodiscard]] Result<std::vector<uint64_t>> ListPartNumbers(std::string_view suffix) const;
  // Fails with ENOENT if `path` is missing. Refuses anything but a regular file, and one that a
  // user has planted who could not replace the caller's files.
  [[nodiscard]] Result<OwnedDescriptor> OpenExistingFile(const std::string& path, int flags) const;
  // Creates `path` if it is missing, and fails with EBUSY if another send has locked it.
  [[nodiscard]] Result<OwnedDescriptor> OpenAndLockFile(const std::string& path) const;
  // Returns a file that only the caller can access: the existing one, or else a new one.
  [[nodiscard]] Result<PrivateFile> OpenPrivateFile(const std::string& path) const;
  // Makes the names durable.
  [[nodiscard]] Status Synchronize() const;

 private:
  std::string prefix_;
  OwnedDescriptor descriptor_;
};

}  // namespace diskbound
