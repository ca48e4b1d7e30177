#include "node/transaction/record_reader.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

std::optional<RecordImage> DecodeAt(const Volume& volume, RecordAddress address,
                                    const Sector& image) {
  std::optional<RecordImage> record =
      DecodeRecord(image, volume.GetSuperblock().volume_key, address.sector);
  return record && record->allocation_id == address.allocation_id ? std::move(record)
                                                                  : std::nullopt;
}

SnapshotPointer MakeSnapshot(RecordAddress address, const Sector& image,
                             std::optional<RecordImage> record, Outcome outcome) {
  auto snapshot = std::make_shared<Snapshot>();
  snapshot->address = address;
  snapshot->image = image;
  if (record) {
    snapshot->stamp = record->stamp;
    snapshot->body =
        std::move(outcome == Outcome::kCommitted ? record->body : *record->previous_body);
    snapshot->is_pending = outcome == Outcome::kPending;
    if (snapshot->is_pending) {
      snapshot->pending_body = std::move(record->body);
    }
  }
  return snapshot;
}

// `incarnation` comes from the device.
Status CheckIncarnation(const Superblock& superblock, Incarnation incarnation) {
  if (incarnation == kNoIncarnation || incarnation >= superblock.GetEndIncarnation()) {
    return MakeError(ErrorKind::kCorruption, "a record names incarnation {}; expected 1 to {}",
                     incarnation, superblock.journal_capacity - 1);
  }
  return {};
}

struct SectorRange {
  [[nodiscard]] const Sector& GetImage(SectorNumber sector) const { return images[sector - first]; }
  [[nodiscard]] SectorNumber GetEnd() const { return first + images.size(); }

  SectorNumber first;
  std::vector<Sector> images;
};

// Reads `count` sectors from `first`, which include `required`. If the device refuses that, the
// unreadable sector may be another one, so it reads `required` alone.
Task<Result<SectorRange>> ReadWithNeighbors(Volume& volume, SectorNumber required,
                                            SectorNumber first, size_t count) {
  SectorRange range = {first, std::vector<Sector>(count)};
  Status status = co_await volume.Read(first, AsBytes(range.images));
  if (HasErrorKind(status, ErrorKind::kMediumError)) {
    range = {required, std::vector<Sector>(1)};
    status = co_await volume.Read(required, AsBytes(range.images));
  }
  CO_RETURN_IF_ERROR(status);
  co_return range;
}

}  // namespace

tl::unexpected<Error> Snapshot::GetDecodingError() const {
  if (is_unreadable) {
    return MakeDamageError(ErrorKind::kMediumError, address.sector, "the device refused a read");
  }
  const bool is_reused = body.empty() && PeekAllocationId(image) != address.allocation_id;
  if (address.allocation_id != 0 && (is_reused || Is<Tombstone>())) {
    return MakeError(ESTALE);
  }
  return ReportDamage(address.sector, "invalid record");
}

SnapshotPointer MakeBareSnapshot(const Volume& volume, RecordAddress address, Bytes body) {
  auto snapshot = std::make_shared<Snapshot>();
  snapshot->address = address;
  snapshot->image = volume.EncodeBare(address, body);
  snapshot->stamp = DecodeAt(volume, address, snapshot->image)->stamp;
  snapshot->body = std::move(body);
  return snapshot;
}

SnapshotPointer RecordReader::Guess(RecordAddress address) {
  const SnapshotPointer* const known = snapshots_.Find(address.sector);
  return known != nullptr && (*known)->address == address ? *known : nullptr;
}

void RecordReader::Remember(SnapshotPointer snapshot) {
  if (!snapshot->is_pending && !snapshot->is_unreadable) {
    const SectorNumber sector = snapshot->address.sector;
    snapshots_.Insert(sector, std::move(snapshot));
  }
}

Task<Result<SnapshotPointer>> RecordReader::Read(RecordAddress address) {
  const uint64_t issue_time = ++clock_;
  Sector image;
  CO_RETURN_IF_ERROR(co_await volume_.Read(address.sector, image));
  if (SnapshotPointer known = Guess(address); known && known->image == image) {
    co_return known;
  }
  SnapshotPointer snapshot = TryResolve(address, image, issue_time);
  if (!snapshot) {
    CO_ASSIGN_OR_RETURN(snapshot, co_await Resolve(address, image, issue_time));
  }
  Remember(snapshot);
  co_return snapshot;
}

