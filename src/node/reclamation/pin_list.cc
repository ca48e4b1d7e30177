#include "node/reclamation/pin_list.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

// Edits lists within one attempt of a transaction.
class PinListEditor {
 public:
  PinListEditor(TransactionRunner& runner, Transaction& transaction, bool allows_cached = false)
      : runner_(runner), transaction_(transaction), allows_cached_(allows_cached) {}

  // Adds the records in `sectors` to the transaction, concurrently. Ignores sector 0. The other
  // methods require the records that they name, and the neighbors of those, to be loaded.
  Task<Status> LoadRecords(std::set<SectorNumber> sectors) {
    std::erase_if(sectors, [&](SectorNumber sector) {
      return sector == SectorNumber(0) || loaded_.contains(sector);
    });
    co_return co_await ForEachConcurrently(sectors, 64, [&](SectorNumber sector) -> Task<Status> {
      RecordReader& reader = runner_.GetReader();
      RecordVersionPointer version = allows_cached_ ? reader.FindCachedSector(sector) : nullptr;
      version = version ? reader.FindCachedRecord(version->address) : nullptr;
      // A read of an earlier allocation of the block caches an empty body, which stays valid.
      if (version && !version->body.empty()) {
        loaded_[sector] = transaction_.Add(std::move(version), /*is_cached=*/true);
        co_return Status();
      }
      CO_ASSIGN_OR_RETURN(version, co_await reader.ReadAnyAllocation(sector));
      CO_ASSIGN_OR_RETURN(version, co_await runner_.ResolvePendingIntent(std::move(version)));
      loaded_[sector] = transaction_.Add(std::move(version), /*is_cached=*/false);
      co_return Status();
    });
  }

  // Returns nothing unless `sector` holds a pinned inode.
  std::optional<PinLinks> GetLinks(SectorNumber sector) {
    const std::optional<Inode> inode = DecodeRecord<Inode>(sector);
    return inode && IsPinned(*inode) ? std::optional(inode->pin_links) : std::nullopt;
  }

  // `sector` holds a PinList or a pinned inode.
  Result<BlockNumber> GetNextBlock(SectorNumber sector) {
    if (const std::optional<PinList> list = DecodeRecord<PinList>(sector)) {
      return list->first_block;
    }
    const std::optional<PinLinks> links = GetLinks(sector);
    return links ? Result<BlockNumber>(links->next_block) : MakeLinkError(sector);
  }

  // Returns false, without a change, if the orphan in `block` cannot be pinned.
  Result<bool> PushFront(SectorNumber list_sector, BlockNumber block) {
    const SectorNumber sector = GetFirstSector(block);
    const std::optional<Inode> inode = DecodeRecord<Inode>(sector);
    if (!inode || inode->link_count != 0 || IsPinned(*inode)) {
      return MakeError(ErrorKind::kCorruption, "sector {} holds no queued orphan", sector);
    }
    if (!CanBePinned(*inode)) {
      return false;
    }
    ASSIGN_OR_RETURN(const PinLinks links, LinkFirstElement(list_sector, block));
    SetLinks(sector, links);
    return true;
  }

  // Returns the links that the caller must store in the inode in `block`, which need not be loaded.
  Result<PinLinks> LinkFirstElement(SectorNumber list_sector, BlockNumber block) {
    const SectorNumber sector = GetFirstSector(block);
    ASSIGN_OR_RETURN(const BlockNumber next_block, GetNextBlock(list_sector));
    RETURN_IF_ERROR(ReplacePreviousSector(next_block, list_sector, sector));
    transaction_.Write({list_sector}, PinList{block});
    return PinLinks{.previous_sector = list_sector, .next_block = next_block};
  }

  Status RemoveElement(BlockNumber block, PinLinks links) {
    const SectorNumber sector = GetFirstSector(block);
    if (GetNextBlock(links.previous_sector).value_or(kNoBlock) != block) {
      return MakeLinkError(sector);
    }
    RETURN_IF_ERROR(ReplacePreviousSector(links.next_block, sector, links.previous_sector));
    if (const std::optional<PinLinks> previous = GetLinks(links.previous_sector)) {
      SetLinks(links.previous_sector, {previous->previous_sector, links.next_block});
    } else {
      transaction_.Write({links.previous_sector}, PinList{links.next_block});
    }
    SetLinks(sector, {});
    return {};
  }

  // Moves the inode to the allocation log if it is in any list.
  Status UnpinOrphan(InodeBlock inode) {
    if (const std::optional<PinLinks> links = GetLinks(GetFirstSector(inode.block))) {
      CountBranch("orphans.unpinned");
      RETURN_IF_ERROR(RemoveElement(inode.block, *links));
      transaction_.GetAllocationLog().orphans.push_back(inode);
    }
    return {};
  }

