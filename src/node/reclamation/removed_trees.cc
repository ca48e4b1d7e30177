#include "node/reclamation/removed_trees.h"

#include "base/coverage.h"

namespace diskbound {

RemovedTrees::RemovedTrees(WriteChannel& channel, const OrphanQueueWriter& queue)
    : channel_(channel),
      queue_(queue),
      capacity_(channel.GetVolume().GetSuperblock().orphan_record_count * OrphanQueue::kCapacity),
      changed_(channel.GetVolume().GetRuntime()) {}

void RemovedTrees::UpdateTree(RemovedTree& tree, absl::FunctionRef<void()> change) {
  const auto add_to_counts = [&](int64_t sign) {
    if (tree.is_in_own_queue && !tree.has_ended) {
      (tree.is_stalled ? stalled_count_ : active_count_) += sign;
      unexpanded_count_ += tree.is_stalled || tree.is_expanded ? 0 : sign;
    }
  };
  add_to_counts(-1);
  change();
  add_to_counts(1);
  NotifyWaiters();
}

bool RemovedTrees::TryStartTree(InodeId id, int64_t priority) {
  RemovedTreePointer& tree = trees_[id.block];
  if (!tree) {
    tree = std::make_shared<RemovedTree>();
  } else if (!tree->retry_time || *tree->retry_time > channel_.GetVolume().GetRuntime().Now()) {
    return !tree->retry_time;
  }
  UpdateTree(*tree, [&] {
    *tree = {.id = id,
             .priority = priority,
             .is_in_own_queue = queue_.ContainsOrphan({id.block}),
             .is_stalled = tree->is_stalled};
  });
  new_trees_.push_back(tree);
  return true;
}

Status RemovedTrees::AddQueuedTree(InodeId id) {
  return TryStartTree(id, --min_priority_)
             ? Status()
             : MakeError(ErrorKind::kCorruption, "the removal of its entries has failed");
}

void RemovedTrees::AddDetachedTree(InodeId id) {
  // Another node may have finished or spilled the tree that had this block.
  if (const auto previous = trees_.find(id.block); previous != trees_.end()) {
    RecordEnd(*RemovedTreePointer(previous->second));
  }
  TryStartTree(id, ++max_priority_);
}

void RemovedTrees::AddTopDirectory(InodeId id) {
  AddDetachedTree(id);
  if (const Volume& volume = channel_.GetVolume(); active_count_ <= GetMaxActiveCount() / 8) {
    trees_.at(id.block)->start_time =
        volume.GetRuntime().Now() + 3 * volume.GetSuperblock().GetHeartbeatInterval();
  }
}

void RemovedTrees::RecordExpansion(RemovedTree& tree) {
  UpdateTree(tree, [&] { tree.is_expanded = true; });
}

void RemovedTrees::RecordStall(RemovedTree& tree) {
  UpdateTree(tree, [&] { tree.is_stalled = true; });
}

void RemovedTrees::RecordFailure(RemovedTree& tree) {
  const Volume& volume = channel_.GetVolume();
  tree.retry_time = volume.GetRuntime().Now() + volume.GetSuperblock().lease_period;
  RecordStall(tree);
}

void RemovedTrees::RecordEnd(RemovedTree& tree) {
  if (!tree.has_ended) {
    UpdateTree(tree, [&] { tree.has_ended = true; });
    trees_.erase(BlockNumber(tree.id.block));
  }
}

bool RemovedTrees::IsRunning(InodeBlock inode) const {
  const auto entry = trees_.find(inode.block);
  return entry != trees_.end() && !entry->second->retry_time;
}

size_t RemovedTrees::GetMaxActiveCount() const {
  // With fewer, a spill would gain no entry.
  constexpr size_t kMinCount = 8;
  return std::max(kMinCount, (capacity_ - std::min(capacity_, stalled_count_)) / 3);
}

size_t RemovedTrees::GetFreeCount() const {
  return GetMaxActiveCount() - std::min(GetMaxActiveCount(), active_count_ + reserved_count_);
}

void RemovedTrees::RemoveReservations(size_t count) {
  CHECK(reserved_count_ >= count);
  reserved_count_ -= count;
  NotifyWaiters();
}

Task<Status> RemovedTrees::ReserveTopDirectory() {
  // A large tree keeps GetFreeCount at 0, so these calls have a further quarter.
  while (active_count_ + reserved_count_ >= GetMaxActiveCount() * 5 / 4 ||
         stalled_count_ >= capacity_ * 3 / 4) {
    CountBranch("tree_removal.call_waited");
    if (channel_.IsRevoked()) {
      co_return MakeError(ErrorKind::kRevoked);
    }
    CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
    co_await changed_.WaitFor(channel_.GetVolume().GetSuperblock().GetHeartbeatInterval());
  }
  AddReservations(1);
  co_return Status();
}

bool RemovedTrees::NeedsSpill() const {
  const size_t max_count = GetMaxActiveCount();
  // Expanded trees end by themselves, unless release 0.4.0 has filled the queue with them.
  return active_count_ >= max_count &&
         (unexpanded_count_ > max_count / 2 || active_count_ > max_count * 3 / 2);
}

std::vector<RemovedTreePointer> RemovedTrees::SelectSpilledTrees() const {
  if (!NeedsSpill()) {
    return {};
  }
  std::vector<RemovedTreePointer> selected;
  for (const auto& [block, tree] : trees_) {
    if (tree->is_in_own_queue && (!tree->is_stalled || !tree->is_expanded)) {
      selected.push_back(tree);
    }
  }
  std::ranges::sort(selected, {}, [](const RemovedTreePointer& tree) {
    return std::tuple(!tree->is_stalled, tree->is_expanded, tree->priority);
  });
  selected.resize(selected.size() - GetMaxActiveCount() * 3 / 4);
  return selected;
}

}  // namespace diskbound
