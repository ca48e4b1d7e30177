// Confirms that a file's `parent` has its entry. A repair cannot update an unreadable inode that it
// moves, and the repairs of release 0.4.0 updated no file.
#pragma once

#include "node/transaction/record_reader.h"

namespace diskbound {

// Serves one epoch, like ProjectResolver: the entry counts if it existed at any time in that epoch.
class EntryVerifier {
 public:
  explicit EntryVerifier(RecordReader& reader)
      : reader_(reader), start_time_(reader.AdvanceClock()) {}

  // For the file `id`, whose value `inode` has one link and `identifies_entry`. Returns false also
  // after a concurrent rename, and if a bucket is damaged.
  Task<Result<bool>> IsInParent(InodeId id, const Inode& inode);

 private:
  static constexpr size_t kFileCacheSize = 65536;

  // With `allows_cached`, it uses cached interior buckets, and a leaf that was read in this epoch.
  Task<Result<bool>> SearchParent(InodeId id, const Inode& inode, bool allows_cached);

  RecordReader& reader_;
  // On the clock of `reader_`.
  const uint64_t start_time_;
  // By file and directory. One read of a leaf confirms all its files.
  BoundedCache<std::pair<InodeId, InodeId>, bool> results_{kFileCacheSize};
};

// Whether `address` may be read. The `parent` of an attempt that will miscompare can be the XOR of
// three directories.
bool IsOnDevice(const Volume& volume, RecordAddress address);

}  // namespace diskbound
