// Applies the archives of `diskbound send` to a project, and creates their snapshots there.
#pragma once

#include "tools/backup/comparison.h"

namespace diskbound {

struct ReceiveOptions {
  std::string directory;
  // The parts of one or more backups, in order. Not empty.
  std::vector<std::string> archive_paths;
  bool verifies_only = false;
  // As in RestoreOptions.
  bool skips_owners = false;
};

struct ReceivedBackup {
  enum class Outcome : uint8_t { kVerified, kReceived, kAlreadyReceived };

  std::string snapshot_name;
  uint64_t archive_bytes = 0;
  Outcome outcome = Outcome::kVerified;
};

// Verifies all archives before it changes anything. Continues an interrupted receive, and skips the
// backups up to the last one that the project has received. On success, the project's files have
// been compared with the last backup.
Result<std::vector<ReceivedBackup>> ReceiveBackups(const ReceiveOptions& options,
                                                   const BackupCallbacks& callbacks);

}  // namespace diskbound
