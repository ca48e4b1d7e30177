#include "tools/admin/labels.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace diskbound {
namespace {

Task<Result<bool>> IsInDataArea(const AdminVolume& volume, SectorNumber sector) {
  CO_ASSIGN_OR_RETURN(const VolumeRecord record,
                      co_await volume.Read<VolumeRecord>(Superblock::GetVolumeAddress()));
  const BlockNumber block = GetContainingBlock(sector);
  co_return block >= volume.superblock.GetFirstBlock(0) &&
      block < volume.superblock.GetFirstBlock(record.group_count);
}

// Returns whether it wrote the label.
Task<Result<bool>> RestoreLabel(const AdminVolume& volume, const Label& label) {
  const Result<Sector> previous = co_await volume.ReadSector(label.sector);
  if (HasErrorCode(previous, EIO)) {
    spdlog::warn("the volume lacks {}: {}", label.description, previous.error().ToString());
    co_return false;
  }
  CO_RETURN_IF_ERROR(previous);
  if (*previous == label.contents) {
    co_return false;
  }
  // A grow on a host that sees a larger device can extend the data area over the sector at any
  // time.
  CO_ASSIGN_OR_RETURN(const bool was_covered, co_await IsInDataArea(volume, label.sector));
  if (was_covered) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const bool is_written,
                      co_await volume.CompareAndWrite(label.sector, *previous, label.contents));
  CO_ASSIGN_OR_RETURN(const bool is_covered, co_await IsInDataArea(volume, label.sector));
  if (is_written && is_covered) {
    // `previous` may have been file data with the same bytes.
    CO_RETURN_IF_ERROR(co_await volume.CompareAndWrite(label.sector, label.contents, *previous));
  }
  co_return is_written && !is_covered;
}

}  // namespace

Sector EncodeSignature() {
  // After the fields that libblkid reports.
  constexpr size_t kTextOffset = 256;
  constexpr std::string_view kText =
      "This device holds a Diskbound volume, not VxFS. Other hosts may be using it.\n";
  Sector bytes = {0xF5, 0xFC, 0x01, 0xA5};
  std::ranges::copy(kText, &bytes[kTextOffset]);
  return bytes;
}

std::vector<Label> GetLabels(const AdminVolume& volume, uint64_t group_count) {
  std::vector<Label> labels = {
      {kSignatureSector, EncodeSignature(), "the signature by which blkid sees it as in use"}};
  if (GetFirstSector(volume.superblock.GetFirstBlock(group_count)) <= volume.GetEndCopySector()) {
    labels.push_back({volume.GetEndCopySector(), EncodeSuperblock(volume.superblock),
                      "the copy of the superblock at the end of the device"});
  }
  return labels;
}

Task<Result<std::vector<std::string>>> FindMissingLabels(const AdminVolume& volume,
                                                         uint64_t group_count) {
  std::vector<std::string> descriptions;
  for (const Label& label : GetLabels(volume, group_count)) {
    CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await volume.ReadSectorsOrZeros(label.sector, 1));
    if (CopySector(bytes) != label.contents) {
      descriptions.push_back(fmt::format("{} (sector {})", label.description, label.sector));
    }
  }
  co_return descriptions;
}

Task<Result<uint64_t>> RestoreLabels(const AdminVolume& volume) {
  CO_ASSIGN_OR_RETURN(const VolumeRecord record,
                      co_await volume.Read<VolumeRecord>(Superblock::GetVolumeAddress()));
  uint64_t written_count = 0;
  for (const Label& label : GetLabels(volume, record.group_count)) {
    CO_ASSIGN_OR_RETURN(const bool is_written, co_await RestoreLabel(volume, label));
    written_count += is_written ? 1 : 0;
  }
  co_return written_count;
}

}  // namespace diskbound
