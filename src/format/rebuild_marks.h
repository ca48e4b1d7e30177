// What the online rebuild of a directory stores in the old directory. Release 0.4.0 ignores both
// marks.
#pragma once

#include "format/inode_records.h"

namespace diskbound {

// Replaces a leaf whose entries have moved to the successor. Any other tombstone of a bucket stands
// for a leaf that was empty.
struct Seal {
  static constexpr RecordType kType = RecordType::kTombstone;
  void Visit(auto& archive) { archive(is_seal); }

  bool is_seal = true;
};

inline bool IsSeal(const Bytes& body) { return DecodeBody<Seal>(body).has_value(); }

// The directory's successor has taken its entry. An inode that was unreadable during the rebuild
// can still name it as its parent. The mark is permanent, and is stored in `device_number`.
inline void MarkAsReplaced(Inode& directory) { directory.device_number = 1; }
inline bool IsReplacedDirectory(const Inode& inode) {
  return S_ISDIR(inode.mode) && inode.device_number != 0;
}

}  // namespace diskbound
