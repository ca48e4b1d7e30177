// The fields through which an inode names its entries: `parent`, `stem_hash` and `name_hash`.
#pragma once

#include "format/name_hash.h"

namespace diskbound {

// Adds or removes an entry of a file. The fields are the XOR over its entries, so they are exact
// again when one entry is left. `inode` may be any object that has them.
void ToggleEntryFields(InodeId directory, const NameHash& hash, auto& inode) {
  inode.parent = {BlockNumber(inode.parent.block.GetValue() ^ directory.block.GetValue()),
                  inode.parent.allocation_id ^ directory.allocation_id};
  inode.stem_hash ^= hash.GetLowBits(HashInput::kStem);
  inode.name_hash ^= hash.GetLowBits(HashInput::kName);
}

// For an inode that has exactly one link.
inline void SetOnlyEntryFields(InodeId directory, const NameHash& hash, Inode& inode) {
  inode.parent = directory;
  if (!S_ISDIR(inode.mode)) {
    inode.identifies_entry = true;
    inode.stem_hash = hash.GetLowBits(HashInput::kStem);
    inode.name_hash = hash.GetLowBits(HashInput::kName);
  }
}

// Whether the fields of `inode`, whose only entry is in `directory`, name another directory. The
// `parent` of a file from an earlier format is only a hint until it has `identifies_entry`.
inline bool HasWrongParent(const Inode& inode, InodeId directory) {
  return inode.parent != directory && (S_ISDIR(inode.mode) || inode.identifies_entry ||
                                       (!inode.predates_format3 && inode.parent != InodeId()));
}

// Likewise for the name of that entry.
inline bool HasWrongHashes(const Inode& inode, const NameHash& hash) {
  return inode.identifies_entry && (inode.stem_hash != hash.GetLowBits(HashInput::kStem) ||
                                    inode.name_hash != hash.GetLowBits(HashInput::kName));
}

// Returns the child of `bucket`, at `depth`, that has the only entry of `file`. Returns nothing
// below the depth that the stored bits of the hashes reach.
inline std::optional<RecordAddress> FindChildOfEntry(const InteriorBucket& bucket, size_t depth,
                                                     const Inode& file) {
  constexpr size_t kMaxHashedDepth = 8;
  const uint32_t hash = bucket.hash_input == HashInput::kStem ? file.stem_hash : file.name_hash;
  return depth < kMaxHashedDepth
             ? std::optional(bucket.children.GetAddress((hash >> (3 * depth)) % kSectorsPerBlock))
             : std::nullopt;
}

}  // namespace diskbound
