// The labels of a volume: a signature that libblkid knows, the second copy of the superblock, and
// the volume's size. A volume without them is consistent. All precede the data area and only ever
// state what stays true, so a write of a label is harmless for as long as the volume exists.
#pragma once

#include "tools/admin/volume.h"

namespace diskbound {

inline constexpr SectorNumber kSignatureSector(2);

// Returns the magic number of VxFS with the invalid version 0 (journal/volume-labels.md).
Sector EncodeSignature();

// A lower bound of VolumeRecord::group_count, for a repair of both copies of that record. Formats 1
// and 2 lack it.
struct SizeLabel {
  static constexpr RecordType kType = RecordType::kSizeLabel;
  static constexpr RecordAddress kAddress = {SectorNumber(129)};
  void Visit(auto& archive) { archive(group_count); }

  uint64_t group_count = 0;
};

struct Label {
  SectorNumber sector;
  Sector contents{};
  // Completes the phrase "the volume lacks".
  std::string_view description;
};

// Omits the size label without `group_count`.
std::vector<Label> GetLabels(const Superblock& superblock, std::optional<uint64_t> group_count);

// Describes the labels that are missing, damaged or unreadable.
Task<Result<std::vector<std::string>>> FindMissingLabels(const AdminVolume& volume);

// Writes the labels that are missing or damaged, apart from those in unreadable sectors, and
// returns how many. Nodes may be using the volume.
Task<Result<uint64_t>> RestoreLabels(const AdminVolume& volume);

}  // namespace diskbound