Task<Result<SnapshotPointer>> RecordReader::ReadWithSiblings(
    RecordAddress address, absl::FunctionRef<void(const Snapshot&)> visit_sibling) {
  const uint64_t issue_time = ++clock_;
  CO_ASSIGN_OR_RETURN(const SectorRange block,
                      co_await ReadWithNeighbors(volume_, address.sector,
                                                 GetFirstSector(GetContainingBlock(address.sector)),
                                                 kSectorsPerBlock));
  CO_ASSIGN_OR_RETURN(SnapshotPointer snapshot,
                      co_await Resolve(address, block.GetImage(address.sector), issue_time));
  Remember(snapshot);
  for (SectorNumber sector = block.first; sector < block.GetEnd(); ++sector) {
    if (sector == address.sector) {
      continue;
    }
    if (const SnapshotPointer sibling =
            TryResolve({sector, address.allocation_id}, block.GetImage(sector), issue_time)) {
      visit_sibling(*sibling);
    }
  }
  co_return snapshot;
}

Task<Result<SnapshotPointer>> RecordReader::ReadAnyAllocation(SectorNumber sector) {
  const uint64_t issue_time = ++clock_;
  Sector image;
  CO_RETURN_IF_ERROR(co_await volume_.Read(sector, image));
  co_return co_await Resolve({sector, PeekAllocationId(image)}, image, issue_time);
}

Task<Result<std::vector<SnapshotPointer>>> RecordReader::ReadRange(RecordAddress first,
                                                                   size_t count) {
  const uint64_t issue_time = ++clock_;
  std::vector<Sector> images(count);
  CO_ASSIGN_OR_RETURN(const std::vector<size_t> unreadable,
                      co_await volume_.ReadSectors(first.sector, images));
  const auto get_address = [&](size_t index) {
    return RecordAddress{first.sector + index, first.allocation_id};
  };
  std::vector<SnapshotPointer> snapshots(count);
  std::vector<size_t> unresolved;
  for (size_t index = 0; index < count; ++index) {
    snapshots[index] = TryResolve(get_address(index), images[index], issue_time);
    if (!snapshots[index]) {
      unresolved.push_back(index);
    }
  }
  for (const size_t index : unreadable) {
    snapshots[index] =
        std::make_shared<Snapshot>(Snapshot{.address = get_address(index), .is_unreadable = true});
  }
  constexpr size_t kConcurrency = 8;
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(unresolved, kConcurrency, [&](size_t index) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(snapshots[index],
                            co_await Resolve(get_address(index), images[index], issue_time));
        co_return Status();
      }));
  co_return snapshots;
}

RecordReader::Verdict RecordReader::GetVerdict(const Stamp& stamp, uint64_t issue_time) {
  const KnownJournal* const known = journals_.Find(stamp.incarnation);
  const Outcome outcome =
      known != nullptr ? known->journal.GetOutcome(stamp.sequence) : Outcome::kPending;
  if (outcome != Outcome::kCommitted) {
    return outcome == Outcome::kAborted ? Verdict::kAborted : Verdict::kUndecided;
  }
  const bool may_be_forgotten =
      stamp.sequence <= known->journal.forgotten_sequence && known->time > issue_time;
  return may_be_forgotten ? Verdict::kCommittedIfStillPresent : Verdict::kCommitted;
}

SnapshotPointer RecordReader::TryResolve(RecordAddress address, const Sector& image,
                                         uint64_t issue_time) {
  std::optional<RecordImage> record = DecodeAt(volume_, address, image);
  const Verdict verdict =
      record && record->previous_body ? GetVerdict(record->stamp, issue_time) : Verdict::kCommitted;
  if (verdict != Verdict::kCommitted && verdict != Verdict::kAborted) {
    return nullptr;
  }
  return MakeSnapshot(address, image, std::move(record),
                      verdict == Verdict::kCommitted ? Outcome::kCommitted : Outcome::kAborted);
}

