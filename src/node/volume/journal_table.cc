#include "node/volume/journal_table.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

Task<Status> UpdateArchiveCopy(WriteChannel& channel, RecordAddress address,
                               absl::FunctionRef<void(JournalArchive&)> change) {
  for (bool is_written = false; !is_written;) {
    CO_ASSIGN_OR_RETURN(StoredRecord<JournalArchive> record,
                        co_await channel.GetVolume().ReadPlainRecord<JournalArchive>(address));
    JournalArchive archive = record.value;
    change(archive);
    // A journal whose outcome does not fit is never replaced.
    if (archive == record.value || !archive.FitsInSector()) {
      break;
    }
    CO_ASSIGN_OR_RETURN(is_written, co_await channel.Replace(address, record, std::move(archive)));
  }
  co_return Status();
}

Task<Status> UpdateArchive(WriteChannel& channel, Incarnation incarnation,
                           absl::FunctionRef<void(JournalArchive&)> change) {
  const auto addresses = channel.GetVolume().GetSuperblock().GetArchiveAddresses(incarnation);
  co_return co_await ForEachConcurrently(
      addresses, addresses.size(), [&](RecordAddress address) -> Task<Status> {
        const Status status = co_await UpdateArchiveCopy(channel, address, change);
        co_return IsDamage(status) ? Status() : status;
      });
}

}  // namespace

std::optional<OwnedJournal> DecodeJournal(const Superblock& superblock, SectorNumber sector,
                                          const Sector& image) {
  const std::optional<RecordImage> record = DecodeRecord(image, superblock.volume_key, sector);
  if (!record || !HasType(record->body, Journal::kType)) {
    return std::nullopt;
  }
  std::optional<Journal> journal = DecodeBody<Journal>(record->body);
  if (!journal) {
    return std::nullopt;
  }
  return OwnedJournal{superblock.GetJournalOwner({sector, record->allocation_id}),
                      std::move(*journal)};
}

Task<Result<StoredRecord<Journal>>> ReadJournalRecord(Volume& volume, Incarnation incarnation) {
  const SectorNumber sector = volume.GetSuperblock().GetJournalAddress(incarnation).sector;
  StoredRecord<Journal> record;
  CO_RETURN_IF_ERROR(co_await volume.Read(sector, record.image));
  std::optional<OwnedJournal> current = DecodeJournal(volume.GetSuperblock(), sector, record.image);
  if (!current) {
    co_return ReportDamage(sector, "invalid record");
  }
  if (current->owner == incarnation) {
    record.value = std::move(current->journal);
  } else {
    CO_ASSIGN_OR_RETURN(record.value, co_await ReadFinalJournal(volume, incarnation));
  }
  co_return record;
}

Task<Result<Journal>> ReadArchivedJournal(Volume& volume, Incarnation incarnation,
                                          absl::FunctionRef<bool(const Journal&)> is_sufficient) {
  const Superblock& superblock = volume.GetSuperblock();
  for (const RecordAddress address : superblock.GetArchiveAddresses(incarnation)) {
    const Result<StoredRecord<JournalArchive>> archive =
        co_await volume.ReadPlainRecord<JournalArchive>(address);
    if (IsDamage(archive)) {
      continue;
    }
    CO_RETURN_IF_ERROR(archive);
    if (std::optional<Journal> journal = archive->value.FindJournal(incarnation);
        journal && is_sufficient(*journal)) {
      CountBranch(journal->is_closed ? "archive.outcome_read" : "archive.backup_read");
      co_return std::move(*journal);
    }
  }
  co_return ReportDamage(superblock.GetJournalAddress(incarnation).sector,
                         "the journal is lost, and its archive lacks the outcome");
}

Task<Result<Journal>> ReadFinalJournal(Volume& volume, Incarnation incarnation) {
  co_return co_await ReadArchivedJournal(volume, incarnation,
                                         [](const Journal& journal) { return journal.is_closed; });
}

Task<Status> ArchiveJournal(WriteChannel& channel, Incarnation incarnation, Journal journal,
                            bool is_settled) {
  CHECK(journal.is_closed || !is_settled);
  const auto change = [&](JournalArchive& archive) {
    if (is_settled) {
      archive.MarkSettled(incarnation);
    } else {
      archive.AdvanceJournal(incarnation, journal);
    }
  };
  co_return co_await UpdateArchive(channel, incarnation, change);
}

Task<Status> ArchiveSlotRelease(WriteChannel& channel, Incarnation incarnation) {
  co_return co_await UpdateArchive(channel, incarnation, [&](JournalArchive& archive) {
    archive.released_incarnation = std::max(archive.released_incarnation, incarnation);
  });
}

}  // namespace diskbound
