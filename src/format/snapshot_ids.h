// The ids of the inodes below `.snapshots`. The upper 16 bits of the block number, which is also
// st_ino, are the snapshot's index, so that programs do not take two versions for one file.
#pragma once

#include "format/catalog_records.h"

namespace diskbound {

inline constexpr int kSnapshotIndexShift = 48;
// `.snapshots` itself has the id of the project's root, with this index.
inline constexpr SnapshotIndex kSnapshotDirectoryIndex = kMaxSnapshotIndex + 1;

// Returns 0 for the id of a live inode.
inline SnapshotIndex GetSnapshotIndex(InodeId id) {
  return static_cast<SnapshotIndex>(id.block.GetValue() >> kSnapshotIndexShift);
}

inline bool IsSnapshotInode(InodeId id) { return GetSnapshotIndex(id) != 0; }

// Converts the id of a live inode to that of its version in `snapshot`, or back.
inline InodeId ToggleSnapshot(InodeId id, const SnapshotEntry& snapshot) {
  return {BlockNumber(id.block.GetValue() ^ uint64_t{snapshot.index} << kSnapshotIndexShift),
          id.allocation_id ^ snapshot.retention.allocation_id};
}

// Converts the id of a project's root to that of its `.snapshots`, or back.
inline InodeId ToggleSnapshotDirectory(InodeId id) {
  return ToggleSnapshot(id, {.index = kSnapshotDirectoryIndex});
}

}  // namespace diskbound
