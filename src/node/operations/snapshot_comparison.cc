// Backups::ListChangeHints.
#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/api/backups.h"
#include "node/membership/slot_table.h"
#include "node/operations/call.h"
#include "node/projects/change_hints.h"
#include "node/projects/copy_search.h"
#include "node/versions/retention_list.h"

namespace diskbound {
namespace {

using backup_protocol::ChangeHint;
using backup_protocol::ChangeHints;
using backup_protocol::ChangeRequest;

// Shared with the steps that clean up after a timeout.
struct HintSearch {
  HintSearch(RecordReader& reader, InodeId root, SnapshotEntry older, SnapshotEntry newer)
      : old_snapshot(std::move(older)),
        new_snapshot(std::move(newer)),
        finder(reader, root, old_snapshot.epoch, new_snapshot.epoch) {}

  const SnapshotEntry old_snapshot;
  const SnapshotEntry new_snapshot;
  ChangeHintFinder finder;
};
using HintSearchPointer = std::shared_ptr<HintSearch>;

Task<Result<CatalogPointer>> ReadCurrentCatalog(Node& node, Session& /*session*/) {
  co_return co_await node.catalog.Read();
}

Task<Result<std::vector<InodeBlock>>> ListUnretainedOrphans(Node& /*node*/, Session& session) {
  co_return co_await ReadUnretainedOrphans(session.GetRunner());
}

Task<Status> CheckChangesAreListed(Node& /*node*/, Session& session, uint32_t old_epoch) {
  // A recovery sets `last_unlisted_epoch` after it has closed the journal, and before it ends.
  CO_ASSIGN_OR_RETURN(const SlotTable slots, co_await ReadSlotTable(session.GetVolume()));
  for (const SlotIndex index : slots.GetIndexes()) {
    if (const Slot& slot = slots[index].value;
        slot.state == SlotState::kRecovering && slot.min_lock_epoch <= old_epoch) {
      co_return MakeError(ENOENT, "the takeover of slot {} has not ended", index);
    }
  }
  CO_ASSIGN_OR_RETURN(const EpochRecord record,
                      co_await session.GetRunner().GetEpochGate().ReadRecord());
  co_return record.last_unlisted_epoch <= old_epoch
      ? Status()
      : MakeError(
            ENOENT,
            "a removal on a full volume, a repair or a takeover has made changes without a record");
}

Task<Status> AddOrphanCopies(Node& node, Session& /*session*/, const HintSearchPointer& search,
                             const std::vector<InodeBlock>& orphans, bool are_retained) {
  co_return co_await ForEachConcurrently(
      orphans, orphans.size(), [&](InodeBlock orphan) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(
            const std::optional<RecordCopy> copy,
            co_await ReadChangedCopy(node.reader, orphan, are_retained, search->old_snapshot,
                                     search->new_snapshot.epoch));
        co_return copy ? co_await search->finder.AddCopy(*copy) : Status();
      });
}

Task<Status> SearchUnretainedOrphans(Node& node, HintSearchPointer search) {
  constexpr size_t kBatchSize = 256;
  CO_ASSIGN_OR_RETURN(const std::vector<InodeBlock> orphans,
                      co_await RunCall<ListUnretainedOrphans>(node, CallType::kQuery));
  for (size_t begin = 0; begin < orphans.size(); begin += kBatchSize) {
    std::vector batch(orphans.begin() + begin,
                      orphans.begin() + std::min(orphans.size(), begin + kBatchSize));
    CO_RETURN_IF_ERROR(co_await RunCall<AddOrphanCopies>(node, CallType::kQuery, search,
                                                         std::move(batch), /*are_retained=*/false));
  }
  co_return Status();
}

Task<Status> SearchRetentionLists(Node& node, HintSearchPointer search, BlockPointer retention) {
  const auto add_orphans = [&](std::vector<InodeBlock> orphans) {
    return RunCall<AddOrphanCopies>(node, CallType::kQuery, search, std::move(orphans),
                                    /*are_retained=*/true);
  };
  std::vector<RecordAddress> heads(kSectorsPerBlock);
  for (size_t index = 0; index < heads.size(); ++index) {
    heads[index] = retention.GetAddress(index);
  }
  co_return co_await ForEachConcurrently(heads, heads.size(), [&](RecordAddress head) {
    return VisitRetentionList(node.reader, head, add_orphans);
  });
}

const SnapshotEntry* FindSameSnapshot(const Catalog& catalog, const SnapshotEntry& snapshot) {
  const SnapshotEntry* const entry = catalog.FindSnapshot(snapshot.index);
  return entry != nullptr && entry->retention == snapshot.retention ? entry : nullptr;
}

// Returns whether `snapshot` is being deleted or is gone. If so, waits until it is gone.
Task<Result<bool>> WaitIfDeleted(Node& node, const SnapshotEntry& snapshot) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const CatalogPointer catalog,
                        co_await RunCall<ReadCurrentCatalog>(node, CallType::kQuery));
    const SnapshotEntry* const entry = FindSameSnapshot(*catalog, snapshot);
    if (entry == nullptr || entry->state != SnapshotState::kDeleting) {
      co_return entry == nullptr;
    }
    co_await node.volume.GetRuntime().Sleep(node.volume.GetSuperblock().lease_period / 20);
  }
}

