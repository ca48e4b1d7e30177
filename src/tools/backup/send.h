// Writes a snapshot, or its differences from an earlier one, to pax archives.
#pragma once

#include "tools/backup/comparison.h"

namespace diskbound {

struct SendOptions {
  // DIRECTORY@NAME.
  std::string snapshot;
  // "@NAME", for an incremental backup.
  std::optional<std::string> base;
  std::string output_prefix;
  // The largest size of an archive.
  uint64_t split_size = UINT64_MAX;
};

inline constexpr uint64_t kMinSplitSize = 64'000;

struct SendReport {
  std::vector<std::string> archive_paths;
  uint64_t archive_bytes = 0;
  uint64_t member_count = 0;
  // Of `member_count`, those that an interrupted send had written.
  uint64_t resumed_member_count = 0;
  uint64_t removal_count = 0;
  uint64_t rename_count = 0;
};

// Continues an interrupted send with the same snapshots and prefix. On success the archives are
// durable, the snapshot is held as the next base, and neither the base nor a snapshot in
// between is still held as one.
Result<SendReport> SendSnapshot(const SendOptions& options, const BackupCallbacks& callbacks);

// Sets or ends the hold of the next base. A failure, such as EROFS, is only a notice.
void SetBaseHold(const SnapshotPath& path, bool is_held, const BackupCallbacks& callbacks);

}  // namespace diskbound
