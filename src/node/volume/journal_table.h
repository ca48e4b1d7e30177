// Finds journals in the ring and in its archives, and keeps the archives up to date.
#pragma once

#include <absl/functional/function_ref.h>

#include "format/journal_archive.h"
#include "node/volume/write_channel.h"

namespace diskbound {

struct OwnedJournal {
  Incarnation owner;
  Journal journal;
};

// Returns nothing unless `image`, from the ring's `sector`, is a journal.
std::optional<OwnedJournal> DecodeJournal(const Superblock& superblock, SectorNumber sector,
                                          const Sector& image);

// For a caller that changes the journal or needs its allocation state. Fails if the sector is
// damaged. A journal that has been replaced is closed and comes from the archive.
Task<Result<StoredRecord<Journal>>> ReadJournalRecord(Volume& volume, Incarnation incarnation);

// Returns the journal from the first copy of its archive for which `is_sufficient` holds. It may
// be a backup; see ArchivedJournal. Reports the journal's sector as damaged if there is none.
Task<Result<Journal>> ReadArchivedJournal(Volume& volume, Incarnation incarnation,
                                          absl::FunctionRef<bool(const Journal&)> is_sufficient);
// Like ReadArchivedJournal, for a journal that must be closed.
Task<Result<Journal>> ReadFinalJournal(Volume& volume, Incarnation incarnation);

// Stores `journal`, which must have been on the device, in each copy of its archive that is not
// damaged. With `is_settled`, it removes the entry instead, and `journal` must be closed.
Task<Status> ArchiveJournal(WriteChannel& channel, Incarnation incarnation, Journal journal,
                            bool is_settled = false);

// Records in the archive that the slot of `incarnation` has been freed.
Task<Status> ArchiveSlotRelease(WriteChannel& channel, Incarnation incarnation);

}  // namespace diskbound
