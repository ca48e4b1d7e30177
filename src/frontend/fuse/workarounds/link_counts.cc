#include "frontend/fuse/workarounds/link_counts.h"

#include "node/cache/pending_replies.h"

namespace diskbound {

void LinkCounts::BeginRemoval(KernelInode inode, uint32_t link_count, pid_t thread_id) {
  removals_.Erase(inode.id);
  if (link_count > 1) {
    removals_.Insert(inode.id, {++removal_count_, link_count, thread_id, inode.node_id});
  }
}

void LinkCounts::EndRemoval(InodeId inode) {
  if (Removal* const removal = removals_.Find(inode)) {
    removal->is_answered = true;
  }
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
  const Removal* const removal = removals_.Find(attributes.id);
  const bool may_be_committed = removal != nullptr && attributes.link_count < removal->link_count;
  return attributes.link_count + (may_be_committed ? 1 : 0);
}

}  // namespace diskbound
