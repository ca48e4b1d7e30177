#include "node/catalog/entry_verifier.h"

#include "base/coverage.h"
#include "format/entry_fields.h"

namespace diskbound {

bool IsOnDevice(const Volume& volume, RecordAddress address) {
  return GetContainingBlock(address.sector) < GetContainingBlock(volume.GetDevice().GetEndSector());
}

Task<Result<bool>> EntryVerifier::IsInParent(InodeId id, const Inode& inode) {
  if (const bool* const known = results_.Find({id, inode.parent})) {
    co_return *known;
  }
  for (const bool allows_cached : {true, false}) {
    const Result<bool> is_found = co_await SearchParent(id, inode, allows_cached);
    if (!IsDamage(is_found) && is_found.value_or(true)) {
      co_return is_found;
    }
  }
  CountBranch("snapshot.entry_not_confirmed");
  results_.Insert({id, inode.parent}, false);
  co_return false;
}

Task<Result<bool>> EntryVerifier::SearchParent(InodeId id, const Inode& inode, bool allows_cached) {
  std::optional<RecordAddress> address = inode.parent.GetAddress(kRootBucketIndex);
  for (size_t depth = 0; address && IsOnDevice(reader_.GetVolume(), *address); ++depth) {
    RecordVersionPointer version = allows_cached ? reader_.FindCachedRecord(*address) : nullptr;
    if (!version || (!version->Is<InteriorBucket>() && version->issue_time < start_time_)) {
      CO_ASSIGN_OR_RETURN(version, co_await reader_.Read(*address));
    }
    if (const auto interior = DecodeBody<InteriorBucket>(version->body)) {
      address = FindChildOfEntry(*interior, depth, inode);
      continue;
    }
    const LeafBucket leaf = DecodeBody<LeafBucket>(version->body).value_or(LeafBucket());
    for (const DirectoryEntry& entry : leaf.entries) {
      results_.Insert({entry.inode, inode.parent}, true);
    }
    co_return std::ranges::count(leaf.entries, id, &DirectoryEntry::inode) > 0;
  }
  co_return false;
}

}  // namespace diskbound
