#include "protocol/read_superblock.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/concurrency.h"
#include "device/retry.h"

namespace diskbound {

Task<Result<std::optional<Superblock>>> FindSecondCopy(const BlockDevice& device,
                                                       ReadCopyFunction read_copy) {
  constexpr uint64_t kStride = (1 << 20) / kSectorSize;
  // Twice the largest metadata area that mkfs creates by default.
  constexpr uint64_t kMaxSearchSectorCount = (uint64_t{16} << 30) / kSectorSize;
  constexpr size_t kSearchConcurrency = 128;
  std::optional<Superblock> found;
  const auto check_candidate = [&](uint64_t index) -> Task<Status> {
    if (found) {
      co_return Status();
    }
    const SectorNumber sector((index + 1) * kStride - 1);
    CO_ASSIGN_OR_RETURN(const auto copy, co_await read_copy(sector));
    // A file can contain the superblock of another volume.
    if (copy && GetSecondCopySector(*copy) == sector) {
      found = copy;
    }
    co_return Status();
  };
  const auto indexes = std::views::iota(
      uint64_t{0}, std::min(device.GetSectorCount(), kMaxSearchSectorCount) / kStride);
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(indexes, kSearchConcurrency, check_candidate));
  co_return found;
}

Task<Result<Superblock>> ReadSuperblock(Runtime& runtime, BlockDevice& device,
                                        int max_attempt_count) {
  const auto read_copy = [&](SectorNumber sector) -> Task<Result<Superblock>> {
    Sector bytes{};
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
  const auto read_candidate = [&](SectorNumber sector) -> Task<Result<std::optional<Superblock>>> {
    const Result<Superblock> copy = co_await read_copy(sector);
    if (HasErrorKind(copy, ErrorKind::kUnavailable)) {
      co_return tl::unexpected(copy.error());
    }
    co_return copy ? std::optional(*copy) : std::nullopt;
  };
  Result<Superblock> superblock = co_await read_copy(kSuperblockSector);
  // Other contents in sector 0 may belong to a partition table or filesystem that has replaced the
  // volume, so they need a repair. An earlier version remains if it was unreadable in an upgrade.
  const uint32_t version = superblock ? superblock->format_version : 0;
  if (superblock ? version < kFormatVersion : HasErrorKind(superblock, ErrorKind::kMediumError)) {
    SectorNumber copy_sector = kSuperblockCopySector;
    Result<Superblock> copy = co_await read_copy(copy_sector);
    if (!superblock && HasErrorKind(copy, ErrorKind::kMediumError)) {
      CO_ASSIGN_OR_RETURN(const auto second_copy, co_await FindSecondCopy(device, read_candidate));
      if (second_copy) {
        copy = *second_copy;
        copy_sector = GetSecondCopySector(*second_copy);
      }
    }
    if (HasErrorKind(copy, ErrorKind::kUnavailable)) {
      co_return copy;
    }
    if (copy && copy->format_version > version && (!superblock || superblock->uuid == copy->uuid)) {
      spdlog::warn("the superblock in sector {} is {}; using its copy in sector {}",
                   kSuperblockSector, superblock ? "outdated" : "unreadable", copy_sector);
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
