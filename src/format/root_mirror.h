// The mirror of the root directory's inode and root bucket, which every path needs. A record and
// its mirror have the same committed value at every instant.
#pragma once

#include "format/inode_records.h"
#include "format/superblock.h"

namespace diskbound {

inline constexpr BlockNumber kRootMirrorBlock(13);

struct MirroredRecord {
  RecordAddress primary;
  RecordAddress mirror;
};

// Format 1 has no mirror.
inline bool HasRootMirror(const Superblock& superblock) { return superblock.format_version > 1; }

inline std::array<MirroredRecord, 2> GetMirroredRecords(const Superblock& superblock) {
  const InodeId root = superblock.GetRootInode();
  const BlockPointer mirror = {kRootMirrorBlock, root.allocation_id};
  return {{{root.GetAddress(), mirror.GetAddress()},
           {root.GetAddress(kRootBucketIndex), mirror.GetAddress(kRootBucketIndex)}}};
}

// Returns the address of the mirror of `primary`, if it has one.
inline std::optional<RecordAddress> FindMirror(const Superblock& superblock,
                                               RecordAddress primary) {
  for (const MirroredRecord& record : GetMirroredRecords(superblock)) {
    if (record.primary == primary && HasRootMirror(superblock)) {
      return record.mirror;
    }
  }
  return std::nullopt;
}

}  // namespace diskbound
