// Finds a snapshot's version of a record whose tag is lost. Each copy names its record, so the
// search reads the orphans that snapshots retain.
#pragma once

#include "node/catalog/catalog_store.h"
#include "node/session/session_manager.h"

namespace diskbound {

// A search ends after half a lease period. `fsck --repair` restores the tags without that limit.
class LostVersionFinder {
 public:
  LostVersionFinder(RecordReader& reader, CatalogReader& catalog, SessionManager& sessions)
      : reader_(reader),
        catalog_(catalog),
        sessions_(sessions),
        mutex_(reader.GetVolume().GetRuntime(), 1) {}

  // Like ReadBodyAtEpoch. Returns nothing if no copy is found.
  Task<Result<std::optional<Bytes>>> FindBody(SnapshotEntry snapshot, RecordAddress address);

 private:
  // The copies that one search has found for a snapshot.
  struct CopyIndex {
    // SnapshotEntry::retention, which identifies the snapshot.
    BlockPointer retention;
    // The index serves the calls that start before this time.
    Instant expiry_time;
    // By the sector of the record.
    absl::flat_hash_map<SectorNumber, BlockNumber> blocks;
  };

  // Both skip what is damaged.
  Task<Status> BuildIndex(const SnapshotEntry& snapshot);
  Task<Status> AddCopies(const SnapshotEntry& snapshot, std::vector<InodeBlock> orphans,
                         Instant deadline);

  RecordReader& reader_;
  CatalogReader& catalog_;
  SessionManager& sessions_;
  // Protects `index_`.
  Semaphore mutex_;
  CopyIndex index_;
};

}  // namespace diskbound
