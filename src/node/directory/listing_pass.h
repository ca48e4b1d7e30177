// The result of one read of all buckets of a directory.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/numeric/int128.h>

#include <deque>
#include <set>

#include "node/transaction/record_reader.h"

namespace diskbound {

struct Subtree {
  // The interior buckets from the root down to the parent of `children`.
  std::vector<RecordAddress> path;
  BlockPointer children;
};

// Identifies a set of leaves by their sectors, stamps and remaining deferred intents, which stand
// for one value each.
struct LeafSummary {
  bool operator==(const LeafSummary&) const = default;
  void AddLeaf(const RecordVersion& leaf);

  uint64_t count = 0;
  // The sum of the leaves' hashes, so their order does not matter.
  absl::uint128 digest = 0;
};

// A block of valid buckets without undecided intents. A read of the same images has the same
// values, so it needs neither decoding nor the record cache.
struct ResolvedBlock {
  [[nodiscard]] bool HasImages(std::span<const Sector> images) const;
  [[nodiscard]] Bytes GetBody(size_t index) const {
    return {bodies.begin() + offsets.at(index), bodies.begin() + offsets.at(index + 1)};
  }

  LeafSummary leaves;
  // Of the images.
  uint64_t digest = 0;
  // All buckets are empty leaves.
  bool is_empty = true;
  // RecordVersion::has_resolved_entries of any leaf.
  bool has_resolved_entries = false;
  std::array<bool, kSectorsPerBlock> is_leaf{};
  // Where each bucket starts in `bodies`, and where the last ends.
  std::array<uint16_t, kSectorsPerBlock + 1> offsets{};
  Bytes bodies;
};

using ResolvedBlocks = absl::flat_hash_map<BlockPointer, std::shared_ptr<const ResolvedBlock>>;

// One version of each bucket of a trie, none pending.
struct ListingPass {
  // These fail with EIO if a bucket makes the trie too deep, or points to a block for the second
  // time.
  Status AddBucket(const RecordVersion& bucket, const std::vector<RecordAddress>& ancestors);
  Status AddBlock(const Subtree& subtree, const std::shared_ptr<const ResolvedBlock>& block);

  // Keeps `bucket` for DecodeEntries. Moves its block to `resolved_blocks` once all of its buckets
  // qualify.
  void CollectBucket(const RecordVersionPointer& bucket);
  // Returns the entries in the order of their sectors. Lets other tasks run meanwhile.
  [[nodiscard]] Task<Result<std::vector<DirectoryEntry>>> DecodeEntries(Runtime& runtime) const;

  // If `earlier` was complete before this pass began, equality shows that every leaf had its value
  // at that instant. The age of `earlier` does not matter, because an image never repeats.
  [[nodiscard]] bool Confirms(const ListingPass& earlier) const {
    return leaves == earlier.leaves && missing.empty() && earlier.missing.empty() &&
           unknown_intents.empty();
  }

  LeafSummary leaves;
  // The leaves with deferred intents, which are added once their journals have been read.
  std::vector<RecordVersionPointer> undecided_leaves;
  // The deferred intents that were pending after the last read of a bucket, the latest first.
  std::set<Stamp, std::greater<>> pending_intents;
  // The deferred intents in the leaves that have committed or been pruned.
  std::vector<Stamp> unknown_intents;
  // RecordVersion::has_resolved_entries of any leaf.
  bool has_resolved_entries = false;
  // Addresses that held no bucket.
  std::vector<RecordAddress> missing;
  // One for each interior bucket.
  std::deque<Subtree> subtrees;
  // The paths to the interior buckets whose children are all empty.
  std::vector<std::vector<RecordAddress>> mergeable;
  ResolvedBlocks resolved_blocks;

 private:
  Status AddInteriorBucket(RecordAddress address, const Bytes& body,
                           const std::vector<RecordAddress>& ancestors);

  absl::flat_hash_set<BlockPointer> child_blocks_;
  absl::flat_hash_map<BlockPointer, std::array<RecordVersionPointer, kSectorsPerBlock>>
      incomplete_blocks_;
};

}  // namespace diskbound
