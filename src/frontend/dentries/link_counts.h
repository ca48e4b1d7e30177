// Keeps the kernel from counting the removal of a hard link twice.
#pragma once

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "base/runtime.h"
#include "frontend/kernel/cached_file.h"
#include "frontend/kernel/kernel.h"
#include "node/api/types.h"

namespace diskbound {

// After the reply to an UNLINK or RENAME, its thread decrements the kernel's link count. If that
// reaches 0, link(2) fails with ENOENT without a request. So until the decrement, the kernel's
// count is one more than the inode's count after the commit. That also holds if a peer has moved
// the inode since the kernel's lookup, so that it loses no link.
class LinkCounts {
 public:
  LinkCounts(Runtime& runtime, Kernel& kernel) : runtime_(runtime), kernel_(kernel) {}

  // Records a request that removes a link of `inode`. Returns its EntryName::removed_link.
  std::shared_ptr<RemovedLink> BeginRemoval(KernelInode inode, pid_t thread_id);
  // Precedes the reply to that request.
  Task<> EndRemoval(KernelInode inode, bool has_succeeded);
  // Records that the kernel has evicted `inode`.
  void ForgetInode(KernelInode inode);
  // Whether GetReplyLinkCount can exceed the count of `inode`.
  bool MayRaiseLinkCount(InodeId inode);

  // Returns when the kernel has applied the replies to the removals of `inode` so far.
  Task<> WaitForDecrement(InodeId inode);
  // Returns the link count for a reply with `attributes`, after WaitForDecrement.
  uint32_t GetReplyLinkCount(const Attributes& attributes);

 private:
  struct Removal {
    uint64_t sequence_number = 0;
    std::shared_ptr<RemovedLink> link;
    pid_t thread_id = 0;
    uint64_t node_id = 0;
    bool is_answered = false;
    // A reply has found the inode without links, so the kernel's count cannot exceed 1.
    bool is_unlinked = false;
    // As PendingReply::lock_call, for all waiters.
    KernelCallPointer lock_call{};
  };

  Task<> PassInodeLock(KernelInode inode, KernelCallPointer call);
  Task<> RaiseKernelLinkCount(KernelInode inode, std::shared_ptr<Event> has_ended);

  Runtime& runtime_;
  Kernel& kernel_;
  uint64_t removal_count_ = 0;
  // The kernel's inode lock allows one at a time.
  BoundedCache<InodeId, Removal> removals_{kThreadHistorySize};
};

}  // namespace diskbound
