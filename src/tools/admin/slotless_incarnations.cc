#include "tools/admin/slotless_incarnations.h"

#include <set>

#include "tools/admin/volume_record.h"

namespace diskbound {
namespace {

// The end of an incarnation is a closed journal or a backup; see OwnIncarnation::RecordEnd.
Task<Result<bool>> HasRecordedEnd(const AdminVolume& volume, Incarnation incarnation,
                                  std::span<const uint8_t> journal_image,
                                  Incarnation next_incarnation) {
  const Superblock& superblock = volume.superblock;
  const auto journal =
      volume.Decode<Journal>(superblock.GetJournalAddress(incarnation), journal_image);
  // Format 1 has no backups, so the creation of the journal is its only write of this kind.
  if (journal && (journal->is_closed || superblock.format_version == 1)) {
    co_return true;
  }
  const std::optional<RecordAddress> backup = superblock.GetJournalBackupAddress(incarnation);
  if (!backup) {
    co_return false;
  }
  // A later journal has replaced the backup.
  if (superblock.GetJournalOwner(backup->sector) < next_incarnation) {
    co_return journal.has_value();
  }
  CO_ASSIGN_OR_RETURN(const Bytes image, co_await volume.ReadSectorsOrZeros(backup->sector, 1));
  co_return volume.Decode<JournalBackup>(*backup, image).has_value();
}

// Returns the lowest incarnation from `first` on that has neither a slot nor a recorded end.
Task<Result<std::optional<Incarnation>>> FindUnfinishedIncarnation(const AdminVolume& volume,
                                                                   Incarnation first,
                                                                   Incarnation next_incarnation) {
  constexpr size_t kConcurrency = 16;
  CO_ASSIGN_OR_RETURN(const Bytes table, co_await volume.ReadSlotTable());
  std::set<Incarnation> slot_owners;
  for (const std::optional<Slot>& slot : volume.DecodeSlotTable(table)) {
    slot_owners.insert(slot.value_or(Slot()).incarnation);
  }
  std::set<Incarnation> unfinished;
  const JournalTable journals = volume.superblock.GetJournalTable();
  const std::vector<SectorRun> runs = journals.ListRuns(next_incarnation);
  const auto scan_run = [&](uint64_t run_index) -> Task<Status> {
    const SectorRun run = runs[run_index];
    CO_ASSIGN_OR_RETURN(const Bytes images,
                        co_await volume.ReadSectorsOrZeros(run.first, run.count));
    const auto check_journal = [&](uint64_t index) -> Task<Status> {
      const Incarnation owner = journals.GetOwner(run.first + index);
      if (owner >= first && !slot_owners.contains(owner)) {
        CO_ASSIGN_OR_RETURN(
            const bool has_ended,
            co_await HasRecordedEnd(volume, owner, GetSector(images, index), next_incarnation));
        if (!has_ended) {
          unfinished.insert(owner);
        }
      }
      co_return Status();
    };
    co_return co_await RunConcurrently(run.count, kConcurrency, check_journal);
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(runs.size(), kConcurrency, scan_run));
  co_return unfinished.empty() ? std::nullopt : std::optional(*unfinished.begin());
}

}  // namespace

Task<Status> WaitForSlotlessIncarnations(const AdminVolume& volume) {
  const Result<VolumeRecord> record = co_await ReadVolumeRecord(volume);
  if (!record) {
    co_return MakeError(record.error().code,
                        "cannot tell whether a node is joining or leaving: {}; reset or power off "
                        "the hosts, then add --hosts-were-reset",
                        record.error().ToString());
  }
  const Incarnation end = std::min(record->next_incarnation, volume.superblock.GetEndIncarnation());
  const Timing timing = volume.superblock.GetTiming();
  const Instant deadline = volume.runtime.Now() + timing.lease_period;
  for (std::optional<Incarnation> unfinished = kFirstIncarnation;;) {
    CO_ASSIGN_OR_RETURN(unfinished, co_await FindUnfinishedIncarnation(volume, *unfinished, end));
    if (!unfinished) {
      co_return Status();
    }
    if (unfinished == record->last_tool_incarnation) {
      ++*unfinished;
      continue;
    }
    if (volume.runtime.Now() >= deadline) {
      co_return MakeError(EPERM,
                          "the mount, unmount or eviction with incarnation {} did not finish and "
                          "cannot be fenced, so its delayed writes could destroy new files; reset "
                          "or power off its host, then add --hosts-were-reset",
                          *unfinished);
    }
    co_await volume.runtime.Sleep(timing.tool_poll_interval);
  }
}

}  // namespace diskbound
