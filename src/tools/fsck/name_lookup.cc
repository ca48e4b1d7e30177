#include "tools/fsck/name_lookup.h"

#include "format/lost_and_found.h"
#include "format/name_hash.h"

namespace diskbound {

const DirectoryEntry* LocatedLeaf::FindEntry(const std::string& name) const {
  const auto found = std::ranges::find(bucket.entries, name, &DirectoryEntry::name);
  return found == bucket.entries.end() ? nullptr : &*found;
}

Task<Result<LocatedLeaf>> LocateLeaf(Analysis& analysis, InodeId directory,
                                     const std::string& name) {
  const NameHash hash(name, analysis.superblock.volume_key);
  RecordAddress address = directory.GetAddress(kRootBucketIndex);
  for (size_t depth = 0; depth <= kMaxTrieDepth; ++depth) {
    CO_ASSIGN_OR_RETURN(const RecordValue value,
                        co_await analysis.reader.ReadRecord(address.sector));
    if (auto bucket = value.Decode<LeafBucket>(address.allocation_id)) {
      co_return LocatedLeaf{address, depth, std::move(*bucket)};
    }
    if (depth > 0 && value.Decode<Tombstone>(address.allocation_id)) {
      co_return LocatedLeaf{.address = address, .depth = depth, .is_sealed = true};
    }
    const auto interior = value.Decode<InteriorBucket>(address.allocation_id);
    if (!interior || !analysis.reader.IsAllocatable(interior->children.block)) {
      break;
    }
    address = hash.GetChildAddress(*interior, depth);
  }
  co_return AdminVolume::MakeDamageError(address);
}

Task<Result<Inode>> ReadInodeOrDefault(VolumeReader& reader, InodeId id) {
  CO_ASSIGN_OR_RETURN(const RecordValue value, co_await reader.ReadRecord(id.GetAddress().sector));
  co_return value.Decode<Inode>(id.allocation_id).value_or(Inode());
}

}  // namespace diskbound
