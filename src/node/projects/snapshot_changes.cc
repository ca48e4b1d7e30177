#include "node/projects/snapshot_changes.h"

#include "node/projects/catalog_limits.h"
#include "node/session/garbage_inode.h"
#include "node/space/bitmap.h"
#include "node/versions/retention_list.h"

namespace diskbound {
namespace {

bool HasEntry(const Catalog& catalog, const SnapshotEntry& entry) {
  const SnapshotEntry* const current = catalog.FindSnapshot(entry.index);
  return current != nullptr && *current == entry;
}

// At random, so that the descriptor of a deleted snapshot rarely meets a new one.
SnapshotIndex ChooseSnapshotIndex(Runtime& runtime, const Catalog& catalog,
                                  const std::vector<SnapshotEntry>& new_entries) {
  for (;;) {
    const auto index = static_cast<SnapshotIndex>(1 + runtime.GenerateRandom(kMaxSnapshotIndex));
    if (catalog.FindSnapshot(index) == nullptr &&
        std::ranges::count(new_entries, index, &SnapshotEntry::index) == 0) {
      return index;
    }
  }
}

// Gives the blocks of Allocator::FreeOrReuseBlocks to a garbage inode instead.
Task<Status> DeferReleasedBlocks(Session& session, Transaction& transaction) {
  AllocationLogChange& change = transaction.GetAllocationLog();
  change.usage.block_count += static_cast<int64_t>(CountBlocks(change.released_blocks));
  std::vector<BlockRun> runs;
  for (const auto& [group, mask] : std::exchange(change.released_blocks, {})) {
    const BlockNumber first_block = session.GetVolume().GetSuperblock().GetFirstBlock(group);
    for (size_t index = mask._Find_first(); index < mask.size(); index = mask._Find_next(index)) {
      runs.push_back({first_block + index, 1});
    }
  }
  co_return runs.empty() ? Status()
                         : co_await AddGarbageRuns(session, transaction, std::move(runs), {},
                                                   ReserveAccess::kVolumeReserve);
}

}  // namespace

Task<Status> ChangeCatalog(Session& session, CatalogReader& reader, CatalogChange change,
                           Visibility visibility) {
  std::optional<size_t> blocked_page_index;
  const auto run = [&](CatalogChange body, Visibility body_visibility) -> Task<Status> {
    co_return co_await RunFreeingTransaction(
        session,
        [&](Transaction& transaction, FreeMethod method) -> Task<Status> {
          CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await reader.Read(transaction));
          CatalogEditor editor(session.GetVolume().GetSuperblock(), session.GetAllocator(),
                               transaction, catalog);
          const Status status = co_await body(transaction, *catalog, editor);
          blocked_page_index = editor.GetBlockedPageIndex();
          co_return status&& method == FreeMethod::kGarbageInode
              ? co_await DeferReleasedBlocks(session, transaction)
              : status;
        },
        body_visibility);
  };
  const Status status = co_await run(change, visibility);
  if (!HasErrorCode(status, ENOSPC) || !blocked_page_index) {
    co_return status;
  }
  // The deletion of a snapshot may be the only way to free a block.
  const auto free_copy = [&, page_index = *blocked_page_index](Transaction& /*transaction*/,
                                                               const Catalog& /*catalog*/,
                                                               CatalogEditor& editor) {
    return editor.FreePageCopy(session.GetVolume(), page_index);
  };
  CO_RETURN_IF_ERROR(co_await run(free_copy, Visibility::kInternal));
  co_return co_await run(change, visibility);
}

Task<Result<SnapshotEntry>> BeginSnapshot(Session& session, CatalogReader& reader, InodeId root,
                                          SnapshotEntry request) {
  const std::pair pair(root, std::move(request));
  CO_ASSIGN_OR_RETURN(const std::vector<SnapshotEntry> entries,
                      co_await BeginSnapshots(session, reader, std::span(&pair, 1)));
  co_return entries.front();
}

