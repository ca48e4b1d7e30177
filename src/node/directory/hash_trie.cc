#include "node/directory/hash_trie.h"

#include <sys/stat.h>

#include "base/coverage.h"
#include "node/inode/inode_state.h"
#include "node/versions/removed_directory.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

Task<> PrefetchRange(RecordReader& reader, RecordAddress first, size_t count, size_t level_count) {
  std::vector<Task<>> descents;
  for (const RecordVersionPointer& bucket :
       (co_await reader.ReadRange(first, count)).value_or(std::vector<RecordVersionPointer>())) {
    reader.CacheRecord(bucket);
    if (const std::optional<InteriorBucket> interior = DecodeBody<InteriorBucket>(bucket->body);
        interior && level_count > 1) {
      descents.push_back(PrefetchRange(reader, interior->children.GetAddress(), kSectorsPerBlock,
                                       level_count - 1));
    }
  }
  co_await WhenAll(std::move(descents));
}

// Appends `interior`, the bucket at `address`, to the path of `leaf`. Returns the next address.
RecordAddress EnterChild(RecordAddress address, const InteriorBucket& interior,
                         const NameHash& hash, Leaf& leaf) {
  constexpr size_t kTypicalMaxDepth = 8;
  leaf.ancestors.reserve(kTypicalMaxDepth);
  leaf.ancestors.push_back(address);
  leaf.is_selected_by_stem &= interior.hash_input == HashInput::kStem;
  return hash.GetChildAddress(interior, leaf.ancestors.size() - 1);
}

}  // namespace

const DirectoryEntry* Leaf::Find(std::string_view name) const {
  const auto found = std::ranges::find(bucket.entries, name, &DirectoryEntry::name);
  return found == bucket.entries.end() ? nullptr : &*found;
}

RecordAddress HashTrie::Descend(RecordAddress address, const NameHash& hash, Leaf& leaf) {
  while (leaf.ancestors.size() < kMaxTrieDepth) {
    const CachedInterior* const interior = interiors_.Find(address.sector);
    if (interior == nullptr || interior->allocation_id != address.allocation_id) {
      break;
    }
    address = EnterChild(address, interior->bucket, hash, leaf);
  }
  return address;
}

Leaf HashTrie::FindCachedLeaf(InodeId directory, std::string_view name) {
  Leaf leaf;
  const RecordVersionPointer version =
      reader_.FindCachedRecord(Descend(directory.GetAddress(kRootBucketIndex),
                                       NameHash(name, volume_.GetSuperblock().volume_key), leaf));
  if (version) {
    leaf.bucket = DecodeBody<LeafBucket>(version->body).value_or(LeafBucket());
  }
  leaf.version = version;
  leaf.is_cached = true;
  return leaf;
}

std::optional<DirectoryEntry> HashTrie::FindCachedEntry(InodeId directory, std::string_view name) {
  const Leaf leaf = FindCachedLeaf(directory, name);
  const DirectoryEntry* const entry = leaf.Find(name);
  return entry != nullptr ? std::optional(*entry) : std::nullopt;
}

Task<Result<RecordVersionPointer>> HashTrie::ReadBucket(RecordAddress address, size_t depth) {
  // Siblings fill at the same rate and split at about the same time. Above this depth there are too
  // few of them to be worth the larger read.
  constexpr size_t kMinSiblingDepth = 2;
  if (depth < kMinSiblingDepth) {
    co_return co_await reader_.Read(address);
  }
  CO_ASSIGN_OR_RETURN(RecordVersionPointer version, co_await reader_.Read(address));
  if (version->Is<InteriorBucket>()) {
    volume_.GetTasks().Spawn(CacheInteriorSiblings(address));
  }
  co_return version;
}

Task<> HashTrie::CacheInteriorSiblings(RecordAddress address) {
  std::ignore = co_await reader_.ReadWithSiblings(
      address, LeafBucket::kType, [this](const RecordVersion& sibling) {
        if (const std::optional<InteriorBucket> interior =
                DecodeBody<InteriorBucket>(sibling.body)) {
          interiors_.Insert(sibling.address.sector, {sibling.address.allocation_id, *interior});
        }
      });
}

Task<> HashTrie::RefreshLeaf(InodeId directory, std::string_view name) {
  Leaf leaf;
  std::ignore =
      co_await reader_.Read(Descend(directory.GetAddress(kRootBucketIndex),
                                    NameHash(name, volume_.GetSuperblock().volume_key), leaf));
}

