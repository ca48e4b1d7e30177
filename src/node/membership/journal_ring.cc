#include "node/membership/journal_ring.h"

#include "base/coverage.h"
#include "node/membership/slot_table.h"
#include "node/volume/journal_table.h"

namespace diskbound {
namespace {

struct ArchiveCopy {
  RecordAddress address;
  // Its value is empty if the sector is unused or corrupt.
  StoredRecord<JournalArchive> record;
};
using ArchiveCopies = std::vector<ArchiveCopy>;

// The copy with the longest range comes first. A new value derives from that copy and replaces it
// first, so no copy ever has a range that covers a concurrent join without its entry.
Task<Result<ArchiveCopies>> ReadArchiveCopies(Volume& volume, Incarnation incarnation) {
  const Superblock& superblock = volume.GetSuperblock();
  ArchiveCopies copies;
  for (const RecordAddress address : superblock.GetArchiveAddresses(incarnation)) {
    StoredRecord<JournalArchive> record;
    CO_RETURN_IF_ERROR(co_await volume.Read(address.sector, record.image));
    if (const auto image = DecodeRecord(record.image, superblock.volume_key, address.sector)) {
      record.value = DecodeBody<JournalArchive>(image->body).value_or(JournalArchive());
    }
    copies.push_back({address, std::move(record)});
  }
  if (copies.front().record.value.last_incarnation < copies.back().record.value.last_incarnation) {
    std::swap(copies.front(), copies.back());
  }
  co_return copies;
}

// Whether the recovery of a slot may need the journal that is in the sector of `incarnation`.
Task<Result<bool>> IsNeededBySlot(Volume& volume, Incarnation incarnation,
                                  bool may_have_allocation_state) {
  const Superblock& superblock = volume.GetSuperblock();
  CO_ASSIGN_OR_RETURN(const SlotTable table, co_await ReadSlotTable(volume));
  co_return std::ranges::any_of(table, [&](const SlotEntry& slot) {
    const bool names_sector =
        slot.value.state != SlotState::kFree &&
        superblock.GetRingIndex(slot.value.incarnation) == superblock.GetRingIndex(incarnation);
    // A backup can be older than the slot's last claim.
    const bool has_unknown_owner = slot.is_damaged || slot.is_backup;
    return names_sector || (has_unknown_owner && may_have_allocation_state);
  });
}

// Adds the closed journal `previous`, and an entry for `incarnation`, to both copies.
Task<Result<bool>> TryExtendArchive(WriteChannel& channel, ArchiveCopies copies,
                                    const std::optional<OwnedJournal>& previous,
                                    Incarnation incarnation) {
  JournalArchive archive = copies.front().record.value;
  if (previous && previous->owner > archive.last_incarnation) {
    archive.AppendJournal(previous->owner, previous->journal);
  } else if (previous) {
    archive.AdvanceJournal(previous->owner, previous->journal);
  }

  const bool loses_outcome =
      previous && !archive.FindJournal(previous->owner).value_or(Journal()).is_closed;
  if (loses_outcome || archive.CountFreeEntries() == 0) {
    co_return false;
  }
  archive.AppendJournal(incarnation, Journal());
  for (ArchiveCopy& copy : copies) {
    CO_ASSIGN_OR_RETURN(const bool is_written,
                        co_await channel.Replace(copy.address, copy.record, archive));
    if (!is_written) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace

Task<Result<std::optional<StoredRecord<Journal>>>> TryCreateJournal(WriteChannel& channel,
                                                                    Incarnation incarnation) {
  Volume& volume = channel.GetVolume();
  const Superblock& superblock = volume.GetSuperblock();
  const RecordAddress address = superblock.GetJournalAddress(incarnation);
  StoredRecord<Journal> record;
  CO_RETURN_IF_ERROR(co_await volume.Read(address.sector, record.image));
  std::optional<OwnedJournal> previous = DecodeJournal(superblock, address.sector, record.image);
  CO_ASSIGN_OR_RETURN(ArchiveCopies copies, co_await ReadArchiveCopies(volume, incarnation));
  const Incarnation last_owner = std::max(copies.front().record.value.last_incarnation,
                                          previous ? previous->owner : kNoIncarnation);
  if (last_owner >= incarnation) {
    co_return std::nullopt;
  }
  // The slots are read after the journal, and the writes below expect that image of the journal. An
  // owner that claims its slot in between has therefore committed nothing with it.
  if (last_owner != kNoIncarnation) {
    const bool is_released = copies.front().record.value.released_incarnation ==
                             (previous ? previous->owner : last_owner);
    CO_ASSIGN_OR_RETURN(const bool is_needed,
                        co_await IsNeededBySlot(
                            volume, incarnation,
                            !is_released && (!previous || previous->journal.HasAllocationState())));
    if (is_needed) {
      CountBranch("ring.needed_journal_skipped");
      co_return std::nullopt;
    }
  }
  if (previous && !previous->journal.is_closed) {
    // An owner without a slot is joining, leaving or dead. It gets one more cycle of the ring.
    if (incarnation - previous->owner == superblock.journal_ring_size) {
      co_return std::nullopt;
    }
    CountBranch("ring.slotless_journal_closed");
    previous->journal.is_closed = true;
    CO_ASSIGN_OR_RETURN(const bool is_closed,
                        co_await channel.Replace(superblock.GetJournalAddress(previous->owner),
                                                 record, previous->journal));
    if (!is_closed) {
      co_return std::nullopt;
    }
  }
  CO_ASSIGN_OR_RETURN(const bool is_archived,
                      co_await TryExtendArchive(channel, std::move(copies), previous, incarnation));
  if (!is_archived) {
    co_return std::nullopt;
  }
  CountBranch(previous ? "ring.journal_replaced" : "ring.sector_initialized");
  CO_ASSIGN_OR_RETURN(const bool is_created, co_await channel.Replace(address, record, Journal()));
  co_return is_created ? std::optional(std::move(record)) : std::nullopt;
}

}  // namespace diskbound
