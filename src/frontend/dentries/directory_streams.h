// The snapshots that open directories are read from.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <list>

#include "node/api/types.h"

namespace diskbound {

// Equal listings share one encoded snapshot. Above `max_size` bytes, the least recently read
// snapshots are evicted, except for the last. Their streams keep a digest, and continue if a new
// listing has the same one. journal/directory-streams.md has the alternatives.
class DirectoryStreams {
 public:
  // Returns false to stop.
  using Visitor = absl::FunctionRef<bool(const DirectoryEntry& entry, size_t index)>;

  DirectoryStreams(size_t max_size, uint64_t digest_key)
      : max_size_(max_size), digest_key_(digest_key) {}

  // Returns the handle of a new stream.
  uint64_t OpenStream() { return ++last_handle_; }
  // Drops the stream's snapshot: when it is closed, or to read it again from the start.
  void ResetStream(uint64_t handle);

  // Whether SetListing must precede VisitEntries from `index`.
  [[nodiscard]] bool NeedsListing(uint64_t handle, size_t index) const;
  // Fails with ESTALE if the stream has read from another listing since its last reset.
  Status SetListing(uint64_t handle, InodeId directory,
                    const std::shared_ptr<const Listing>& listing);
  // Visits the entries from `first_index` on. "." has index 0 and ".." index 1.
  void VisitEntries(uint64_t handle, size_t first_index, Visitor visit);
  // Includes "." and "..". Requires SetListing.
  [[nodiscard]] size_t GetEntryCount(uint64_t handle) const {
    return snapshots_.at(digests_.at(handle)).entry_count;
  }

  // The bytes of all snapshots that have not been evicted.
  [[nodiscard]] size_t GetSize() const { return size_; }

 private:
  struct DirectorySnapshot {
    size_t stream_count = 0;
    size_t entry_count = 0;
    // Each holds the same number of entries, except for the last. Empty after an eviction.
    std::vector<Bytes> pages;
    // Valid unless `pages` is empty.
    std::list<uint64_t>::iterator eviction_position;
  };

  // Returns the digest of the snapshot, which is now in memory.
  uint64_t AddSnapshot(InodeId directory, const Listing& listing);
  void EvictSnapshot(DirectorySnapshot& snapshot);

  const size_t max_size_;
  const uint64_t digest_key_;
  size_t size_ = 0;
  uint64_t last_handle_ = 0;
  // By handle, for the streams that have a snapshot.
  absl::flat_hash_map<uint64_t, uint64_t> digests_;
  absl::flat_hash_map<uint64_t, DirectorySnapshot> snapshots_;
  // Digests. The first is evicted next.
  std::list<uint64_t> eviction_order_;
  // Requests that share a listing encode it once.
  std::weak_ptr<const Listing> last_listing_;
  uint64_t last_digest_ = 0;
};

}  // namespace diskbound
