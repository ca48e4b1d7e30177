#include "frontend/fuse/workarounds/link_counts.h"

#include "node/cache/pending_replies.h"

namespace diskbound {

void LinkCounts::BeginRemoval(InodeId inode, uint32_t link_count, pid_t thread_id) {
  removals_.Erase(inode);
  if (link_count > 1) {
    removals_.Insert(inode, {++removal_count_, link_count, thread_id});
  }
}

void LinkCounts::EndRemoval(InodeId inode) {
  if (Removal* const removal = removals_.Find(inode)) {
    removal->is_answered = true;
  }
}

Task<> LinkCounts::WaitForDecrement(InodeId inode) {
  const Removal* removal = removals_.Find(inode);
  if (removal == nullptr || !removal->is_answered) {
    co_return;
  }
  const uint64_t sequence_number = removal->sequence_number;
  for (PendingReply reply = {removal->thread_id}; IsReplyPending(kernel_, reply);) {
    co_await runtime_.Sleep(kKernelPollInterval);
  }
  removal = removals_.Find(inode);
  if (removal != nullptr && removal->sequence_number == sequence_number) {
    removals_.Erase(inode);
  }
}

uint32_t LinkCounts::GetReplyLinkCount(const Attributes& attributes) {
  const Removal* const removal = removals_.Find(attributes.id);
  return std::max(attributes.link_count, removal != nullptr ? removal->link_count : 0);
}

}  // namespace diskbound