// A changed record's copy is in the lists of the newest snapshot before its change, of any project.
// The deletion of that snapshot moves it through a queue to the lists of one that is not newer.
Task<Status> SearchCopies(Node& node, HintSearchPointer search, CatalogPointer catalog) {
  for (uint32_t end_epoch = search->new_snapshot.epoch;;) {
    CO_RETURN_IF_ERROR(co_await SearchUnretainedOrphans(node, search));
    const std::vector<SnapshotEntry>& snapshots = catalog->GetSnapshots();
    auto snapshot = snapshots.rbegin();
    Status status;
    for (; snapshot != snapshots.rend(); ++snapshot) {
      if (snapshot->epoch >= search->old_snapshot.epoch && snapshot->epoch < end_epoch) {
        status = co_await SearchRetentionLists(node, search, snapshot->retention);
      }
      if (!status) {
        break;
      }
    }
    if (status) {
      co_return co_await RunCall<CheckChangesAreListed>(node, CallType::kQuery,
                                                        search->old_snapshot.epoch);
    }
    CO_ASSIGN_OR_RETURN(const bool is_deleted, co_await WaitIfDeleted(node, *snapshot));
    if (!is_deleted || snapshot->retention == search->old_snapshot.retention) {
      co_return status;
    }
    CountBranch("change_hints.snapshot_deleted");
    end_epoch = snapshot->epoch + 1;
    CO_ASSIGN_OR_RETURN(catalog, co_await RunCall<ReadCurrentCatalog>(node, CallType::kQuery));
  }
}

Result<SnapshotEntry> GetSnapshotById(const Catalog& catalog, InodeId root, uint64_t id) {
  const ProjectEntry* const project = catalog.FindProject(root);
  for (const SnapshotEntry& entry : catalog.GetSnapshots()) {
    if (project != nullptr && entry.project == project->id && entry.id == id && entry.IsVisible()) {
      return entry;
    }
  }
  return MakeError(ENOENT, "the snapshot with the id {:016x} has been deleted", id);
}

}  // namespace

Task<Result<ChangeHints>> Backups::ListChangeHints(const Credentials& caller, InodeId root,
                                                   ChangeRequest request) {
  const Semaphore::Permit permit = co_await node_.change_hint_permits.Acquire();
  CO_ASSIGN_OR_RETURN(CatalogPointer catalog,
                      co_await RunCall<ReadCurrentCatalog>(node_, CallType::kQuery));
  CO_ASSIGN_OR_RETURN(SnapshotEntry older, GetSnapshotById(*catalog, root, request.first_id));
  CO_ASSIGN_OR_RETURN(SnapshotEntry newer, GetSnapshotById(*catalog, root, request.second_id));
  if (older.epoch > newer.epoch) {
    std::swap(older, newer);
  }
  const auto search = std::make_shared<HintSearch>(node_.reader, root, older, newer);
  const Status status = co_await SearchCopies(node_, search, catalog);
  Result<std::vector<ChangeHint>> hints =
      status ? co_await search->finder.Finish() : tl::unexpected(status.error());
  if (HasErrorKind(hints, ErrorKind::kUnavailable)) {
    co_return tl::unexpected(hints.error());
  }
  CO_ASSIGN_OR_RETURN(catalog, co_await RunCall<ReadCurrentCatalog>(node_, CallType::kQuery));
  CO_RETURN_IF_ERROR(GetSnapshotById(*catalog, root, older.id));
  CO_RETURN_IF_ERROR(GetSnapshotById(*catalog, root, newer.id));
  if (!hints) {
    co_return ChangeHints{.failure = hints.error().ToString()};
  }
  if (!IsRoot(caller)) {
    hints->erase(std::ranges::unique(*hints, {}, &ChangeHint::directory).begin(), hints->end());
    for (ChangeHint& hint : *hints) {
      hint.name.clear();
    }
  }
  co_return ChangeHints{.hints = std::move(*hints)};
}

}  // namespace diskbound