Task<Result<std::vector<SnapshotEntry>>> BeginSnapshots(Session& session, CatalogReader& reader,
                                                        SnapshotRequests requests) {
  CHECK(!requests.empty());
  Runtime& runtime = session.GetVolume().GetRuntime();
  std::vector<SnapshotEntry> entries;
  const auto add = [&](Transaction& transaction, const Catalog& catalog,
                       CatalogEditor& editor) -> Task<Status> {
    entries.clear();
    for (const auto& [root, request] : requests) {
      const ProjectEntry* const project = catalog.FindProject(root);
      if (project == nullptr) {
        co_return MakeError(EINVAL, "the project has been deleted");
      }
      if (const SnapshotEntry* const existing = catalog.FindSnapshot(project->id, request.name)) {
        if (existing->state == SnapshotState::kComplete) {
          co_return MakeError(EEXIST, "the snapshot {:?} exists", request.name);
        }
        entries.clear();
        co_return co_await MarkSnapshotAsDeleting(transaction, editor, *existing);
      }
      entries.push_back({.index = ChooseSnapshotIndex(runtime, catalog, entries),
                         .project = project->id,
                         .epoch = transaction.GetEpoch(),
                         .id = request.id != 0 ? request.id : runtime.GenerateRandom() | 1,
                         .origin = request.origin,
                         .creation_time = runtime.GetWallTime(),
                         .name = request.name});
    }
    CO_RETURN_IF_ERROR(CheckCatalogLimits(session.GetVolume().GetSuperblock(), catalog, entries));
    for (SnapshotEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(entry.retention, co_await session.GetAllocator().AllocateRecordBlock(
                                               transaction, ReserveAccess::kNone));
      InitializeRetention(transaction, entry.retention);
    }
    co_return co_await editor.AddSnapshots(entries);
  };
  while (entries.empty()) {
    CO_RETURN_IF_ERROR(co_await ChangeCatalog(session, reader, add, Visibility::kInternal));
  }
  co_return entries;
}

Task<Status> CompleteSnapshot(Session& session, CatalogReader& reader, SnapshotEntry entry) {
  co_return co_await CompleteSnapshots(session, reader, std::span(&entry, 1));
}

Task<Status> CompleteSnapshots(Session& session, CatalogReader& reader,
                               std::span<const SnapshotEntry> entries) {
  CO_RETURN_IF_ERROR(co_await session.GetRunner().GetEpochGate().EndEpoch(entries.front().epoch));
  co_return co_await ChangeCatalog(
      session, reader,
      [&](Transaction& /*transaction*/, const Catalog& catalog,
          CatalogEditor& editor) -> Task<Status> {
        std::vector<SnapshotEntry> complete(entries.begin(), entries.end());
        for (SnapshotEntry& entry : complete) {
          if (!HasEntry(catalog, entry)) {
            co_return MakeError(EAGAIN, "the incomplete snapshot {:?} was deleted", entry.name);
          }
          entry.state = SnapshotState::kComplete;
        }
        co_return co_await editor.ReplaceSnapshots(complete);
      });
}

Task<Status> MarkSnapshotAsDeleting(Transaction& transaction, CatalogEditor& editor,
                                    SnapshotEntry entry) {
  CO_RETURN_IF_ERROR(co_await CloseRetention(transaction, entry.retention));
  entry.state = SnapshotState::kDeleting;
  co_return co_await editor.PutSnapshot(std::move(entry));
}

Task<Status> DeleteUnchangedSnapshot(Session& session, CatalogReader& reader, SnapshotEntry entry) {
  co_return co_await ChangeCatalog(
      session, reader,
      [&](Transaction& transaction, const Catalog& catalog, CatalogEditor& editor) -> Task<Status> {
        co_return HasEntry(catalog, entry)
            ? co_await MarkSnapshotAsDeleting(transaction, editor, entry)
            : Status();
      },
      Visibility::kInternal);
}

Task<Status> TryEraseSnapshot(Session& session, CatalogReader& reader, SnapshotEntry entry) {
  co_return co_await ChangeCatalog(
      session, reader,
      [&](Transaction& transaction, const Catalog& catalog, CatalogEditor& editor) -> Task<Status> {
        if (!HasEntry(catalog, entry)) {
          co_return Status();
        }
        CO_ASSIGN_OR_RETURN(const bool has_ended,
                            co_await TryEndRetention(transaction, entry.retention));
        co_return has_ended ? co_await editor.EraseSnapshot(entry.index) : Status();
      },
      Visibility::kInternal);
}

}  // namespace diskbound
