#include "protocol/read_superblock.h"

#include <spdlog/spdlog.h>

#include "device/retry.h"

namespace diskbound {

Task<Result<Superblock>> ReadSuperblock(Runtime& runtime, BlockDevice& device,
                                        int max_attempt_count) {
  Sector bytes{};
  const auto read_copy = [&](SectorNumber sector) -> Task<Result<Superblock>> {
    const auto read = [&] { return device.Read(sector, bytes); };
    const IoStatus status =
        (co_await SendWithRetries(read, BoundedRetryPolicy{runtime, max_attempt_count})).status;
    if (status != IoStatus::kOk) {
      co_return MakeError(
          status == IoStatus::kUnknown ? ErrorKind::kUnavailable : ErrorKind::kMediumError,
          "cannot read sector {}", sector);
    }
    co_return DecodeSuperblock(bytes);
  };
  Result<Superblock> superblock = co_await read_copy(kSuperblockSector);
  // Other contents in sector 0 may belong to a partition table or filesystem that has replaced the
  // volume, so they need a repair. An earlier version remains if it was unreadable in an upgrade.
  const uint32_t version = superblock ? superblock->format_version : 0;
  if (superblock ? version < kFormatVersion : HasErrorKind(superblock, ErrorKind::kMediumError)) {
    Result<Superblock> copy = co_await read_copy(kSuperblockCopySector);
    if (HasErrorKind(copy, ErrorKind::kUnavailable)) {
      co_return copy;
    }
    if (copy && copy->format_version > version && (!superblock || superblock->uuid == copy->uuid)) {
      spdlog::warn("the superblock in sector {} is {}; using its copy in sector {}",
                   kSuperblockSector, superblock ? "outdated" : "unreadable",
                   kSuperblockCopySector);
      superblock = std::move(copy);
    }
  }
  if (superblock && GetFirstSector(superblock->GetFirstBlock(1)) > device.GetEndSector()) {
    co_return MakeError(EUCLEAN, "the device has {} sectors, fewer than the volume needs",
                        device.GetSectorCount());
  }
  co_return superblock;
}

}  // namespace diskbound
