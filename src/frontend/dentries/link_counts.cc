#include "frontend/dentries/link_counts.h"

#include <sys/stat.h>

#include "frontend/kernel/pending_replies.h"

namespace diskbound {

void LinkCounts::BeginRemoval(KernelInode inode, const EntryName& entry, uint32_t link_count,
                              pid_t thread_id) {
  removals_.Insert(inode.id, {++removal_count_, link_count, thread_id, inode.node_id, entry});
}

void LinkCounts::EndRemoval(InodeId inode, bool has_succeeded) {
  if (!has_succeeded) {
    removals_.Erase(inode);
  } else if (Removal* const removal = removals_.Find(inode)) {
    removal->is_answered = true;
  }
}

void LinkCounts::RecordLookup(const EntryName& entry, const Attributes& attributes) {
  Removal* const removal = S_ISDIR(attributes.mode) ? nullptr : removals_.Find(attributes.id);
  if (removal != nullptr &&
      (entry.directory != removal->entry.directory || entry.name != removal->entry.name)) {
    removal->link_count = std::max(removal->link_count, 2U);
  }
}

void LinkCounts::ForgetInode(KernelInode inode) {
  if (const Removal* const removal = removals_.Find(inode.id);
      removal != nullptr && removal->node_id == inode.node_id) {
    removals_.Erase(inode.id);
  }
}

bool LinkCounts::MayRaiseLinkCount(InodeId inode) {
  const Removal* const removal = removals_.Find(inode);
  return removal != nullptr && removal->link_count > 1;
}

Task<> LinkCounts::PassInodeLock(KernelInode inode, KernelCallPointer call) {
  call->has_ended = (co_await kernel_.PassInodeLock(inode, call->thread_id)).has_value();
}

Task<> LinkCounts::WaitForDecrement(InodeId inode) {
  Removal* removal = removals_.Find(inode);
  if (removal == nullptr || !removal->is_answered) {
    co_return;
  }
  const uint64_t sequence_number = removal->sequence_number;
  PendingReply reply = {.thread_id = removal->thread_id, .lock_call = removal->lock_call};
  // A thread that has returned can be runnable and get no CPU time. It holds the inode lock until
  // the decrement.
  if (!reply.lock_call && IsReplyPending(kernel_, reply)) {
    reply.lock_call = removal->lock_call = std::make_shared<KernelCall>();
    runtime_.Spawn(PassInodeLock({inode, removal->node_id}, reply.lock_call));
  }
  while (IsReplyPending(kernel_, reply)) {
    co_await runtime_.Sleep(kKernelPollInterval);
  }
  removal = removals_.Find(inode);
  if (removal != nullptr && removal->sequence_number == sequence_number) {
    removals_.Erase(inode);
  }
}

uint32_t LinkCounts::GetReplyLinkCount(const Attributes& attributes) {
  Removal* const removal = removals_.Find(attributes.id);
  if (removal == nullptr) {
    return attributes.link_count;
  }
  removal->link_count = std::max(removal->link_count, attributes.link_count);
  // The removal of an only link is meant to take the kernel's count to 0.
  const bool may_be_committed =
      removal->link_count > 1 && attributes.link_count < removal->link_count;
  return attributes.link_count + (may_be_committed ? 1 : 0);
}

}  // namespace diskbound
