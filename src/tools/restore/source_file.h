// An open file of any type that a restore reads.
#pragma once

#include <atomic>

#include "tools/restore/attributes.h"

namespace diskbound {

struct SourceFile {
  static Result<SourceFile> Open(int directory, const std::string& name);

  // For a regular file: writes the data to the empty file `copy`, and keeps the holes. Fails if
  // the file has changed since Open.
  Status CopyData(const OwnedDescriptor& copy, std::atomic<uint64_t>& written_bytes) const;

  // Whether `other` has the attributes and the data that a copy of this file would have.
  [[nodiscard]] Result<bool> IsEqualTo(const SourceFile& other,
                                       const RestoreOptions& options) const;

  // Opened with O_PATH.
  OwnedDescriptor descriptor;
  struct stat status{};
};

}  // namespace diskbound
