// Keeps the kernel from counting the removal of a hard link twice.
#pragma once

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "base/runtime.h"
#include "node/api/types.h"
#include "node/cache/cached_file.h"
#include "node/cache/kernel.h"

namespace diskbound {

// After the reply to an UNLINK or RENAME, its thread decrements the kernel's link count. If another
// reply has already given the kernel the new count, that can reach 0, and link(2) then fails with
// ENOENT without a request. So replies keep the old count until the decrement.
class LinkCounts {
 public:
  LinkCounts(Runtime& runtime, Kernel& kernel) : runtime_(runtime), kernel_(kernel) {}

  // Records a request that removes a link of `inode`, which has `link_count` links before it.
  void BeginRemoval(KernelInode inode, uint32_t link_count, pid_t thread_id);
  // Precedes the reply to that request.
  void EndRemoval(InodeId inode);

  // Returns when the kernel has applied the replies to the removals of `inode` so far.
  Task<> WaitForDecrement(InodeId inode);
  // Returns the link count for a reply with `attributes`, after WaitForDecrement.
  uint32_t GetReplyLinkCount(const Attributes& attributes);

 private:
  struct Removal {
    uint64_t sequence_number = 0;
    uint32_t link_count = 0;
    pid_t thread_id = 0;
    uint64_t node_id = 0;
    bool is_answered = false;
    // As PendingReply::lock_call, for all waiters.
    KernelCallPointer lock_call{};
  };

  Task<> PassInodeLock(KernelInode inode, KernelCallPointer call);

  Runtime& runtime_;
  Kernel& kernel_;
  uint64_t removal_count_ = 0;
  // The kernel's inode lock allows one at a time.
  BoundedCache<InodeId, Removal> removals_{kThreadHistorySize};
};

}  // namespace diskbound
