// Finding and caching the buckets of a directory's hash trie.
#pragma once

#include "base/limits.h"
#include "format/name_hash.h"
#include "node/directory/writer_pause.h"
#include "node/transaction/record_reader.h"

namespace diskbound {

struct ListingPass;

// While a slow node changes a directory, its peers split leaves down to this depth and nobody
// merges them, so that they rarely need the leaf that it has claimed.
inline constexpr size_t kSpreadDepth = 3;

inline ClaimKey GetSlowWriterKey(InodeId directory) {
  return {ClaimType::kSlowWriter, directory.GetAddress(kRootBucketIndex).sector};
}

// A leaf bucket, and the path to it.
struct Leaf {
  // Returns null if the bucket has no entry for `name`.
  [[nodiscard]] const DirectoryEntry* Find(std::string_view name) const;

  RecordVersionPointer version;
  // `version` is from the cache.
  bool is_cached = false;
  LeafBucket bucket;
  // The interior buckets above the leaf, from the root down.
  std::vector<RecordAddress> ancestors;
  // All of `ancestors` hash stems, so the stem of each entry belongs in this leaf too.
  bool is_selected_by_stem = true;
};

// Interior buckets are cached without validation: a merge turns the children into tombstones, so a
// leaf that is still there proves the path to it.
class HashTrie {
 public:
  HashTrie(Volume& volume, RecordReader& reader) : volume_(volume), reader_(reader) {}

  PauseWatcher& GetPauseWatcher() { return pause_watcher_; }
  StatePrefetcher& GetStatePrefetcher() { return state_prefetcher_; }

  // Returns the leaf that holds or would hold `name`; with `allows_cached`, possibly from the
  // cache. Fails with ENOENT if the directory has been removed.
  Task<Result<Leaf>> FindLeaf(InodeId directory, std::string_view name, bool allows_cached);

  // Fails unless a node without a cache can reach the leaf of `name`.
  Task<Status> VerifyPath(InodeId directory, std::string_view name);

  // Reads the sector that probably holds the leaf of `name` into the cache, and ignores errors.
  // FindLeaf reads eight times as much, to save an occasional round trip.
  Task<> RefreshLeaf(InodeId directory, std::string_view name);

  // Like FindLeaf, without any I/O. The bucket is empty if the cache lacks the leaf.
  Leaf FindCachedLeaf(InodeId directory, std::string_view name);
  // Returns the entry that the cache has for `name`, without any I/O.
  std::optional<DirectoryEntry> FindCachedEntry(InodeId directory, std::string_view name);

  // Returns why the root bucket of `directory` is no bucket: ENOENT, ENOTDIR or EIO.
  Task<Error> ClassifyMissingRoot(InodeId directory);

  // The final pass of an earlier listing of `directory`, or null. It may be out of date.
  std::shared_ptr<const ListingPass> FindLastPass(InodeId directory) {
    const auto* const pass = last_passes_.Find(directory);
    return pass != nullptr ? *pass : nullptr;
  }
  void SetLastPass(InodeId directory, std::shared_ptr<const ListingPass> pass) {
    last_passes_.Insert(directory, std::move(pass));
  }

 private:
  struct CachedInterior {
    uint64_t allocation_id = 0;
    InteriorBucket bucket;
  };

  // Follows cached interior buckets from `address`, and adds them to the path of `leaf`.
  RecordAddress Descend(RecordAddress address, const NameHash& hash, Leaf& leaf);
  // Claims the bucket at `address` for the rest of the descent, and for the change that usually
  // follows a lookup. Returns whether the claim is new.
  bool ClaimBucket(RecordAddress address);
  // Reads the bucket at `depth`. If it has been split, its siblings follow in the background.
  Task<Result<RecordVersionPointer>> ReadBucket(RecordAddress address, size_t depth);
  Task<> CacheInteriorSiblings(RecordAddress address);

  Volume& volume_;
  RecordReader& reader_;
  BoundedCache<SectorNumber, CachedInterior> interiors_{kInteriorBucketCacheSize};
  PauseWatcher pause_watcher_;
  StatePrefetcher state_prefetcher_;
  // Of two to four large directories.
  BoundedCache<InodeId, std::shared_ptr<const ListingPass>> last_passes_{2};
};

// Caches the top three levels of the trie, which hold about 800 tile names, with at most ten reads.
// A listing of such a directory then takes one round trip. Errors are left for it to report.
Task<> PrefetchBuckets(RecordReader& reader, InodeId directory);

}  // namespace diskbound
