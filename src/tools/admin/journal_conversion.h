// Turns the journal table of format 1 into a ring with archives, in place.
//
// With a ring of size N, the index i uses the sectors i, i + N and i + 2N of the table. In format
// 1, those hold journals of incarnations with that index, so each index is converted by itself.
#pragma once

#include <set>

#include "tools/admin/volume.h"

namespace diskbound {

// What the volume record and the slots say about the journals of format 1.
struct JournalUse {
  Incarnation next_incarnation;
  // The owners of the slots that are not free.
  std::set<Incarnation> slot_owners;
};

// Returns the largest ring size for which no two incarnations need one sector. It writes nothing.
Task<Result<uint32_t>> ChooseJournalRingSize(const AdminVolume& volume, const JournalUse& use);

// Closes and archives the journals with the ring index `index`. `volume` has the superblock of
// format 2. The call can be repeated after an interruption at any point.
Task<Status> ConvertRingIndex(const AdminVolume& volume, const JournalUse& use, uint32_t index);

// Fails with EBUSY unless `sector` holds `expected`.
Task<Status> ReplaceSector(const AdminVolume& volume, SectorNumber sector, Sector expected,
                           Sector desired);

}  // namespace diskbound