Task<Result<SnapshotPointer>> RecordReader::Resolve(RecordAddress address, Sector image,
                                                    uint64_t issue_time) {
  const Instant start = volume_.GetRuntime().Now();
  for (ClaimTable::Handle claim;;) {
    if (SnapshotPointer snapshot = TryResolve(address, image, issue_time)) {
      co_return snapshot;
    }
    std::optional<RecordImage> record = DecodeAt(volume_, address, image);
    if (GetVerdict(record->stamp, issue_time) == Verdict::kUndecided) {
      CO_ASSIGN_OR_RETURN(const Journal journal,
                          co_await ReadJournalGroup(record->stamp.incarnation));
      const Outcome outcome = journal.GetOutcome(record->stamp.sequence);
      if (outcome != Outcome::kCommitted || record->stamp.sequence > journal.forgotten_sequence) {
        co_return MakeSnapshot(address, image, std::move(record), outcome);
      }
    }
    // An aborted transaction leaves the journal only after its intents have left the device.
    CountBranch("reader.intent_reread");
    issue_time = ++clock_;
    Sector current;
    CO_RETURN_IF_ERROR(co_await volume_.Read(address.sector, current));
    if (current == image) {
      co_return MakeSnapshot(address, image, std::move(record), Outcome::kCommitted);
    }
    CountBranch("reader.intent_gone_on_reread");
    image = current;
    if (!claim && volume_.GetRuntime().Now() - start >= ClaimTable::kStarvationTime) {
      claim = claims_.AddClaim({ClaimType::kRecord, address.sector});
    }
  }
}

Task<Result<BareRecord<Journal>>> RecordReader::ReadJournal(Incarnation incarnation) {
  CO_RETURN_IF_ERROR(CheckIncarnation(volume_.GetSuperblock(), incarnation));
  CO_ASSIGN_OR_RETURN(
      BareRecord<Journal> journal,
      co_await volume_.ReadBare<Journal>(volume_.GetSuperblock().GetJournalAddress(incarnation)));
  RememberJournal(incarnation, journal.value);
  co_return journal;
}

Task<Result<Journal>> RecordReader::ReadJournalGroup(Incarnation incarnation) {
  constexpr uint32_t kGroupSize = 32;
  const Superblock& superblock = volume_.GetSuperblock();
  CO_RETURN_IF_ERROR(CheckIncarnation(superblock, incarnation));
  const RecordAddress address = superblock.GetJournalAddress(incarnation);
  CO_ASSIGN_OR_RETURN(
      const SectorRange group,
      co_await ReadWithNeighbors(volume_, address.sector,
                                 address.sector - incarnation.GetValue() % kGroupSize, kGroupSize));
  for (SectorNumber sector = group.first; sector < group.GetEnd(); ++sector) {
    const Incarnation owner = superblock.GetJournalOwner(sector);
    const std::optional<RecordImage> record = DecodeAt(volume_, {sector}, group.GetImage(sector));
    const std::optional<Journal> journal =
        record ? DecodeBody<Journal>(record->body) : std::nullopt;
    const KnownJournal* const known = journals_.Find(owner);
    // An image without new commits would only make the known one look more recent, and cost
    // rereads.
    if (journal && (known == nullptr || known->journal.last_sequence < journal->last_sequence)) {
      RememberJournal(owner, *journal);
    }
  }
  CO_ASSIGN_OR_RETURN(Journal journal,
                      volume_.DecodeBare<Journal>(address, group.GetImage(address.sector)));
  RememberJournal(incarnation, journal);
  co_return journal;
}

void RecordReader::RememberJournal(Incarnation incarnation, const Journal& journal) {
  journals_.Insert(incarnation, {journal, ++clock_});
}

Task<Result<bool>> RecordReader::IsJournalClosed(Incarnation incarnation) {
  if (const KnownJournal* known = journals_.Find(incarnation);
      known != nullptr && known->journal.is_closed) {
    co_return true;
  }
  CO_ASSIGN_OR_RETURN(const BareRecord<Journal> journal, co_await ReadJournal(incarnation));
  co_return journal.value.is_closed;
}

}  // namespace diskbound
