#include "node/space/space_wait.h"

#include "base/coverage.h"
#include "node/space/late_bodies.h"
#include "node/space/orphan_scan.h"

namespace diskbound {

Task<Result<SpaceSummary>> SpaceWait::Poll() {
  CountBranch("allocator.waited_for_space");
  membership_.SignalUrgentPressure();
  if (!co_await membership_.WaitForHeartbeat()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  // A node that leaves closes its files, and the orphans' owners need a grace period to notice
  // that.
  if (!grace_period_ || membership_.HasMembershipChanged(*grace_period_)) {
    ownerless_queues_ = FindOwnerlessQueues(membership_.GetTable());
    grace_period_ = co_await membership_.StartGracePeriod();
    for (const SlotIndex index : membership_.GetTable().GetIndexes()) {
      start_report_numbers_[index] = membership_.GetTable()[index].value.heartbeat_count;
    }
  }
  // Evaluated before the read, because `summary` must be more recent than the end of
  // `grace_period_`. An unresponsive node may have freed blocks since its last heartbeat.
  const bool has_grace_period_ended = grace_period_ && membership_.HasEnded(*grace_period_);
  CO_ASSIGN_OR_RETURN(SpaceSummary summary, co_await monitor_.ReadSummary());
  used_block_count_ = summary.usage.block_count;
  deficit_ = std::max<uint64_t>(get_deficit_(summary), 1);
  is_final_ = has_grace_period_ended && !MayCoverDeficit(summary);
  // A collector can lower a queue's count before it reports its usage, which takes a grace period.
  if (summary.ownerless_queues != ownerless_queues_) {
    CountBranch("allocator.grace_period_restarted_for_ownerless_queue");
    grace_period_.reset();
    is_final_ = false;
  }
  if (is_final_) {
    CO_ASSIGN_OR_RETURN(const bool has_frees, co_await HasOwnerlessFrees(summary));
    is_final_ = !has_frees;
  }
  co_return summary;
}

Task<Status> SpaceWait::CheckCanContinue() {
  if (is_final_) {
    CO_ASSIGN_OR_RETURN(is_final_, co_await IsStillFull());
  }
  if (is_final_) {
    CountBranch("allocator.no_space");
    co_return MakeError(ENOSPC);
  }
  // Not ENOSPC: programs treat that as permanent, and a commit would discard its writes.
  if (timer_.GetElapsedTime() > runner_.GetVolume().GetSuperblock().lease_period) {
    CountBranch("allocator.space_wait_expired");
    co_return MakeError(ErrorKind::kUnavailable,
                        "pending frees did not complete within the lease period");
  }
  co_return Status();
}

bool SpaceWait::MayCoverDeficit(const SpaceSummary& summary) const {
  uint64_t block_count = std::max<int64_t>(used_block_count_ - summary.usage.block_count, 0);
  for (const auto& [slot, frees] : summary.pending_frees) {
    // An open orphan can outgrow its estimate, so those from before this wait must have been freed.
    if (static_cast<int32_t>(frees.report_number - start_report_numbers_.at(slot)) <= 0) {
      return true;
    }
    block_count += frees.block_count;
  }
  return summary.has_unknown_frees || block_count >= deficit_;
}

Task<Result<bool>> SpaceWait::IsStillFull() {
  const Volume& volume = runner_.GetVolume();
  const Instant start = volume.GetRuntime().Now();
  CO_ASSIGN_OR_RETURN(const SpaceSummary summary, co_await monitor_.ReadSummary());
  // After a takeover, the summary counts this incarnation's usage twice.
  CO_RETURN_IF_ERROR(co_await runner_.ConfirmJournal());
  co_return !MayCoverDeficit(summary) &&
      volume.GetRuntime().Now() - start <= volume.GetSuperblock().GetHeartbeatInterval();
}

Task<Result<bool>> SpaceWait::HasOwnerlessFrees(const SpaceSummary& summary) {
  if (summary.ownerless_queues.empty()) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const absl::flat_hash_set<BlockNumber> open_files,
                      co_await membership_.ReadOpenFiles());
  const size_t retained_count = retained_orphans_.size();
  for (const auto& [slot, orphan_count] : summary.ownerless_queues) {
    CO_ASSIGN_OR_RETURN(const std::vector<QueuedOrphan> orphans,
                        co_await ReadOrphanQueue(runner_, slot));
    // The node that freed the missing orphans may not have reported its usage or cleared the
    // region's hint yet. It lowers the slot's count afterwards.
    if (orphans.size() < orphan_count) {
      co_return true;
    }
    uint32_t damaged_count = membership_.GetTable()[slot].value.open_orphan_count;
    for (const QueuedOrphan& orphan : orphans) {
      if (open_files.contains(orphan.inode.block)) {
        continue;
      }
      CO_ASSIGN_OR_RETURN(const bool is_retained, co_await IsRetained(orphan.inode));
      if (!is_retained && damaged_count-- == 0) {
        co_return true;
      }
      // The node that freed its other blocks needs a grace period to report its usage.
      if (retained_orphans_.insert(orphan.inode).second) {
        grace_period_.reset();
      }
    }
  }
  co_return retained_orphans_.size() > retained_count;
}

Task<Result<bool>> SpaceWait::IsRetained(InodeBlock orphan) {
  const Result<RecordVersionPointer> version =
      co_await runner_.GetReader().ReadAnyAllocation(GetFirstSector(orphan.block));
  // The collector counts the damaged orphans.
  if (IsDamage(version)) {
    co_return false;
  }
  CO_RETURN_IF_ERROR(version);
  const std::optional<Inode> inode = DecodeBody<Inode>((*version)->body);
  co_return inode&& AwaitsQuarantineEnd(membership_.GetTable(), *inode);
}

}  // namespace diskbound
