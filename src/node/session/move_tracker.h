// Tells `scrub`, through Slot::move_number, whether its walks may have missed a file.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/bounded_cache.h"
#include "format/node_records.h"

namespace diskbound {

// A move gives an inode that has a name another one in a different leaf. A walk misses a file only
// if the file or one of its ancestors moves during that walk. The first move of a new file is not
// counted, because it publishes that file: it can hide the file from only one of two walks.
class MoveTracker {
 public:
  // Must outlive the last commit of a rename or link.
  class Operation {
   public:
    explicit Operation(MoveTracker& tracker) : tracker_(tracker) {}
    Operation(const Operation&) = delete;
    Operation& operator=(const Operation&) = delete;
    ~Operation();

    // Precedes each attempt to commit a move of `id`.
    void AddMove(InodeId id);

   private:
    MoveTracker& tracker_;
    absl::InlinedVector<InodeId, 2> first_moves_;
    bool is_counted_ = false;
  };

  // `id` is about to get its first name, and is no directory.
  void RecordNewFile(InodeId id) { unmoved_files_.Insert(id, true); }
  // Returns another number than the previous call if a counted move has been running since then.
  uint32_t TakeMoveNumber();

 private:
  // The first move of an older file is counted.
  static constexpr size_t kMinUnmovedFileCount = 28'000;

  BoundedCache<InodeId, bool> unmoved_files_{kMinUnmovedFileCount};
  size_t running_move_count_ = 0;
  bool has_ended_move_ = false;
  uint32_t move_number_ = kFirstMoveNumber;
};

}  // namespace diskbound
