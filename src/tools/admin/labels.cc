#include "tools/admin/labels.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace diskbound {
namespace {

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
  co_return co_await volume.CompareAndWrite(label.sector, *previous, label.contents);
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

std::vector<Label> GetLabels(const Superblock& superblock) {
  return {{kSignatureSector, EncodeSignature(), "the signature by which blkid sees it as in use"},
          {GetSecondCopySector(superblock), EncodeSuperblock(superblock),
           "the second copy of the superblock"}};
}

Task<Result<std::vector<std::string>>> FindMissingLabels(const AdminVolume& volume) {
  std::vector<std::string> descriptions;
  for (const Label& label : GetLabels(volume.superblock)) {
    CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await volume.ReadSectorsOrZeros(label.sector, 1));
    if (CopySector(bytes) != label.contents) {
      descriptions.push_back(fmt::format("{} (sector {})", label.description, label.sector));
    }
  }
  co_return descriptions;
}

Task<Result<uint64_t>> RestoreLabels(const AdminVolume& volume) {
  uint64_t written_count = 0;
  for (const Label& label : GetLabels(volume.superblock)) {
    CO_ASSIGN_OR_RETURN(const bool is_written, co_await RestoreLabel(volume, label));
    written_count += is_written ? 1 : 0;
  }
  co_return written_count;
}

}  // namespace diskbound
