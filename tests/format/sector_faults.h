// The medium errors that the sweeps inject in turn.
#pragma once

#include <set>

#include "format/record.h"

namespace diskbound {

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
