// Decides whether an existing directory would show the copies in it to users who cannot reach their
// sources.
#pragma once

#include "tools/restore/source_file.h"

namespace diskbound {

struct Exposure {
  // The directory or an ancestor admits a user whom its source does not.
  bool is_exposed = false;
  // Set if the directory or an ancestor admits only this user, its owner.
  std::optional<uid_t> only_user;
};

// `parent` is the result for the parent of `target`, or nothing if the user has named `target`.
// Then only its owner counts.
Result<Exposure> FindExposure(const SourceFile& source, const OwnedDescriptor& target,
                              std::optional<Exposure> parent, const RestoreOptions& options);

}  // namespace diskbound
