#include "node/projects/copy_search.h"

#include "base/concurrency.h"
#include "node/membership/slot_table.h"
#include "node/space/orphan_scan.h"
#include "node/versions/epoch_reader.h"

namespace diskbound {

Task<Result<std::vector<InodeBlock>>> ReadUnretainedOrphans(TransactionRunner& runner) {
  constexpr size_t kMaxSlotReadCount = 8;
  CO_ASSIGN_OR_RETURN(const SlotTable slots, co_await ReadSlotTable(runner.GetVolume()));
  std::vector<SlotIndex> used_slots;
  for (const SlotIndex index : slots.GetIndexes()) {
    if (slots[index].is_damaged) {
      co_return MakeError(ErrorKind::kCorruption, "slot {} is damaged", index);
    }
    if (slots[index].value.incarnation != kNoIncarnation) {
      used_slots.push_back(index);
    }
  }
  std::vector<InodeBlock> orphans;
  const auto read_slot = [&](SlotIndex index) -> Task<Status> {
    if (const Slot& slot = slots[index].value;
        slot.state == SlotState::kLive || slot.state == SlotState::kRecovering) {
      CO_ASSIGN_OR_RETURN(const StoredRecord<Journal> journal,
                          co_await runner.GetReader().ReadJournal(slot.incarnation));
      std::ranges::copy(journal.value.orphans, std::back_inserter(orphans));
    }
    CO_ASSIGN_OR_RETURN(const OrphanQueueContents queue, co_await ScanOrphanQueue(runner, index));
    for (const QueuedOrphan& orphan : queue.orphans) {
      orphans.push_back(orphan.inode);
    }
    co_return queue.damaged_records.empty()
        ? Status()
        : MakeError(ErrorKind::kCorruption, "the orphan queue of slot {} is damaged", index);
  };
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(used_slots, kMaxSlotReadCount, read_slot));
  co_return orphans;
}

Task<Result<std::optional<RecordCopy>>> ReadChangedCopy(RecordReader& reader, InodeBlock orphan,
                                                        bool is_retained,
                                                        const SnapshotEntry& old_snapshot,
                                                        uint32_t new_epoch) {
  const SectorNumber sector = GetFirstSector(orphan.block);
  const Result<RecordVersionPointer> version = co_await reader.ReadAnyAllocation(sector);
  if (!version && !HasErrorKind(version, ErrorKind::kCorruption)) {
    co_return tl::unexpected(version.error());
  }
  const std::optional<Inode> inode = version ? DecodeBody<Inode>((*version)->body) : std::nullopt;
  if (inode &&
      (!inode->is_copy || inode->birth_epoch > old_snapshot.epoch ||
       (inode->former_project != old_snapshot.project && inode->former_project != kAllProjects))) {
    co_return std::nullopt;
  }
  // A copy whose inode is damaged still counts.
  CO_ASSIGN_OR_RETURN(std::optional<RecordCopy> copy,
                      co_await ReadCopyBlock(reader.GetVolume(), orphan.block));
  if (!copy && (inode || is_retained)) {
    co_return MakeDamageError(ErrorKind::kCorruption, sector, "invalid orphan of a snapshot");
  }
  const bool has_changed = copy && copy->birth_epoch <= old_snapshot.epoch &&
                           old_snapshot.epoch < copy->death_epoch && copy->death_epoch <= new_epoch;
  co_return has_changed ? std::move(copy) : std::nullopt;
}

}  // namespace diskbound
