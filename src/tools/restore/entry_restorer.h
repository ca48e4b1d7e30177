// Restores one name at a time. Thread-safe.
#pragma once

#include "tools/restore/node_requests.h"
#include "tools/restore/restore_log.h"
#include "tools/restore/source_file.h"

namespace diskbound {

struct TargetEntry {
  // A descriptor that is open for reading.
  int directory = -1;
  std::string name;
  // As in DirectoryPair.
  std::string path;
  // What a verification has found. kMissing is always a safe assumption.
  repair_protocol::EntryState state = repair_protocol::EntryState::kMissing;

  // Sets `state`.
  Status Verify();
  [[nodiscard]] bool NeedsCopy() const {
    using enum repair_protocol::EntryState;
    return state == kMissing || state == kDamagedFile;
  }
};

class EntryRestorer {
 public:
  EntryRestorer(const RestoreOptions& options, RestoreLog& log) : options_(options), log_(log) {}

  // Copies `source`, without the entries of a directory, if `target` is missing or damaged. Returns
  // the copy, or nothing if the name has been kept.
  Result<std::optional<OwnedDescriptor>> RestoreByCopy(const SourceFile& source,
                                                       const TargetEntry& target);
  // Like RestoreByCopy, but adds a hard link to the existing `copy`.
  Status RestoreByLink(const OwnedDescriptor& copy, const TargetEntry& target);

 private:
  // Counts a name that is kept.
  Result<bool> NeedsRestore(const TargetEntry& target, bool is_source_directory);
  // Frees the name if it is damaged, and calls `add_name`. Returns false if the name was taken.
  Result<bool> PublishName(const TargetEntry& target, const std::function<Status()>& add_name);

  const RestoreOptions& options_;
  RestoreLog& log_;
};

}  // namespace diskbound
