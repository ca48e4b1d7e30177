// The mirror of the root directory's inode and root bucket, which every path needs, and of the
// catalog's root. A record and its mirror have the same committed value at every instant.
#pragma once

#include "format/catalog_records.h"
#include "format/inode_records.h"
#include "format/superblock.h"

namespace diskbound {

struct MirroredRecord {
  RecordAddress primary;
  RecordAddress mirror;
};

// Format 1 has no mirror.
inline bool HasRootMirror(const Superblock& superblock) { return superblock.format_version > 1; }

inline std::array<MirroredRecord, 2> GetMirroredRecords(const Superblock& superblock) {
  const InodeId root = superblock.GetRootInode();
  const auto get_mirror = [&](BackupIndex index) {
    return RecordAddress{superblock.GetBackupSector(index), root.allocation_id};
  };
  return {{{root.GetAddress(), get_mirror(BackupIndex::kRootInode)},
           {root.GetAddress(kRootBucketIndex), get_mirror(BackupIndex::kRootBucket)}}};
}

// Requires HasCatalog.
inline MirroredRecord GetCatalogCopies(const Superblock& superblock) {
  const RecordAddress primary = GetCatalogAddress(superblock);
  return {primary, {superblock.GetBackupSector(BackupIndex::kCatalog), primary.allocation_id}};
}

// Returns the address of the mirror of `primary`, if it has one.
inline std::optional<RecordAddress> FindMirror(const Superblock& superblock,
                                               RecordAddress primary) {
  for (const MirroredRecord& record : GetMirroredRecords(superblock)) {
    if (record.primary == primary && HasRootMirror(superblock)) {
      return record.mirror;
    }
  }
  if (primary == GetCatalogAddress(superblock) && HasCatalog(superblock)) {
    return GetCatalogCopies(superblock).mirror;
  }
  return std::nullopt;
}

}  // namespace diskbound
