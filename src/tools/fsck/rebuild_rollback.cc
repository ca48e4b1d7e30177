#include "tools/fsck/rebuild_rollback.h"

#include <absl/strings/numbers.h>

#include "format/lost_and_found.h"
#include "tools/fsck/name_lookup.h"

namespace diskbound {
namespace {

// Only a seal shows that the block in the successor's name still holds the old directory. Each
// entry returns before it is removed, and after an interruption in between it is in both.
Task<Status> RollBackRebuild(Analysis& analysis, VersionWriter& writer, InodeId old_directory,
                             const std::vector<SuccessorLeaf>& sources) {
  std::map<RecordAddress, LeafBucket> restored_leaves;
  std::map<RecordAddress, LeafBucket> reduced_leaves;
  for (const auto& [lost_and_found, address] : sources) {
    CO_ASSIGN_OR_RETURN(const Inode parent,
                        co_await ReadInodeOrDefault(analysis.reader, lost_and_found));
    // Another user could have given any directory the successor's name.
    if (!S_ISDIR(parent.mode) || parent.uid != 0 || (parent.mode & (S_IWGRP | S_IWOTH)) != 0) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const RecordValue value,
                        co_await analysis.reader.ReadRecord(address.sector));
    const LeafBucket source =
        value.Decode<LeafBucket>(address.allocation_id).value_or(LeafBucket());
    for (const DirectoryEntry& entry : source.entries) {
      const Result<LocatedLeaf> target = co_await LocateLeaf(analysis, old_directory, entry.name);
      if (HasErrorCode(target, EUCLEAN)) {
        continue;
      }
      CO_RETURN_IF_ERROR(target);
      if (target->is_sealed) {
        LeafBucket& restored = restored_leaves[target->address];
        restored.entries.push_back(entry);
        // The original entries fit, but root may have added others to the successor.
        if (EncodeBody(restored).size() > LeafBucket::kMaxBodySize) {
          restored.entries.pop_back();
          continue;
        }
      } else if (std::ranges::count(target->bucket.entries, entry) == 0) {
        continue;
      }
      std::erase(reduced_leaves.try_emplace(address, source).first->second.entries, entry);
    }
  }
  for (const auto* const leaves : {&restored_leaves, &reduced_leaves}) {
    for (const auto& [address, leaf] : *leaves) {
      CO_RETURN_IF_ERROR(co_await writer.ReplaceValue(address, leaf));
    }
  }
  co_return Status();
}

}  // namespace

void CollectSuccessorLeaf(Analysis& analysis, const PathNode& directory, RecordAddress address) {
  const PathNode* const parent = directory.parent.get();
  uint64_t number = 0;
  if (directory.name.starts_with(kSuccessorNamePrefix) &&
      parent->name.starts_with(kLostAndFoundName) &&
      parent->parent->id == analysis.superblock.GetRootInode() &&
      absl::SimpleAtoi(directory.name.substr(kSuccessorNamePrefix.size()), &number) &&
      number < analysis.volume.device.GetSectorCount() &&
      analysis.reader.IsAllocatable(BlockNumber(number))) {
    analysis.successor_leaves[BlockNumber(number)].push_back({parent->id, address});
  }
}

Task<Status> RollBackRebuilds(Analysis& analysis, VersionWriter& writer) {
  for (const auto& [block, leaves] : analysis.successor_leaves) {
    // The old directory's inode may be its damaged record.
    CO_ASSIGN_OR_RETURN(
        const RecordValue root_bucket,
        co_await analysis.reader.ReadRecord(GetFirstSector(block) + kRootBucketIndex));
    const InodeId old_directory = {block, root_bucket.allocation_id};
    CO_RETURN_IF_ERROR(co_await RollBackRebuild(analysis, writer, old_directory, leaves));
  }
  co_return Status();
}

}  // namespace diskbound