  // Returns up to kMaxUnpinCount elements from the front, and loads them and their neighbors.
  Task<Result<std::vector<InodeBlock>>> LoadPrefix(SectorNumber list_sector) {
    std::vector<InodeBlock> inodes;
    CO_RETURN_IF_ERROR(co_await LoadRecords({list_sector}));
    for (SectorNumber sector = list_sector;;) {
      CO_ASSIGN_OR_RETURN(const BlockNumber block, GetNextBlock(sector));
      sector = GetFirstSector(block);
      CO_RETURN_IF_ERROR(co_await LoadRecords({sector}));
      if (block == kNoBlock || inodes.size() == kMaxUnpinCount) {
        co_return inodes;
      }
      inodes.push_back({block});
    }
  }

 private:
  static tl::unexpected<Error> MakeLinkError(SectorNumber sector) {
    return MakeError(ErrorKind::kCorruption, "a pin list is broken at sector {}", sector);
  }

  // Includes the transaction's changes. Returns nothing if `sector` is not loaded, because a link
  // from a record that changed between two reads has led to it. The caller's error then makes the
  // runner validate the records.
  template <typename Body>
  std::optional<Body> DecodeRecord(SectorNumber sector) {
    const auto found = loaded_.find(sector);
    if (found == loaded_.end()) {
      CountBranch("orphans.pin_link_not_loaded");
      return std::nullopt;
    }
    return DecodeBody<Body>(transaction_.Add(found->second, /*is_cached=*/false)->body);
  }

  void SetLinks(SectorNumber sector, PinLinks links) {
    Inode inode = DecodeRecord<Inode>(sector).value();
    inode.pin_links = links;
    transaction_.Write(loaded_.at(sector)->address, inode);
  }

  Status ReplacePreviousSector(BlockNumber block, SectorNumber expected_sector,
                               SectorNumber new_sector) {
    if (block == kNoBlock) {
      return {};
    }
    const SectorNumber sector = GetFirstSector(block);
    const std::optional<PinLinks> links = GetLinks(sector);
    if (!links || links->previous_sector != expected_sector) {
      return MakeLinkError(sector);
    }
    SetLinks(sector, {.previous_sector = new_sector, .next_block = links->next_block});
    return {};
  }

  TransactionRunner& runner_;
  Transaction& transaction_;
  const bool allows_cached_;
  std::map<SectorNumber, RecordVersionPointer> loaded_;
};

// A transaction can only change a sector that holds a record. The elements of a corrupt list are
// unreachable anyway, so an empty list replaces it.
Task<Status> CreatePinList(TransactionRunner& runner, RecordAddress address) {
  if (const RecordVersionPointer known = runner.GetReader().FindCachedRecord(address);
      known && known->Is<PinList>()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                      co_await runner.GetReader().Read(address));
  const uint64_t volume_key = runner.GetVolume().GetSuperblock().volume_key;
  if (!version->is_unreadable && !DecodeRecord(version->image, volume_key, address.sector)) {
    CO_RETURN_IF_ERROR(co_await runner.Overwrite(*version, EncodeBody(PinList())));
  }
  co_return Status();
}

}  // namespace

Task<Result<PinListSet>> FindUsedPinLists(TransactionRunner& runner, SlotIndex slot) {
  CO_ASSIGN_OR_RETURN(
      const std::vector<RecordVersionPointer> versions,
      co_await runner.GetReader().ReadRange(
          GetPinListAddress(runner.GetVolume().GetSuperblock(), slot, 0), kPinListCount));
  PinListSet used_lists;
  for (uint32_t index = 0; index < kPinListCount; ++index) {
    if (versions[index]->is_unreadable || versions[index]->image != Sector()) {
      const Result<PinList> list = versions[index]->Decode<PinList>();
      used_lists[index] = !list || list->first_block != kNoBlock;
    }
  }
  co_return used_lists;
}

Task<bool> AreAllPinListsUnreadable(TransactionRunner& runner, SlotIndex slot) {
  const Result<std::vector<RecordVersionPointer>> versions = co_await runner.GetReader().ReadRange(
      GetPinListAddress(runner.GetVolume().GetSuperblock(), slot, 0), kPinListCount);
  co_return versions ? std::ranges::all_of(*versions, &RecordVersion::is_unreadable)
                     : IsDamage(versions);
}

