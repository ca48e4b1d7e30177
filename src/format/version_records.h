// What snapshots store besides the catalog: copies of records, and the lists that retain orphans.
// docs/internals/snapshots.md describes their use.
#pragma once

#include "format/inode_records.h"

namespace diskbound {

// Each record of a snapshot's retention block is the head of a list of orphans that are linked
// through Inode::retention_links. Changed only by transactions.
struct RetentionHead {
  static constexpr RecordType kType = RecordType::kRetentionHead;
  void Visit(auto& archive) { archive(is_closed, Uint48{first_block}, Uint48{block_count}); }

  // The snapshot is being deleted, so the list only shrinks.
  bool is_closed = false;
  BlockNumber first_block;
  // An estimate of what the orphans own.
  uint64_t block_count = 0;
};

// The value that a record had in the epochs from `birth_epoch` until its change in `death_epoch`.
// It is stored from sector 1 of the block of a garbage inode with `is_copy`, and never changes.
struct RecordCopy {
  // What fits in the block beside the largest body.
  static constexpr size_t kMaxOlderCopyCount = 300;
  void Visit(auto& archive) {
    archive(Uint48{source.sector}, source.allocation_id, directory, birth_epoch, death_epoch,
            LongSequence<Bytes>{body}, LongSequence<decltype(older_copies)>{older_copies});
  }

  RecordAddress source;
  // The directory of a bucket or a directory state, if it is known. For a file, its `parent` if
  // that has been confirmed.
  InodeId directory;
  uint32_t birth_epoch = 0;
  uint32_t death_epoch = 0;
  // Has no deferred intent. It is empty for a value that was lost before a repair.
  Bytes body;
  // The death epoch and the block of each earlier copy that a snapshot needed, oldest first. If
  // the first was unreadable, only it lists those before it.
  std::vector<VersionTag> older_copies;
};

// Returns the sectors that follow the inode in the copy's block.
Bytes EncodeCopy(const RecordCopy& copy, uint64_t volume_key);
// Returns nothing unless `sectors`, which follow the inode in a block, start with a copy.
std::optional<RecordCopy> DecodeCopy(std::span<const uint8_t> sectors, uint64_t volume_key);

// Returns the fields of `inode` that a snapshot shows, and defaults for the others. The last unlink
// does not change the result, apart from the change time.
Inode GetSnapshotFields(Inode inode);

}  // namespace diskbound
