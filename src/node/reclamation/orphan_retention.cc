#include "node/reclamation/orphan_retention.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/reclamation/orphan_size.h"
#include "node/versions/epoch_reader.h"
#include "node/versions/retention_list.h"

namespace diskbound {
namespace {

// Moves the orphans of the list with the head at `address` to `queue`, while that has room.
Task<Status> EmptyRetentionList(TransactionRunner& runner, const Membership& membership,
                                OrphanQueueWriter& queue, const RemovedTrees& trees,
                                RecordAddress address) {
  // The first attempt may use a stale queue record. After that, a peer is emptying this list.
  constexpr int kMaxAttemptCount = 2;
  // An append takes a round trip per node of the list, and meanwhile blocks the checkpoints that
  // this node's calls need. A pause of this many times its duration follows it.
  constexpr int kPauseFactor = 8;
  // Unlinks keep the other half, or in a small queue as much as they need.
  const size_t capacity = runner.GetSuperblock().orphan_record_count * OrphanQueue::kCapacity;
  // Removed trees may be waiting for this list's blocks, so the halves are those of what they
  // leave.
  const size_t max_count = std::min(
      capacity, std::max((capacity + trees.GetQueuedCount()) / 2, 2 * OrphanQueue::kCapacity));
  const auto take_orphans = [&](Transaction& transaction) -> Task<Result<std::vector<InodeBlock>>> {
    transaction.SetVersioning(Transaction::Versioning::kNone);
    if (transaction.GetAttempt() >= kMaxAttemptCount) {
      co_return std::vector<InodeBlock>();
    }
    co_return co_await TakeFromRetention(runner, transaction, address,
                                         max_count - std::min(max_count, queue.GetCount()));
  };
  for (size_t count = 1; count > 0;) {
    const Instant start_time = runner.GetRuntime().Now();
    CO_ASSIGN_OR_RETURN(count, co_await queue.Append(take_orphans));
    if (!membership.IsUnderPressure()) {
      co_await runner.GetChannel().Sleep(
          std::min<Duration>((runner.GetRuntime().Now() - start_time) * kPauseFactor,
                             runner.GetSuperblock().GetHeartbeatInterval()));
    }
  }
  co_return Status();
}

Task<> EmptyRetentionLists(TransactionRunner& runner, const Membership& membership,
                           OrphanQueueWriter& queue, const RemovedTrees& trees,
                           BlockPointer retention) {
  const auto heads =
      co_await runner.GetReader().ReadRange(retention.GetAddress(), kSectorsPerBlock);
  const size_t first_index = runner.GetRuntime().GenerateRandom(kSectorsPerBlock);
  for (size_t step = 0; heads && step < kSectorsPerBlock; ++step) {
    const RecordVersion& head = *(*heads)[(first_index + step) % kSectorsPerBlock];
    if (DecodeBody<RetentionHead>(head.body).value_or(RetentionHead()).first_block != kNoBlock) {
      CountBranch("snapshot.list_emptied");
      // The next heartbeat repeats a step that has failed.
      std::ignore = co_await EmptyRetentionList(runner, membership, queue, trees, head.address);
    }
  }
}

}  // namespace

Task<Result<std::optional<BlockPointer>>> RetentionBatch::FindRetention(
    const RecordVersion& version) {
  const std::optional<Inode> inode = DecodeBody<Inode>(version.body);
  if (!inode || inode->link_count != 0 || !coverage_.MayCoverOrphan(*inode)) {
    co_return std::nullopt;
  }
  if (EpochGate& gate = runner_.GetEpochGate(); inode->former_epoch > coverage_.GetEpoch()) {
    // A cancelled cut has left this node's journal unsealed, or it has not noticed the seal.
    CO_RETURN_IF_ERROR(co_await gate.ReadRecord());
    if (gate.GetEpoch() < inode->former_epoch) {
      co_return ReportDamage(version.address.sector, "the orphan names a future epoch");
    }
    CO_RETURN_IF_ERROR(co_await gate.WaitUntilOpen());
    co_return MakeError(ErrorKind::kRestart);
  }
  const CatalogPointer catalog = coverage_.GetCatalog();
  if (!catalog) {
    co_return MakeDamageError(ErrorKind::kCorruption,
                              GetCatalogAddress(runner_.GetSuperblock()).sector,
                              "the catalog of snapshots is damaged");
  }
  const ProjectMembership membership = GetFormerMembership(*inode);
  const SnapshotEntry* snapshot =
      catalog->FindNewestCovering(membership, inode->birth_epoch, inode->former_epoch);
  const SnapshotEntry* const older_snapshot =
      snapshot == nullptr && inode->is_copy
          ? catalog->FindNewestCovering(membership, 0, inode->birth_epoch)
          : nullptr;
  if (older_snapshot != nullptr) {
    CO_ASSIGN_OR_RETURN(const bool is_needed,
                        co_await LeadsToOlderCopies(GetContainingBlock(version.address.sector)));
    snapshot = is_needed ? older_snapshot : nullptr;
  }
  co_return snapshot != nullptr ? std::optional(snapshot->retention) : std::nullopt;
}

Task<Result<bool>> RetentionBatch::LeadsToOlderCopies(BlockNumber block) {
  const Result<std::optional<RecordCopy>> copy = co_await ReadCopyBlock(runner_.GetVolume(), block);
  if (IsDamage(copy)) {
    co_return true;
  }
  CO_RETURN_IF_ERROR(copy);
  if (!*copy || (*copy)->older_copies.empty()) {
    co_return false;
  }
  // A record that has ceased to point to a copy never does so again.
  const Result<RecordVersionPointer> source = co_await runner_.GetReader().Read((*copy)->source);
  if (IsDamage(source)) {
    co_return true;
  }
  CO_RETURN_IF_ERROR(source);
  CountBranch("snapshot.copy_source_read");
  // A copy that was unreadable when the next one was written is the first in that one's list, and
  // the next one may have been unreadable too.
  for (VersionTag tag = (*source)->tag; tag.copy_block != block;) {
    if (tag.epoch <= (*copy)->death_epoch) {
      co_return false;
    }
    const Result<std::optional<RecordCopy>> newer =
        co_await ReadTaggedCopy(runner_.GetVolume(), (*copy)->source, tag);
    if (IsDamage(newer)) {
      co_return true;
    }
    CO_RETURN_IF_ERROR(newer);
    if (!*newer || (*newer)->older_copies.empty() ||
        (*newer)->older_copies.front().epoch >= tag.epoch) {
      co_return false;
    }
    tag = (*newer)->older_copies.front();
  }
  co_return true;
}

Task<Status> RetentionBatch::Finish() {
  for (const auto& [retention, orphans] : orphans_) {
    CountBranch("snapshot.orphans_retained");
    const Result<bool> is_added = co_await AddToRetention(
        transaction_, retention, runner_.GetRuntime().GenerateRandom(kSectorsPerBlock), orphans);
    if (is_added.value_or(false)) {
      continue;
    }
    if (!IsDamage(is_added)) {
      CO_RETURN_IF_ERROR(is_added);
    }
    CO_RETURN_IF_ERROR(co_await coverage_.Refresh());
    if (std::ranges::none_of(coverage_.GetCatalog()->GetSnapshots(), [&](const auto& snapshot) {
          return snapshot.retention == retention && snapshot.state != SnapshotState::kDeleting;
        })) {
      CountBranch("snapshot.retention_found_closed");
      co_return MakeError(ErrorKind::kRestart);
    }
    CO_RETURN_IF_ERROR(co_await AddToAnyRetention(orphans));
  }
  co_return Status();
}

Task<Status> RetentionBatch::AddToAnyRetention(const std::vector<RecordVersionPointer>& orphans) {
  const CatalogPointer catalog = coverage_.GetCatalog();
  for (const SnapshotEntry& snapshot : catalog->GetSnapshots()) {
    const Result<bool> is_added =
        co_await AddToRetention(transaction_, snapshot.retention, /*seed=*/0, orphans);
    if (is_added.value_or(false)) {
      CountBranch("snapshot.other_list_used");
      // A change list would not look for them there.
      co_return co_await runner_.GetEpochGate().RecordUnlistedChange(transaction_.GetEpoch());
    }
    if (!IsDamage(is_added)) {
      CO_RETURN_IF_ERROR(is_added);
    }
  }
  co_return MakeError(ErrorKind::kCorruption,
                      "the retention block of every snapshot is damaged; create or delete one");
}

Task<> CoveredOrphans::CollectOrphans(std::vector<QueuedOrphan>& orphans) {
  constexpr size_t kConcurrency = 32;
  constexpr int64_t kMaxHeartbeatCount = 16;
  if (!coverage_.MayCover()) {
    co_return;
  }
  const std::vector<QueuedOrphan> candidates = std::exchange(orphans, {});
  const Instant due_time = runner_.GetRuntime().Now() +
                           runner_.GetSuperblock().GetHeartbeatInterval() * kMaxHeartbeatCount;
  std::ignore = co_await ForEachConcurrently(
      candidates, kConcurrency, [&](QueuedOrphan orphan) -> Task<Status> {
        const std::optional<Inode> inode =
            co_await ReadOrphanHint(runner_.GetReader(), orphan.inode);
        orphan.is_probably_covered =
            inode && coverage_.FindNewestEpoch(GetFormerMembership(*inode), inode->birth_epoch,
                                               inode->former_epoch);
        if (orphan.is_probably_covered && orphan.slot == membership_.GetSlotIndex()) {
          records_.try_emplace(orphan.record, CollectedRecord{due_time})
              .first->second.orphans.push_back(orphan);
        } else {
          orphans.push_back(orphan);
        }
        co_return Status();
      });
}

std::vector<QueuedOrphan> CoveredOrphans::TakeDueOrphans() {
  const bool takes_all = membership_.IsUnderPressure() ||
                         records_.size() > runner_.GetSuperblock().orphan_record_count / 4;
  std::vector<QueuedOrphan> orphans;
  std::erase_if(records_, [&](const auto& pair) {
    const CollectedRecord& record = pair.second;
    const bool is_due = takes_all || record.orphans.size() >= OrphanQueue::kCapacity ||
                        record.due_time <= runner_.GetRuntime().Now();
    if (is_due) {
      orphans.insert(orphans.end(), record.orphans.begin(), record.orphans.end());
    }
    return is_due;
  });
  return orphans;
}

Task<> RunRetentionSweeper(TransactionRunner& runner, Membership& membership, Coverage& coverage,
                           OrphanQueueWriter& queue, const RemovedTrees& trees) {
  constexpr uint64_t kHeartbeatsPerRefresh = 10;
  for (uint64_t count = 1; co_await membership.WaitForHeartbeat(); ++count) {
    // A node learns of the first snapshot from its cut.
    const bool has_snapshots =
        !coverage.GetCatalog() || !coverage.GetCatalog()->GetSnapshots().empty();
    if (has_snapshots && count % kHeartbeatsPerRefresh == 0) {
      std::ignore = co_await coverage.Refresh();
    }
    if (const CatalogPointer catalog = coverage.GetCatalog()) {
      for (const SnapshotEntry& snapshot : catalog->GetSnapshots()) {
        if (snapshot.state == SnapshotState::kDeleting) {
          co_await EmptyRetentionLists(runner, membership, queue, trees, snapshot.retention);
        }
      }
    }
  }
}

}  // namespace diskbound
