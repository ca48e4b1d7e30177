#include "tools/admin/journal_conversion.h"

#include <map>

#include "format/journal_archive.h"

namespace diskbound {
namespace {

template <typename Body>
std::optional<Body> DecodeWithType(const AdminVolume& volume, SectorNumber sector,
                                   const Sector& bytes, RecordType type) {
  const auto image = DecodeRecord(bytes, volume.superblock.volume_key, sector);
  return image && HasType(image->body, type) ? DecodeBody<Body>(image->body) : std::nullopt;
}

SectorNumber GetFormat1JournalSector(const AdminVolume& volume, Incarnation incarnation) {
  return volume.superblock.GetJournalTableSector() + incarnation.GetValue();
}

bool MustStayInRing(const JournalUse& use, Incarnation incarnation, const Journal& journal) {
  return use.slot_owners.contains(incarnation) && journal.HasAllocationState();
}

bool HaveDistinctIndexes(const std::vector<Incarnation>& incarnations, uint32_t ring_size) {
  std::set<uint32_t> indexes;
  return std::ranges::all_of(incarnations, [&](Incarnation incarnation) {
    return indexes.insert(incarnation.GetValue() % ring_size).second;
  });
}

class RingIndexConversion {
 public:
  RingIndexConversion(const AdminVolume& volume, const JournalUse& use, uint32_t index)
      : volume_(volume),
        use_(use),
        index_(index),

        archive_addresses_(volume.superblock.GetArchiveAddresses(Incarnation(index))) {}

  Task<Status> Run() {
    CO_RETURN_IF_ERROR(co_await ReadAndCloseJournals());
    if (journals_.empty()) {
      co_return Status();
    }
    const JournalArchive archive = BuildArchive();
    const std::optional<Incarnation> resident = ChooseResident();
    // The first copy holds all outcomes. It must not replace the allocation state that moves next.
    if (resident && GetFormat1JournalSector(volume_, *resident) == archive_addresses_[0].sector) {
      std::swap(archive_addresses_[0], archive_addresses_[1]);
    }
    CO_RETURN_IF_ERROR(co_await WriteUnlessPresent(archive_addresses_[0], archive));
    if (resident) {
      CO_RETURN_IF_ERROR(co_await WriteUnlessPresent(
          volume_.superblock.GetJournalAddress(*resident), *journals_.at(*resident)));
    }
    co_return co_await WriteUnlessPresent(archive_addresses_[1], archive);
  }

 private:
  Task<Status> ReadAndCloseJournals() {
    const uint64_t ring_size = volume_.superblock.journal_ring_size;
    const uint64_t end =
        std::max<uint64_t>(kSectorsPerRingIndex * ring_size, use_.next_incarnation.GetValue());
    for (uint64_t number = index_; number < end; number += ring_size) {
      const SectorNumber sector = volume_.superblock.GetJournalTableSector() + number;
      Sector& image = images_[sector];
      CO_ASSIGN_OR_RETURN(image, co_await volume_.ReadSector(sector));
      if (number == 0 || number >= use_.next_incarnation.GetValue()) {
        continue;
      }
      auto journal = DecodeWithType<Journal>(volume_, sector, image, RecordType::kFormat1Journal);
      if (journal && !std::exchange(journal->is_closed, true)) {
        Bytes body = EncodeBody(*journal);
        body.front() = static_cast<uint8_t>(RecordType::kFormat1Journal);
        const Sector open_image =
            std::exchange(image, volume_.EncodeImage({sector}, std::move(body)));
        CO_RETURN_IF_ERROR(co_await ReplaceSector(volume_, sector, open_image, image));
      }
      journals_[Incarnation(number)] = std::move(journal);
    }
    co_return Status();
  }

