// Reads snapshots from a volume that may be damaged, and that nodes may be changing.
#pragma once

#include "format/catalog_records.h"
#include "format/version_records.h"
#include "tools/fsck/volume_reader.h"

namespace diskbound {

struct ReadableSnapshot {
  SnapshotEntry entry;
  InodeId root;
};

// Returns the copy in `block`, or nothing if it holds none.
Task<Result<std::optional<RecordCopy>>> ReadRecordCopy(const Superblock& superblock,
                                                       VolumeReader& reader, BlockNumber block);
// Likewise for the copy to which `tag` of the record at `source` points.
Task<Result<std::optional<RecordCopy>>> ReadRecordCopy(const Superblock& superblock,
                                                       VolumeReader& reader, RecordAddress source,
                                                       VersionTag tag);

class SnapshotReader {
 public:
  SnapshotReader(const Superblock& superblock, VolumeReader& reader)
      : superblock_(superblock), reader_(reader) {}

  // Returns the complete snapshots in the intact pages of the catalog.
  Task<Result<std::vector<ReadableSnapshot>>> ListSnapshots();
  // What ReadRecord has returned for `snapshot` is valid if this returns true afterwards.
  Task<Result<bool>> IsStillComplete(const ReadableSnapshot& snapshot);
  // Like ReadBodyAtEpoch. The result has an empty body if the record or its copy is damaged.
  Task<Result<RecordValue>> ReadRecord(RecordAddress address, uint32_t epoch);

 private:
  Task<Status> RefreshCatalog();
  // Returns an empty body if a copy is missing.
  Task<Result<Bytes>> ReadCopiedBody(RecordAddress address, VersionTag tag, uint32_t epoch);
  Task<Result<Bytes>> GetSnapshotBody(Bytes body, uint32_t epoch);

  const Superblock& superblock_;
  VolumeReader& reader_;
  // `snapshots_` has been read through this value of the catalog's root.
  RecordValue catalog_root_;
  std::vector<ReadableSnapshot> snapshots_;
};

}  // namespace diskbound
