// Decides which directories get contents keys, and when.
#pragma once

#include "base/bounded_cache.h"
#include "format/inode_records.h"
#include "node/volume/volume.h"

namespace diskbound {

// A directory's score counts the queries that needed commands since this node last changed it. A
// publish makes too few for a key. journal/contents-keys.md has the measurements.
class ContentsPolicy {
 public:
  enum class DropReason : uint8_t {
    // Nothing speaks against a new key.
    kNeutral,
    // A peer has changed the directory recently.
    kUnsettled,
    // The key has met a change, or its acquisition has failed.
    kConflict,
    // The directory is too large for its score, or its key was evicted between scattered lookups.
    kUnprofitable,
  };
  struct Plan {
    size_t score = 0;
    size_t max_leaf_count = 0;
    bool is_listed = false;
    bool has_own_change = false;
  };

  explicit ContentsPolicy(const Volume& volume) : volume_(volume) {}

  // Both return a plan if the node should now acquire the key of `directory`.
  std::optional<Plan> RecordLookup(InodeId directory);
  std::optional<Plan> RecordListing(InodeId directory, size_t entry_count);
  void RecordOwnChange(InodeId directory);
  void RecordDrop(InodeId directory, DropReason reason);

 private:
  // A listing and one lookup suffice.
  static constexpr size_t kListingScore = 8;
  static constexpr size_t kMinScore = kListingScore + 1;

  struct Usage {
    size_t score = 0;
    size_t required_score = kMinScore;
    size_t listed_entry_count = 0;
    bool has_own_change = false;
    int conflict_count = 0;
    Instant query_time{};
    Instant retry_time{};
  };

  std::optional<Plan> RecordQuery(InodeId directory, size_t score, size_t entry_count);

  const Volume& volume_;
  BoundedCache<InodeId, Usage> usages_{4096};
};

}  // namespace diskbound