  [[nodiscard]] JournalArchive BuildArchive() const {
    for (const RecordAddress address : archive_addresses_) {
      // An interrupted conversion has already replaced journals.
      if (auto archive = volume_.Decode<JournalArchive>(address, images_.at(address.sector))) {
        return std::move(*archive);
      }
    }
    JournalArchive archive;
    bool has_missing_journal = false;
    for (const auto& [incarnation, journal] : journals_) {
      // An empty backup decides nothing, in case that the journal is lost.
      archive.AppendJournal(incarnation, journal.value_or(Journal()));
      has_missing_journal = has_missing_journal || !journal;
    }
    // The creator of a missing journal may be paused, and then overwrites its sector. No later
    // incarnation gets this index.
    if (has_missing_journal) {
      archive.last_incarnation = volume_.superblock.GetEndIncarnation();
    }
    return archive;
  }

  // Returns the incarnation whose journal goes into the ring.
  [[nodiscard]] std::optional<Incarnation> ChooseResident() const {
    for (const auto& [incarnation, journal] : journals_) {
      if (journal && MustStayInRing(use_, incarnation, *journal)) {
        return incarnation;
      }
    }
    const auto& [incarnation, journal] = *journals_.begin();
    return journal ? std::optional(incarnation) : std::nullopt;
  }

  template <typename Body>
  Task<Status> WriteUnlessPresent(RecordAddress address, const Body& value) {
    const Sector& image = images_.at(address.sector);
    if (DecodeWithType<Body>(volume_, address.sector, image, Body::kType)) {
      co_return Status();
    }
    co_return co_await ReplaceSector(volume_, address.sector, image,
                                     volume_.EncodeImage(address, EncodeBody(value)));
  }

  const AdminVolume& volume_;
  const JournalUse& use_;
  uint32_t index_;
  std::array<RecordAddress, kArchiveCopyCount> archive_addresses_;
  std::map<SectorNumber, Sector> images_;
  // Each issued number of the index, with its journal if its sector still has that.
  std::map<Incarnation, std::optional<Journal>> journals_;
};

}  // namespace

Task<Result<uint32_t>> ChooseJournalRingSize(const AdminVolume& volume, const JournalUse& use) {
  const uint64_t end = use.next_incarnation.GetValue();
  // Those that need their index for themselves.
  std::vector<Incarnation> incarnations;
  for (uint64_t first = 1; first < end; first += kMaxTransferSectorCount) {
    const uint64_t count = std::min(end - first, kMaxTransferSectorCount);
    const SectorNumber sector = GetFormat1JournalSector(volume, Incarnation(first));
    CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await volume.ReadSectors(sector, count));
    for (uint64_t offset = 0; offset < count; ++offset) {
      const Incarnation incarnation(first + offset);
      const auto journal =
          DecodeWithType<Journal>(volume, sector + offset, CopySector(GetSector(bytes, offset)),
                                  RecordType::kFormat1Journal);
      if (!journal && use.slot_owners.contains(incarnation)) {
        co_return AdminVolume::MakeDamageError({sector + offset});
      }
      if (!journal || MustStayInRing(use, incarnation, *journal)) {
        incarnations.push_back(incarnation);
      }
    }
  }
  const uint32_t max_size = volume.superblock.GetMaxJournalRingSize();
  for (uint64_t size = max_size; size >= kMinJournalRingSize + incarnations.size() &&
                                 size * JournalArchive::kMinCapacity >= end;
       --size) {
    if (HaveDistinctIndexes(incarnations, size)) {
      co_return size;
    }
  }
  co_return MakeError(
      ENOSPC,
      "a ring of up to {} journals has no room for the {} that are in use or missing; release the "
      "quarantines with the previous release, or copy the files out with `diskbound extract`",
      max_size, incarnations.size());
}

Task<Status> ConvertRingIndex(const AdminVolume& volume, const JournalUse& use, uint32_t index) {
  RingIndexConversion conversion(volume, use, index);
  co_return co_await conversion.Run();
}

Task<Status> ReplaceSector(const AdminVolume& volume, SectorNumber sector, Sector expected,
                           Sector desired) {
  CO_ASSIGN_OR_RETURN(const bool is_written,
                      co_await volume.CompareAndWrite(sector, expected, desired));
  if (!is_written) {
    co_return MakeError(
        EBUSY, "sector {} changed during the upgrade; run `diskbound upgrade` again", sector);
  }
  co_return Status();
}

}  // namespace diskbound
