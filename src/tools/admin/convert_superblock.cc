#include "tools/admin/convert_superblock.h"

#include "format/event_records.h"

namespace diskbound {
namespace {

// The key table takes the padding before the data area and the last journals. If that costs over a
// quarter of the unused journals, it takes the end of each slot's open file lists instead, which
// are hints that end with their incarnation.
Status AllocateKeyTable(Superblock& superblock, Incarnation next_incarnation) {
  const SectorNumber last_sector = GetSecondCopySector(superblock);
  const Incarnation end = superblock.GetEndIncarnation();
  const uint64_t padding_count = last_sector - superblock.GetJournalAddress(end).sector;
  const uint64_t key_count = uint64_t{kKeyRowCount} * superblock.slot_count;
  const uint64_t needed_count = key_count - std::min(key_count, padding_count);
  const uint64_t unused_count = end - std::min(end, next_incarnation);
  if (needed_count <= unused_count / 4) {
    superblock.key_table_layout = KeyTableLayout::kContiguous;
    superblock.journal_capacity -= needed_count;
  } else if (superblock.open_record_count > kKeyRowCount) {
    superblock.key_table_layout = KeyTableLayout::kInSlotAreas;
    superblock.open_record_count -= kKeyRowCount;
  } else {
    return MakeError(ENOSPC,
                     "no space for a key table of {} sectors: {} journals are unused, and "
                     "open_record_count is {}",
                     key_count, unused_count, superblock.open_record_count);
  }
  CHECK(GetSecondCopySector(superblock) == last_sector);
  return {};
}

}  // namespace

Result<Superblock> ConvertSuperblock(Superblock superblock, Incarnation next_incarnation) {
  if (superblock.format_version < 2) {
    RETURN_IF_ERROR(AllocateKeyTable(superblock, next_incarnation));
  }
  if (superblock.format_version < 3) {
    superblock.first_spread_incarnation = next_incarnation;
    superblock.event_record_count = ChooseEventRecordCount(superblock.open_record_count);
    superblock.reserved_record_count = superblock.event_record_count;
    RETURN_IF_ERROR(AllocateBackupArea(superblock));
  }
  superblock.format_version = kFormatVersion;
  return superblock;
}

}  // namespace diskbound
