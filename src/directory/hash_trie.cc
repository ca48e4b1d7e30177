#include "directory/hash_trie.h"

#include <sys/stat.h>

#include "allocator/bitmap.h"
#include "runtime/coverage.h"

namespace diskbound {
namespace {

// Returns the children of `parent`, none pending, or nothing if it is no interior bucket.
Task<Result<std::vector<SnapshotPointer>>> ReadChildren(TransactionRunner& runner,
                                                        const Snapshot& parent) {
  const std::optional<InteriorBucket> interior = DecodeBody<InteriorBucket>(parent.body);
  if (!interior) {
    co_return std::vector<SnapshotPointer>();
  }
  CO_ASSIGN_OR_RETURN(
      std::vector<SnapshotPointer> children,
      co_await runner.GetReader().ReadRange(interior->children.GetAddress(), kSectorsPerBlock));
  for (SnapshotPointer& child : children) {
    CO_ASSIGN_OR_RETURN(child, co_await runner.Decide(child));
  }
  co_return children;
}

// Returns whether the bucket at `address` is now an empty leaf.
Task<Result<bool>> MergeChildren(TransactionRunner& runner, RecordAddress address) {
  bool is_empty = false;
  CO_RETURN_IF_ERROR(co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer parent, co_await runner.ReadDecided(address));
    CO_ASSIGN_OR_RETURN(const std::vector<SnapshotPointer> children,
                        co_await ReadChildren(runner, *parent));
    is_empty = children.empty() ? IsEmptyLeaf(*parent)
                                : std::ranges::all_of(children, [](const SnapshotPointer& child) {
                                    return IsEmptyLeaf(*child);
                                  });
    if (children.empty() || !is_empty) {
      co_return Status();
    }
    CountBranch("trie.merge");
    transaction.Write(transaction.Add(parent, false)->address, LeafBucket());
    for (const SnapshotPointer& child : children) {
      transaction.Write(transaction.Add(child, false)->address, Tombstone());
    }
    GroupMasks masks;
    CO_RETURN_IF_ERROR(AddBlocks(runner.GetVolume().GetSuperblock(),
                                 children.front()->address.sector / kSectorsPerBlock, 1, masks));
    co_return co_await FreeUsedBlocks(runner, transaction, std::move(masks));
  }));
  co_return is_empty;
}

// Merges the subtree of `bucket` from the bottom up. Stops at the first leaf that has an entry, and
// returns it; otherwise returns null.
Task<Result<SnapshotPointer>> CollapseSubtree(TransactionRunner& runner, SnapshotPointer bucket,
                                              size_t depth) {
  if (bucket->Is<LeafBucket>()) {
    co_return IsEmptyLeaf(*bucket) ? nullptr : bucket;
  }
  if (const Result<InteriorBucket> interior = bucket->Decode<InteriorBucket>();
      !interior || depth >= kMaxTrieDepth) {
    co_return MakeError(HasErrorCode(interior, ESTALE) ? kConflict : EIO);
  }
  CO_ASSIGN_OR_RETURN(const std::vector<SnapshotPointer> children,
                      co_await ReadChildren(runner, *bucket));
  for (const SnapshotPointer& child : children) {
    CO_ASSIGN_OR_RETURN(SnapshotPointer leaf, co_await CollapseSubtree(runner, child, depth + 1));
    if (leaf) {
      co_return leaf;
    }
  }
  CO_RETURN_IF_ERROR(co_await MergeChildren(runner, bucket->address));
  co_return nullptr;
}

}  // namespace

const DirectoryEntry* Leaf::Find(std::string_view name) const {
  const auto found = std::ranges::find(bucket.entries, name, &DirectoryEntry::name);
  return found == bucket.entries.end() ? nullptr : &*found;
}

bool IsEmptyLeaf(const Snapshot& snapshot) {
  return snapshot.Is<LeafBucket>() && snapshot.body.size() == sizeof(RecordType);
}

RecordAddress HashTrie::Descend(RecordAddress address, uint64_t hash,
                                std::vector<RecordAddress>& ancestors) {
  while (ancestors.size() < kMaxTrieDepth) {
    const CachedInterior* const interior = interiors_.Find(address.sector);
    if (interior == nullptr || interior->allocation_id != address.allocation_id) {
      break;
    }
    ancestors.push_back(address);
    address = interior->children.GetAddress(GetChildIndex(hash, ancestors.size() - 1));
  }
  return address;
}

