#include "frontend/dentries/link_counts.h"

#include "frontend/kernel/pending_replies.h"

namespace diskbound {

std::shared_ptr<RemovedLink> LinkCounts::BeginRemoval(KernelInode inode, pid_t thread_id) {
  auto link = std::make_shared<RemovedLink>();
  removals_.Insert(inode.id, {++removal_count_, link, thread_id, inode.node_id});
  return link;
}

Task<> LinkCounts::EndRemoval(KernelInode inode, bool has_succeeded) {
  // Ends a deadlock with a change of the size that waits for the remover's inode lock.
  constexpr Duration kLinkCountTimeout = std::chrono::seconds(1);
  if (!has_succeeded) {
    removals_.Erase(inode.id);
    co_return;
  }
  if (MayRaiseLinkCount(inode.id)) {
    const auto has_ended = std::make_shared<Event>(runtime_);
    runtime_.Spawn(RaiseKernelLinkCount(inode, has_ended));
    co_await has_ended->WaitFor(kLinkCountTimeout);
  }
  if (Removal* const removal = removals_.Find(inode.id)) {
    removal->is_answered = true;
  }
}

Task<> LinkCounts::RaiseKernelLinkCount(KernelInode inode, std::shared_ptr<Event> has_ended) {
  // The kernel discards the reply if another request for the inode overlaps it.
  for (const Removal* removal = removals_.Find(inode.id);
       removal != nullptr && !removal->is_answered && !removal->is_unlinked;
       removal = removals_.Find(inode.id)) {
    if ((co_await kernel_.RefreshLinkCount(inode)).value_or(UINT64_MAX) > 1) {
      break;
    }
  }
  has_ended->Set();
}

void LinkCounts::ForgetInode(KernelInode inode) {
  if (const Removal* const removal = removals_.Find(inode.id);
      removal != nullptr && removal->node_id == inode.node_id) {
    removals_.Erase(inode.id);
  }
}

bool LinkCounts::MayRaiseLinkCount(InodeId inode) {
  const Removal* const removal = removals_.Find(inode);
  return removal != nullptr && removal->link->inode == inode && removal->link->link_count > 1;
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
  // The removal of an only link is meant to take the kernel's count to 0.
  if (!MayRaiseLinkCount(attributes.id)) {
    return attributes.link_count;
  }
  Removal& removal = *removals_.Find(attributes.id);
  removal.is_unlinked |= attributes.link_count == 0;
  const bool may_be_committed = attributes.link_count < removal.link->link_count;
  return attributes.link_count + (may_be_committed ? 1 : 0);
}

}  // namespace diskbound
