// The medium errors that the sweeps inject in turn.
#pragma once

#include <set>

#include "format/record.h"
#include "tools/admin/mkfs.h"

namespace diskbound {

// As with the defaults, no block holds all slots or all pool records of a slot.
inline FormatOptions GetSweepFormatOptions() {
  return {.slot_count = 9,
          .force = true,
          .pool_record_count = 16,
          .orphan_record_count = 16,
          .open_record_count = 2,
          .journal_capacity = 64};
}

// Returns each of `sectors` alone, and the block of each.
inline std::set<std::set<SectorNumber>> ListSectorAndBlockFaults(
    const std::set<SectorNumber>& sectors) {
  std::set<std::set<SectorNumber>> faults;
  for (const SectorNumber sector : sectors) {
    std::set<SectorNumber> block;
    for (size_t index = 0; index < kSectorsPerBlock; ++index) {
      block.insert(GetFirstSector(GetContainingBlock(sector)) + index);
    }
    faults.insert(block);
    faults.insert({sector});
  }
  return faults;
}

}  // namespace diskbound
