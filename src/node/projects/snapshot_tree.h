// Reads the inodes and directories below `.snapshots`, whose ids format/snapshot_ids.h defines.
#pragma once

#include <map>

#include "format/snapshot_ids.h"
#include "node/catalog/catalog_store.h"
#include "node/projects/lost_versions.h"

namespace diskbound {

// Checks no permissions, waits for no peer and writes nothing. A call fails with ESTALE if its
// snapshot has been deleted, and with EXDEV for the entries of a nested project's root, which the
// snapshot does not contain.
class SnapshotTree {
 public:
  struct NamedInode {
    // Zero for a missing name.
    InodeId live_id;
    // Has only the file type unless the inode has been read.
    Inode inode;
    bool is_nested_project = false;
  };

  SnapshotTree(Volume& volume, RecordReader& reader, CatalogReader& catalog,
               SessionManager& sessions)
      : volume_(volume),
        reader_(reader),
        catalog_(catalog),
        lost_versions_(reader, catalog, sessions) {}

  // Returns the id of `.snapshots` in the live `directory`, or fails with ENOENT.
  Task<Result<InodeId>> FindSnapshotDirectory(InodeId directory);

  // The times of a directory are those that stat(2) shows, and its `parent` is a snapshot's id.
  Task<Result<Inode>> ReadInode(InodeId id);
  Task<Result<InodeId>> FindEntry(InodeId directory, std::string name);
  Task<Result<std::vector<DirectoryEntry>>> ReadEntries(InodeId directory);
  // Like FindEntry and, with `reads_inodes`, ReadInode for each of `names`, in a few round trips.
  // The name "." is `directory`, which must not be `.snapshots`.
  Task<Result<std::vector<NamedInode>>> FindEntries(InodeId directory,
                                                    std::span<const std::string> names,
                                                    bool reads_inodes);

  // For a failed read of a block that the inode `id` points to. A mismatch is damage only if the
  // snapshot still exists.
  Task<Error> ClassifyBlockError(InodeId id, Error error);

 private:
  // The records that one call reads from a snapshot. Once a deletion has started, their copies may
  // be missing, so their values count only if the snapshot exists after the last read.
  struct Pass {
    SnapshotEntry snapshot;
    // The live id of the project's root.
    InodeId root;
    std::map<RecordAddress, Bytes> unconfirmed_bodies;
    // A directory's times were missing, which a deletion of the snapshot can also cause.
    bool has_substituted_times = false;
    // The directory whose entries the call reads has been rebuilt, so its seals hide no name.
    bool is_directory_replaced = false;
  };
  // The sector, and the allocation id that a snapshot's inode id would have.
  using RecordKey = std::pair<SectorNumber, uint64_t>;

  // The snapshots of one index for which this node has issued ids.
  struct IndexUse {
    BlockPointer first_retention;
    bool is_reused = false;
  };

  static constexpr size_t kBodyCacheSize = 16384;

  static RecordKey GetKey(const Pass& pass, RecordAddress address) {
    return {address.sector, address.allocation_id ^ pass.snapshot.retention.allocation_id};
  }

  Task<Result<Pass>> BeginPass(InodeId id);
  // Returns the id of the inode `live_id` in `snapshot`, for a caller that may keep it.
  InodeId IssueId(InodeId live_id, const SnapshotEntry& snapshot);
  // Whether `id` may have been issued for an earlier snapshot with the index of `snapshot`.
  bool MayBeOfEarlierSnapshot(InodeId id, const SnapshotEntry& snapshot);
  // Returns `result`, or the error that replaces it.
  template <typename Value>
  Task<Result<Value>> EndPass(Pass& pass, Result<Value> result);
  // With `searches_copies`, a damaged record does not hide a version that has a copy.
  Task<Result<Bytes>> ReadBody(Pass& pass, RecordAddress address, bool searches_copies = true);
  static Result<LeafBucket> DecodeLeaf(const Pass& pass, RecordAddress address, const Bytes& body);
  // These take and return live ids.
  Task<Result<Inode>> ReadVersion(Pass& pass, InodeId id, bool reads_times);
  Task<Status> CheckContainsEntries(Pass& pass, InodeId directory);
  Task<Result<InodeId>> SearchTrie(Pass& pass, InodeId directory, std::string_view name);
  // Sets the `live_id` of the elements of `found` at `indexes`, whose `names` belong below
  // `address`.
  Task<Status> SearchSubtrie(Pass& pass, RecordAddress address, size_t depth,
                             std::span<const std::string> names, std::vector<size_t> indexes,
                             std::span<NamedInode> found);
  Task<Result<std::vector<DirectoryEntry>>> ReadTrie(Pass& pass, InodeId directory);

  // For `.snapshots` itself.
  [[nodiscard]] Inode MakeSnapshotDirectoryInode(InodeId id) const;
  Task<Result<std::vector<DirectoryEntry>>> ListSnapshots(InodeId id);

  Volume& volume_;
  RecordReader& reader_;
  CatalogReader& catalog_;
  LostVersionFinder lost_versions_;
  BoundedCache<RecordKey, Bytes> bodies_{kBodyCacheSize};
  absl::flat_hash_map<SnapshotIndex, IndexUse> index_uses_;
  // The snapshot of each recently issued id with a reused index.
  BoundedCache<InodeId, BlockPointer> issued_ids_{kBodyCacheSize};
};

}  // namespace diskbound
