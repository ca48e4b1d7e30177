#include "format/journal_archive.h"

namespace diskbound {
namespace {

ArchivedJournal MakeArchivedJournal(Incarnation incarnation, const Journal& journal) {
  return {incarnation, journal.is_closed, journal.last_sequence, journal.uncommitted_offsets};
}

}  // namespace

std::optional<Journal> JournalArchive::FindJournal(Incarnation incarnation) const {
  if (incarnation < first_incarnation || incarnation > last_incarnation) {
    return std::nullopt;
  }
  Journal journal = {.is_closed = true, .last_sequence = INT64_MAX};
  if (const auto entry = std::ranges::find(entries, incarnation, &ArchivedJournal::incarnation);
      entry != entries.end()) {
    journal = {.is_closed = entry->is_closed,
               .last_sequence = entry->last_sequence,
               .uncommitted_offsets = entry->uncommitted_offsets};
  }
  // Any of the transactions may have been aborted and pruned.
  journal.max_pruned_sequence = journal.last_sequence;
  return journal;
}

void JournalArchive::AppendJournal(Incarnation incarnation, const Journal& journal) {
  CHECK(incarnation > last_incarnation);
  if (first_incarnation == kNoIncarnation) {
    first_incarnation = incarnation;
  }
  last_incarnation = incarnation;
  entries.push_back(MakeArchivedJournal(incarnation, journal));
}

void JournalArchive::AdvanceJournal(Incarnation incarnation, const Journal& journal) {
  const auto entry = std::ranges::find(entries, incarnation, &ArchivedJournal::incarnation);
  if (entry != entries.end() && !entry->is_closed &&
      entry->last_sequence <= journal.last_sequence) {
    *entry = MakeArchivedJournal(incarnation, journal);
  }
}

void JournalArchive::MarkSettled(Incarnation incarnation) {
  std::erase_if(entries,
                [&](const ArchivedJournal& entry) { return entry.incarnation == incarnation; });
}

bool JournalArchive::FitsInSector() const { return EncodeBody(*this).size() <= kRecordCapacity; }

uint64_t JournalArchive::CountFreeEntries() const {
  constexpr size_t kMinEntrySize = 14;
  // The entry of the open journal can still grow.
  constexpr size_t kLimit = kRecordCapacity - Journal::kMaxUncommittedCount * sizeof(uint32_t);
  return (kLimit - std::min(kLimit, EncodeBody(*this).size())) / kMinEntrySize;
}

}  // namespace diskbound
