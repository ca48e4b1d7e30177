#include "protocol/read_superblock.h"

#include "device/retry.h"

namespace diskbound {

Task<Result<Superblock>> ReadSuperblock(Runtime& runtime, BlockDevice& device,
                                        int max_attempt_count) {
  Sector bytes{};
  const auto read = [&] { return device.Read(kSuperblockSector, bytes); };
  const IoStatus status =
      (co_await SendWithRetries(read, BoundedRetryPolicy{runtime, max_attempt_count})).status;
  if (status != IoStatus::kOk) {
    co_return MakeError(
        status == IoStatus::kUnknown ? ErrorKind::kUnavailable : ErrorKind::kMediumError,
        "cannot read sector {}", kSuperblockSector);
  }
  CO_ASSIGN_OR_RETURN(const Superblock superblock, DecodeSuperblock(bytes));
  if (GetFirstSector(superblock.GetFirstBlock(1)) > device.GetEndSector()) {
    co_return MakeError(EUCLEAN, "the device has {} sectors, fewer than the volume needs",
                        device.GetSectorCount());
  }
  co_return superblock;
}

}  // namespace diskbound
