// The last member of each archive, which says what it is a part of. docs/internals/backup.md has
// the layout.
#pragma once

#include <sodium.h>

#include <span>
#include <string>

#include "tools/restore/descriptors.h"

namespace diskbound {

struct SnapshotIdentity {
  bool operator==(const SnapshotIdentity&) const = default;

  // 0 for none.
  uint64_t id = 0;
  std::string name;
};

// Equal in all parts of one backup.
struct BackupIdentity {
  bool operator==(const BackupIdentity&) const = default;

  SnapshotIdentity snapshot;
  // None for a full backup.
  SnapshotIdentity base;
  // See PlanHasher. A reader does not check the value 0.
  uint64_t plan_hash = 0;
  // See ChangeSet::GetTreeHashDifference.
  uint64_t tree_hash_difference = 0;
  uint64_t damaged_buckets = 0;
};

// How much of a backup precedes a position in its archives.
struct BackupPosition {
  // Without the directories that each part repeats.
  uint64_t member_count = 0;
  uint64_t operation_bytes = 0;
};

struct Trailer {
  static constexpr size_t kSize = 4096;
  // The checksum and a newline end the trailer. They and the end of the tar archive are not hashed.
  static constexpr size_t kChecksumSize = 64;
  static constexpr size_t kEndMarkerSize = 1024;
  static constexpr size_t kUnhashedSize = kChecksumSize + 1 + kEndMarkerSize;

  // From the first member on whose ACL record release 0.4.0 would take for another mode.
  static constexpr uint64_t kAclVersion = 2;

  uint64_t version = 1;
  BackupIdentity backup;
  // From 1.
  uint64_t part_number = 1;
  bool is_last_part = false;
  BackupPosition end_position;
  // The size of the tar archive with the members, at the start of the file.
  uint64_t members_size = 0;
  // This part's piece of the encoded operations.
  uint64_t operations_offset = 0;
  uint64_t operations_size = 0;
  std::string previous_checksum;
  std::string checksum;
  // Set by ReadTrailer: the bytes that precede the checksum.
  std::string text;
};

// BLAKE2b with 256 bits, as `b2sum --length 256` computes it.
class PartHasher {
 public:
  PartHasher();
  void AddBytes(std::string_view bytes);
  // Of the bytes so far, in hexadecimal.
  [[nodiscard]] std::string GetChecksum() const;

 private:
  crypto_generichash_state state_{};
};

// Returns the bytes of the trailer that precede its checksum.
std::string EncodeTrailer(const Trailer& trailer);

// Does not verify the checksum. Fails with EBADMSG if `file` does not end with a trailer.
Result<Trailer> ReadTrailer(const OwnedDescriptor& file, uint64_t file_size);

// Fills `buffer` from `offset` on. Fails with EBADMSG if `file` ends before.
Status ReadExactly(const OwnedDescriptor& file, uint64_t offset, std::span<char> buffer);

}  // namespace diskbound
