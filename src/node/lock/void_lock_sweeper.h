// Frees the part of the lock reserve that the lock lists of ended incarnations occupy.
#pragma once

#include "node/session/session.h"

namespace diskbound {

// Nothing lists the files that a node has locked. But the reserve lies in the first groups, and the
// block of a lock list names its inode, so reading those groups finds the lists.
class VoidLockSweeper {
 public:
  explicit VoidLockSweeper(Runtime& runtime) : mutex_(runtime, 1) {}

  // Removes the lists in those groups whose locks are all void. That reads up to 256 MiB, so it
  // happens only once per change of the membership. Returns whether a list was freed meanwhile.
  Task<Result<bool>> FreeVoidLists(Session& session);

 private:
  Task<Status> SweepBlocks(Session& session, BlockNumber first_block, uint64_t block_count);

  Semaphore mutex_;
  // GetSlotProgress of each slot before the last complete sweep.
  std::vector<std::pair<Incarnation, int>> swept_membership_;
  uint64_t freed_count_ = 0;
};

}  // namespace diskbound
