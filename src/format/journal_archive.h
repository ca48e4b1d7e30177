// The outcomes of the journals that have shared one sector of the ring.
#pragma once

#include "format/node_records.h"

namespace diskbound {

// The fields of a journal that decide intents. If it is not closed, it is a backup: what it
// shows as committed is committed, and it decides nothing else.
struct ArchivedJournal {
  bool operator==(const ArchivedJournal&) const = default;
  void Visit(auto& archive) { archive(incarnation, is_closed, last_sequence, uncommitted_offsets); }

  Incarnation incarnation;
  bool is_closed = false;
  uint64_t last_sequence = 0;
  std::vector<uint32_t> uncommitted_offsets;
};

// Each ring index has two copies, which are never intents. Whatever a copy has once decided stays
// true, so a reader may use either copy, of any age.
//
// An incarnation is settled if its journal is closed and no uncommitted intent of it exists or can
// still land. It then needs no entry, so unmounts use up no space.
struct JournalArchive {
  static constexpr RecordType kType = RecordType::kJournalArchive;
  // This many entries fit, whatever their journals hold.
  static constexpr uint32_t kMinCapacity = 4;
  bool operator==(const JournalArchive&) const = default;
  void Visit(auto& archive) {
    archive(first_incarnation, last_incarnation, released_incarnation, entries,
            TrailingFields(unknown_fields));
  }

  // Returns a journal without allocation state, or nothing if `incarnation` is out of the range.
  [[nodiscard]] std::optional<Journal> FindJournal(Incarnation incarnation) const;
  // Extends the range to `incarnation`, which must be above it, with an entry for `journal`.
  void AppendJournal(Incarnation incarnation, const Journal& journal);
  // Replaces the entry of `incarnation`, if it has one that is older than `journal`.
  void AdvanceJournal(Incarnation incarnation, const Journal& journal);
  void MarkSettled(Incarnation incarnation);
  [[nodiscard]] bool FitsInSector() const;
  // How many more incarnations can start, if each leaves an entry without uncommitted offsets.
  [[nodiscard]] uint64_t CountFreeEntries() const;

  // Each incarnation of this ring index in this inclusive range has an entry, or is settled, or
  // never gets a journal. Both are kNoIncarnation if the range is empty.
  Incarnation first_incarnation;
  Incarnation last_incarnation;
  // The highest incarnation whose slot is known to have been freed, or kNoIncarnation.
  Incarnation released_incarnation;
  std::vector<ArchivedJournal> entries;
  Bytes unknown_fields;
};

}  // namespace diskbound
