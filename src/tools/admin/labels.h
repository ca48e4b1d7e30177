// The labels of a volume: a signature that libblkid knows, and a copy of the superblock in the
// device's last sector. Nodes use neither, and a volume without them is consistent.
#pragma once

#include "tools/admin/volume.h"

namespace diskbound {

inline constexpr SectorNumber kSignatureSector(2);

// Returns the magic number of VxFS with the invalid version 0 (journal/volume-labels.md).
Sector EncodeSignature();

struct Label {
  SectorNumber sector;
  Sector contents{};
  // Completes the phrase "the volume lacks".
  std::string_view description;
};

// Omits the end copy if `group_count` groups cover the last sector.
std::vector<Label> GetLabels(const AdminVolume& volume, uint64_t group_count);

// Describes the labels that are missing, damaged or unreadable.
Task<Result<std::vector<std::string>>> FindMissingLabels(const AdminVolume& volume,
                                                         uint64_t group_count);

// Writes the labels that are missing or damaged, apart from those in unreadable sectors, and
// returns how many. Nodes may be using the volume.
Task<Result<uint64_t>> RestoreLabels(const AdminVolume& volume);

}  // namespace diskbound
