// The labels of a volume: a signature that libblkid knows, and the second copy of the superblock.
// Nodes use neither, and a volume without them is consistent. Both precede the data area and have
// constant contents, so a write of a label is harmless for as long as the volume exists.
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

std::vector<Label> GetLabels(const Superblock& superblock);

// Describes the labels that are missing, damaged or unreadable.
Task<Result<std::vector<std::string>>> FindMissingLabels(const AdminVolume& volume);

// Writes the labels that are missing or damaged, apart from those in unreadable sectors, and
// returns how many. Nodes may be using the volume.
Task<Result<uint64_t>> RestoreLabels(const AdminVolume& volume);

}  // namespace diskbound
