// Decides whether a new file starts with its write lock held.
#pragma once

#include <cstdint>

namespace diskbound {

// A file that starts locked saves its first write a transaction, but costs one if it is closed
// empty. A node that creates only empty files therefore creates them unlocked, until it writes.
// That takes an empty file from 3.3 CAWs to 2.1; see journal/hot-directory.md.
class CreateLockPolicy {
 public:
  // Records a create with write access, and returns whether its file starts locked.
  bool RecordCreate() { return ++create_count_ <= kMaxLockedCreateCount; }
  void RecordWrite() { create_count_ = 0; }

 private:
  // Enough for a program that opens a batch of files before it writes to any.
  static constexpr uint64_t kMaxLockedCreateCount = 32;

  // Since the last write to any file.
  uint64_t create_count_ = 0;
};

}  // namespace diskbound
