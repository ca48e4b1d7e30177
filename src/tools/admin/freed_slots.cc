#include "tools/admin/freed_slots.h"

#include "format/space_records.h"

namespace diskbound {

Task<Result<bool>> IsLastOwnerQuiescent(const AdminVolume& volume, SlotIndex index,
                                        const Slot& slot) {
  const Superblock& superblock = volume.superblock;
  // Every recovery removes the owner's reservation key.
  if (slot.is_quiescent || slot.node_name.empty() ||
      (volume.device.HasReservations() && slot.reservation_key != 0)) {
    co_return true;
  }
  if (slot.incarnation == kNoIncarnation || slot.incarnation >= superblock.GetEndIncarnation()) {
    co_return false;
  }
  const RecordAddress journal_address = superblock.GetJournalAddress(slot.incarnation);
  CO_ASSIGN_OR_RETURN(const Bytes journal_image,
                      co_await volume.ReadSectorsOrZeros(journal_address.sector, 1));
  const std::optional<Journal> journal = volume.Decode<Journal>(journal_address, journal_image);
  if (!journal) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const Bytes images,
                      co_await volume.ReadSectorsOrZeros(superblock.GetPoolAddress(index, 0).sector,
                                                         superblock.pool_record_count));
  // A recovery releases unused blocks only if their owner is quiescent, and its intent stays.
  for (uint32_t record = 0; record < superblock.pool_record_count; ++record) {
    const std::optional<RecordImage> image =
        volume.DecodeImage(superblock.GetPoolAddress(index, record), GetSector(images, record));
    if (!image || !image->previous_body || image->stamp.incarnation == slot.incarnation) {
      continue;
    }
    const std::optional<PoolRecord> released = DecodeBody<PoolRecord>(*image->previous_body);
    if (released && released->owner == slot.incarnation &&
        !GetPoolBlocks(superblock, *released, journal->consumed_runs).empty()) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace diskbound