bool HashTrie::ClaimBucket(RecordAddress address) {
  // The two lookups of a rename, and its transaction.
  constexpr int kClaimRoundTrips = 10;
  ClaimTable& claims = reader_.GetClaims();
  const ClaimKey key = {ClaimType::kRecord, address.sector};
  const bool is_new = !claims.HasOwnClaim(key);
  claims.SetClaimDuration(key, volume_.GetLatency() * kClaimRoundTrips);
  return is_new;
}

Task<Result<Leaf>> HashTrie::FindLeaf(InodeId directory, std::string_view name,
                                      bool allows_cached) {
  const NameHash hash(name, volume_.GetSuperblock().volume_key);
  const RecordAddress root = directory.GetAddress(kRootBucketIndex);
  Leaf leaf;
  RecordAddress address = Descend(root, hash, leaf);
  // An address that held no bucket. If fresh reads lead to it again, it is damaged.
  std::optional<RecordAddress> suspect;
  ClaimTable& claims = reader_.GetClaims();
  const WaitTimer timer(volume_);
  int stale_path_count = 0;
  // Set once peers merge buckets faster than this call descends. A claim on a bucket delays the
  // merge of its children, so each further descent gets at least one level deeper.
  bool is_starving = false;
  for (;;) {
    if ((is_starving || claims.HasOwnClaim(GetSlowWriterKey(directory))) && ClaimBucket(address)) {
      co_await claims.WaitUntilVisible();
      allows_cached = false;
    }
    leaf.version = allows_cached ? reader_.FindCachedRecord(address) : nullptr;
    leaf.is_cached = leaf.version != nullptr;
    if (!leaf.is_cached) {
      CO_ASSIGN_OR_RETURN(leaf.version, co_await ReadBucket(address, leaf.ancestors.size()));
    }
    if (std::optional<LeafBucket> bucket = DecodeBody<LeafBucket>(leaf.version->body)) {
      leaf.bucket = std::move(*bucket);
      co_return leaf;
    }
    const std::optional<InteriorBucket> interior = DecodeBody<InteriorBucket>(leaf.version->body);
    if (interior && leaf.ancestors.size() < kMaxTrieDepth) {
      interiors_.Insert(address.sector, {address.allocation_id, *interior});
      address = EnterChild(address, *interior, hash, leaf);
      continue;
    }
    if (address == root && !leaf.is_cached) {
      co_return tl::unexpected(
          leaf.version->Is<Tombstone>() ? Error{ENOENT} : co_await ClassifyMissingRoot(directory));
    }
    if (address == suspect) {
      co_return co_await ClassifyMissingRecord(reader_, directory, address.sector,
                                               "invalid directory bucket");
    }
    CountBranch("trie.stale_path");
    // The first stale path comes from `interiors_`, unless an earlier attempt has claimed
    // `address`.
    is_starving |=
        claims.HasOwnClaim({ClaimType::kRecord, address.sector}) ||
        (++stale_path_count > 1 && timer.GetElapsedTime() >= ClaimTable::kStarvationTime);
    suspect = leaf.is_cached ? std::nullopt : std::optional(address);
    for (const RecordAddress& ancestor : std::exchange(leaf.ancestors, {})) {
      interiors_.Erase(ancestor.sector);
    }
    leaf.is_selected_by_stem = true;
    address = root;
    allows_cached = false;
  }
}

Task<Status> HashTrie::VerifyPath(InodeId directory, std::string_view name) {
  interiors_.Erase(directory.GetAddress(kRootBucketIndex).sector);
  CO_RETURN_IF_ERROR(co_await FindLeaf(directory, name, /*allows_cached=*/false));
  co_return Status();
}

Task<Error> HashTrie::ClassifyMissingRoot(InodeId directory) {
  const Result<Inode> inode = co_await reader_.ReadValue<Inode>(directory.GetAddress());
  if (!inode) {
    co_return MapDirectoryError(inode.error()).value();
  }
  if (!S_ISDIR(inode->mode) || inode->link_count == 0) {
    co_return Error{S_ISDIR(inode->mode) ? ENOENT : ENOTDIR};
  }
  co_return ReportDamage(directory.GetAddress(kRootBucketIndex).sector, "invalid directory bucket")
      .value();
}

Task<> PrefetchBuckets(RecordReader& reader, InodeId directory) {
  constexpr size_t kLevelCount = 3;
  return PrefetchRange(reader, directory.GetAddress(kRootBucketIndex), 1, kLevelCount);
}

}  // namespace diskbound
