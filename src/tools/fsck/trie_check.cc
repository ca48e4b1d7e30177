#include "tools/fsck/trie_check.h"

#include <algorithm>

#include "format/name_hash.h"
#include "format/tree_removal.h"
#include "tools/fsck/rebuild_rollback.h"
#include "tools/fsck/validity.h"

namespace diskbound {
namespace {

constexpr RepairStage kTrieStage = RepairStage::kStructure;

std::vector<uint8_t> GetBucketPath(const TrieCheck::BucketPosition& position) {
  std::vector<uint8_t> path(position.depth);
  for (size_t depth = 0; depth < path.size(); ++depth) {
    path[depth] = (position.hash_prefix >> (3 * depth)) % kSectorsPerBlock;
  }
  return path;
}

}  // namespace

Task<Status> TrieCheck::CheckDirectory(Directory directory, const std::vector<uint8_t>* cursor) {
  const InodeId id = directory->id;
  const RecordAddress state_address = id.GetAddress(kDirectoryStateIndex);
  CO_ASSIGN_OR_RETURN(const std::vector<RecordValue> values,
                      co_await analysis_.reader.ReadRecords(state_address.sector, 2));
  if (!values[0].Decode<DirectoryState>(id.allocation_id)) {
    analysis_.Report(ProblemType::kBadRecord, *directory, "its directory state is damaged");
    const int64_t now = analysis_.volume.runtime.GetWallTime();
    analysis_.AddFix(ReplaceRecord(kTrieStage, state_address,
                                   DirectoryState{.modification_time = now, .change_time = now}));
  }
  CheckBucket({.directory = std::move(directory),
               .address = id.GetAddress(kRootBucketIndex),
               .cursor = cursor},
              values[1]);
  co_return Status();
}

void TrieCheck::CheckBucket(const BucketPosition& position, const RecordValue& value) {
  if (position.cursor != nullptr && IsBeforeCursor(GetBucketPath(position), *position.cursor)) {
    return;
  }
  const RecordAddress address = position.address;
  if (auto leaf = value.Decode<LeafBucket>(address.allocation_id)) {
    CollectSuccessorLeaf(analysis_, *position.directory, address);
    CheckLeaf(position, std::move(*leaf));
    return;
  }
  const auto interior = value.Decode<InteriorBucket>(address.allocation_id);
  if (interior && position.depth < kMaxTrieDepth &&
      analysis_.reader.IsAllocatable(interior->children.block)) {
    TrieItem item = {position, interior->children};
    item.parent.ancestor_inputs.at(position.depth) = interior->hash_input;
    work_.Push(std::move(item));
    return;
  }
  analysis_.Report(ProblemType::kBadRecord, *position.directory,
                   fmt::format("its bucket in sector {} is damaged", address.sector));
  EmptyBucket(address);
}

Task<Status> TrieCheck::CheckTrieBlock(TrieItem item) {
  const auto& [parent, children] = item;
  CO_ASSIGN_OR_RETURN(
      const std::vector<RecordValue> values,
      co_await analysis_.reader.ReadRecords(children.GetAddress().sector, kSectorsPerBlock));
  // Without one bucket that has its allocation id, the block may be somebody else's, and a repair
  // must not write to it.
  const bool is_trie_block =
      !HasType<Inode>(values[0].body) && std::ranges::any_of(values, [&](const RecordValue& value) {
        return value.IsBucket(item.children.allocation_id);
      });
  if (!is_trie_block || !analysis_.owned_blocks.MarkVisited(children.block)) {
    analysis_.Report(
        is_trie_block ? ProblemType::kCrossLinkedBlock : ProblemType::kBadRecord, *parent.directory,
        fmt::format("its bucket in sector {} points to block {}, which {}", parent.address.sector,
                    children.block, is_trie_block ? "has another owner" : "holds no bucket of it"));
    EmptyBucket(parent.address);
    co_return Status();
  }
  analysis_.report.used_block_count += analysis_.MarkRecordBlock(*parent.directory, children.block);
  for (uint64_t index = 0; index < kSectorsPerBlock; ++index) {
    CheckBucket(
        {parent.directory, children.GetAddress(index), parent.depth + 1,
         parent.hash_prefix | index << (3 * parent.depth), parent.ancestor_inputs, parent.cursor},
        values[index]);
  }
  co_return Status();
}

void TrieCheck::CheckLeaf(const BucketPosition& position, LeafBucket leaf) {
  const auto compute_prefix = [&](const std::string& name) {
    const NameHash hash(name, analysis_.superblock.volume_key);
    uint64_t prefix = 0;
    for (size_t depth = 0; depth < position.depth; ++depth) {
      prefix |= hash.GetChildIndex(position.ancestor_inputs.at(depth), depth) << (3 * depth);
    }
    return prefix;
  };
  for (; !leaf.entries.empty(); leaf.entries.pop_back()) {
    EntryItem item = {position.directory, position.address, std::move(leaf.entries.back())};
    const std::string& name = item.entry.name;
    const auto report = [&](ProblemType type, std::string_view description) {
      analysis_.Report(type, PathNode(item.directory, name, item.entry.inode), description);
      RemoveEntry(item);
    };
    const auto others = std::span(leaf.entries).first(leaf.entries.size() - 1);
    if (const auto other = std::ranges::find(others, name, &DirectoryEntry::name);
        other != others.end()) {
      report(ProblemType::kDuplicateName, "its name occurs twice in the directory");
      if (other->inode == item.entry.inode) {
        continue;
      }
    } else if (!IsValidName(name)) {
      report(ProblemType::kBadName, "its name is not valid");
    } else if (compute_prefix(name) != position.hash_prefix) {
      report(ProblemType::kMisplacedEntry, "its entry is not in the bucket for its name");
    }
    work_.Push(std::move(item));
  }
}

void TrieCheck::EmptyBucket(RecordAddress address) {
  analysis_.has_lost_entries = true;
  analysis_.AddFix(ReplaceRecord(kTrieStage, address, LeafBucket()));
}

void TrieCheck::RemoveEntry(const EntryItem& item) {
  if (analysis_.plans_repair) {
    analysis_.suspects.former_names[item.entry.inode] = item.entry.name;
  }
  if (analysis_.verified_files) {
    analysis_.verified_files->AddOtherFile(item.entry.inode);
  }
  analysis_.AddFix(
      EditRecord<LeafBucket>(kTrieStage, item.bucket, [entry = item.entry](LeafBucket& leaf) {
        if (const auto found = std::ranges::find(leaf.entries, entry);
            found != leaf.entries.end()) {
          leaf.entries.erase(found);
        }
      }));
}

}  // namespace diskbound
