#include "node/membership/slot_usage.h"

#include "format/key_records.h"
#include "format/slot_area.h"
#include "format/space_records.h"

namespace diskbound {

Task<Result<bool>> IsSlotUnused(Volume& volume, SlotIndex index) {
  const Superblock& superblock = volume.GetSuperblock();
  const std::array initial_bodies = {
      std::pair(GetSlotBackupAddress(superblock, index).sector, EncodeBody(SlotBackup())),
      std::pair(superblock.GetRequestListAddress(index).sector, EncodeBody(RequestList())),
      std::pair(superblock.GetPoolAddress(index, 0).sector, EncodeBody(PoolRecord()))};
  for (const auto& [sector, body] : initial_bodies) {
    Sector image;
    CO_RETURN_IF_ERROR(co_await volume.Read(sector, image));
    const std::optional<RecordImage> record = DecodeRecord(image, superblock.volume_key, sector);
    if (!record || record->previous_body || record->body != body) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace diskbound
