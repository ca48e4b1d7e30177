// Lets the rename of a publish advance the file's change time without writing its inode.
#pragma once

#include "base/bounded_cache.h"
#include "base/runtime.h"
#include "format/inode_records.h"

namespace diskbound {

// The first fsync of a new file writes the inode anyway, and stores a change time slightly in the
// future. That time also serves for one rename, provided that it is still in the future and has not
// been reported. journal/rename-change-time.md has the alternatives.
class PostdatedTimes {
 public:
  static constexpr Duration kOffset = std::chrono::milliseconds(250);

  // Returns the change time that an fsync at `now` is to store in the file `id`.
  int64_t AssignTime(InodeId id, int64_t now) { return times_.Insert(id, now + kOffset.count()); }
  // Call it when the change time of `id` has been reported, or used by a rename.
  void Invalidate(InodeId id) { times_.Erase(id); }
  // Whether a rename at `now` may leave the file's stored `change_time` as it is.
  bool CoversRename(InodeId id, int64_t change_time, int64_t now) {
    const int64_t* const time = times_.Find(id);
    return time != nullptr && *time == change_time && change_time > now;
  }

 private:
  // A missing entry costs a rename one CAW.
  BoundedCache<InodeId, int64_t> times_{1024};
};

}  // namespace diskbound