Task<Result<std::vector<PinOutcome>>> PinOrphans(TransactionRunner& runner, RecordAddress address,
                                                 std::span<const QueuedOrphan> orphans) {
  CHECK(!orphans.empty());
  CO_RETURN_IF_ERROR(co_await CreatePinList(runner, address));
  const RecordAddress queue_address = runner.GetVolume().GetSuperblock().GetOrphanQueueAddress(
      orphans.front().slot, orphans.front().record);
  std::vector<PinOutcome> outcomes;
  CO_RETURN_IF_ERROR(co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
    // Commits to the open files conflict with this one, so each attempt touches fewer of them.
    if (transaction.GetAttempt() > 0) {
      orphans = orphans.first((orphans.size() + 1) / 2);
    }
    CO_RETURN_IF_ERROR(co_await transaction.Load(queue_address, /*allows_cached=*/false));
    CO_ASSIGN_OR_RETURN(OrphanQueue queue, co_await transaction.Read<OrphanQueue>(queue_address));
    std::set<SectorNumber> sectors = {address.sector};
    for (const QueuedOrphan& orphan : orphans) {
      sectors.insert(GetFirstSector(orphan.inode.block));
    }
    PinListEditor editor(runner, transaction);
    CO_RETURN_IF_ERROR(co_await editor.LoadRecords(std::move(sectors)));
    CO_ASSIGN_OR_RETURN(const BlockNumber first_block, editor.GetNextBlock(address.sector));
    CO_RETURN_IF_ERROR(co_await editor.LoadRecords({GetFirstSector(first_block)}));
    outcomes.clear();
    for (const QueuedOrphan& orphan : orphans) {
      if (std::ranges::count(queue.inodes, orphan.inode) == 0) {
        outcomes.push_back(PinOutcome::kAbsent);
        continue;
      }
      CO_ASSIGN_OR_RETURN(const bool is_pinned,
                          editor.PushFront(address.sector, orphan.inode.block));
      outcomes.push_back(is_pinned ? PinOutcome::kPinned : PinOutcome::kNotPinnable);
      if (is_pinned) {
        CountBranch("orphans.pinned");
        std::erase(queue.inodes, orphan.inode);
        transaction.Write(queue_address, queue);
      }
    }
    co_return Status();
  }));
  co_return outcomes;
}

Task<Status> AddNewInodeToPinList(TransactionRunner& runner, Transaction& transaction,
                                  RecordAddress address, BlockNumber block, Inode& inode) {
  CO_RETURN_IF_ERROR(co_await CreatePinList(runner, address));
  PinListEditor editor(runner, transaction, transaction.AllowsCachedRecords());
  CO_RETURN_IF_ERROR(co_await editor.LoadRecords({address.sector}));
  CO_ASSIGN_OR_RETURN(const BlockNumber first_block, editor.GetNextBlock(address.sector));
  CO_RETURN_IF_ERROR(co_await editor.LoadRecords({GetFirstSector(first_block)}));
  CO_ASSIGN_OR_RETURN(const PinLinks links, editor.LinkFirstElement(address.sector, block));
  inode.pin_links = links;
  co_return Status();
}

Task<Status> RemoveFromPinList(TransactionRunner& runner, Transaction& transaction,
                               BlockNumber block) {
  PinListEditor editor(runner, transaction, transaction.AllowsCachedRecords());
  CO_RETURN_IF_ERROR(co_await editor.LoadRecords({GetFirstSector(block)}));
  const std::optional<PinLinks> links = editor.GetLinks(GetFirstSector(block));
  if (!links) {
    co_return MakeError(ErrorKind::kDataLoss, "unnamed inode {} is queued for reclamation", block);
  }
  CO_RETURN_IF_ERROR(
      co_await editor.LoadRecords({links->previous_sector, GetFirstSector(links->next_block)}));
  co_return editor.RemoveElement(block, *links);
}

Task<Status> UnpinOrphans(TransactionRunner& runner, OrphanQueueWriter& queue,
                          std::span<const InodeBlock> inodes) {
  CHECK(inodes.size() <= kMaxUnpinCount);
  co_return co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
    PinListEditor editor(runner, transaction);
    std::set<SectorNumber> sectors;
    for (const InodeBlock& inode : inodes) {
      sectors.insert(GetFirstSector(inode.block));
    }
    CO_RETURN_IF_ERROR(co_await editor.LoadRecords(sectors));
    std::set<SectorNumber> neighbors;
    for (const SectorNumber sector : sectors) {
      const PinLinks links = editor.GetLinks(sector).value_or(PinLinks());
      neighbors.insert({links.previous_sector, GetFirstSector(links.next_block)});
    }
    CO_RETURN_IF_ERROR(co_await editor.LoadRecords(std::move(neighbors)));
    for (const InodeBlock& inode : inodes) {
      CO_RETURN_IF_ERROR(editor.UnpinOrphan(inode));
    }
    co_return co_await queue.PrepareCommit(transaction);
  });
}

Task<Status> UnpinListPrefix(TransactionRunner& runner, OrphanQueueWriter& queue,
                             RecordAddress address, UnpinPredicate may_unpin) {
  co_return co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
    PinListEditor editor(runner, transaction);
    CO_ASSIGN_OR_RETURN(const std::vector<InodeBlock> inodes,
                        co_await editor.LoadPrefix(address.sector));
    CO_ASSIGN_OR_RETURN(const bool is_allowed, co_await may_unpin(inodes));
    if (!is_allowed) {
      co_return Status();
    }
    for (const InodeBlock& inode : inodes) {
      CO_RETURN_IF_ERROR(editor.UnpinOrphan(inode));
    }
    co_return co_await queue.PrepareCommit(transaction);
  });
}

}  // namespace diskbound