std::optional<DirectoryEntry> HashTrie::GuessEntry(InodeId directory, std::string_view name) {
  Leaf leaf;
  const SnapshotPointer snapshot =
      reader_.Guess(Descend(directory.GetAddress(kRootBucketIndex),
                            HashName(name, volume_.GetSuperblock().volume_key), leaf.ancestors));
  if (snapshot) {
    leaf.bucket = DecodeBody<LeafBucket>(snapshot->body).value_or(LeafBucket());
  }
  const DirectoryEntry* const entry = leaf.Find(name);
  return entry != nullptr ? std::optional(*entry) : std::nullopt;
}

Task<Result<SnapshotPointer>> HashTrie::ReadBucket(RecordAddress address, size_t depth) {
  // Siblings fill at the same rate and split at about the same time. Above this depth there are too
  // few of them to be worth the larger read.
  constexpr size_t kMinSiblingDepth = 2;
  if (depth < kMinSiblingDepth) {
    co_return co_await reader_.Read(address);
  }
  co_return co_await reader_.ReadWithSiblings(address, [this](const Snapshot& sibling) {
    if (const std::optional<InteriorBucket> interior = DecodeBody<InteriorBucket>(sibling.body)) {
      interiors_.Insert(sibling.address.sector,
                        {sibling.address.allocation_id, interior->children});
    }
  });
}

Task<Result<Leaf>> HashTrie::FindLeaf(InodeId directory, std::string_view name, bool may_guess) {
  const uint64_t hash = HashName(name, volume_.GetSuperblock().volume_key);
  const RecordAddress root = directory.GetAddress(kRootBucketIndex);
  Leaf leaf;
  RecordAddress address = Descend(root, hash, leaf.ancestors);
  // An address that held no bucket. If fresh reads lead to it again, it is damaged.
  std::optional<RecordAddress> suspect;
  for (;;) {
    leaf.snapshot = may_guess ? reader_.Guess(address) : nullptr;
    leaf.is_guess = leaf.snapshot != nullptr;
    if (!leaf.is_guess) {
      CO_ASSIGN_OR_RETURN(leaf.snapshot, co_await ReadBucket(address, leaf.ancestors.size()));
    }
    if (std::optional<LeafBucket> bucket = DecodeBody<LeafBucket>(leaf.snapshot->body)) {
      leaf.bucket = std::move(*bucket);
      co_return leaf;
    }
    const std::optional<InteriorBucket> interior = DecodeBody<InteriorBucket>(leaf.snapshot->body);
    if (interior && leaf.ancestors.size() < kMaxTrieDepth) {
      interiors_.Insert(address.sector, {address.allocation_id, interior->children});
      leaf.ancestors.push_back(address);
      address = interior->children.GetAddress(GetChildIndex(hash, leaf.ancestors.size() - 1));
      continue;
    }
    if (address == root && !leaf.is_guess) {
      co_return tl::unexpected(
          leaf.snapshot->Is<Tombstone>() ? Error{ENOENT} : co_await ExplainMissingRoot(directory));
    }
    if (address == suspect) {
      co_return ReportDamage(address.sector, "invalid directory bucket");
    }
    CountBranch("trie.stale_path");
    suspect = leaf.is_guess ? std::nullopt : std::optional(address);
    for (const RecordAddress& ancestor : std::exchange(leaf.ancestors, {})) {
      interiors_.Erase(ancestor.sector);
    }
    address = root;
    may_guess = false;
  }
}

Task<Error> HashTrie::ExplainMissingRoot(InodeId directory) {
  const Result<Inode> inode = co_await reader_.ReadValue<Inode>(directory.GetAddress());
  if (!inode) {
    co_return inode.error().code == ESTALE ? Error{ENOENT} : inode.error();
  }
  if (!S_ISDIR(inode->mode) || inode->link_count == 0) {
    co_return Error{S_ISDIR(inode->mode) ? ENOENT : ENOTDIR};
  }
  co_return ReportDamage(directory.GetAddress(kRootBucketIndex).sector, "invalid directory bucket")
      .value();
}

Task<> MergeEmptyBuckets(TransactionRunner& runner, std::vector<RecordAddress> ancestors) {
  while (!ancestors.empty() && (co_await MergeChildren(runner, ancestors.back())).value_or(false)) {
    ancestors.pop_back();
  }
}

Task<Status> CloseTrie(TransactionRunner& runner, Transaction& transaction, InodeId directory) {
  const RecordAddress address = directory.GetAddress(kRootBucketIndex);
  CO_ASSIGN_OR_RETURN(const SnapshotPointer root, co_await transaction.Load(address, false));
  if (IsEmptyLeaf(*root)) {
    transaction.Write(address, Tombstone());
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const SnapshotPointer leaf, co_await CollapseSubtree(runner, root, 0));
  if (!leaf) {
    co_return MakeError(kRestart);
  }
  transaction.Add(leaf, false);
  co_return MakeError(ENOTEMPTY);
}

}  // namespace diskbound
