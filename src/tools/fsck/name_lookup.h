// Finding one name in a directory during a repair.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

struct LocatedLeaf {
  // Returns null if `bucket` has no entry for `name`.
  [[nodiscard]] const DirectoryEntry* FindEntry(const std::string& name) const;

  RecordAddress address;
  size_t depth = 0;
  LeafBucket bucket;
  // The record is the tombstone that an online repair has left in place of a leaf.
  bool is_sealed = false;
};

// Returns the leaf that holds or would hold `name`. Fails with EUCLEAN at a damaged bucket.
Task<Result<LocatedLeaf>> LocateLeaf(Analysis& analysis, InodeId directory,
                                     const std::string& name);

// Returns Inode() if the inode `id` is damaged.
Task<Result<Inode>> ReadInodeOrDefault(VolumeReader& reader, InodeId id);

}  // namespace diskbound
