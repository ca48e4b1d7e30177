#include "testing/simulator/key_write_rules.h"

#include "format/key_records.h"

namespace diskbound {

std::optional<KeySector> FindKeySector(const Superblock& superblock, SectorNumber sector) {
  if (sector >= GetFirstSector(superblock.GetFirstBlock(0))) {
    return std::nullopt;
  }
  for (const SlotIndex slot : superblock.GetSlotIndexes()) {
    if (sector == superblock.GetRequestListAddress(slot).sector) {
      return KeySector{RecordType::kRequestList, slot};
    }
  }
  // In either layout, addresses increase with the row and then with the slot.
  const auto get_sector = [&](uint32_t index) {
    const SlotIndex slot(index % superblock.slot_count);
    return superblock.GetKeyAddress(index / superblock.slot_count, slot).sector;
  };
  const auto indexes = std::views::iota(0U, kKeyRowCount * superblock.slot_count);
  const auto index = std::ranges::lower_bound(indexes, sector, {}, get_sector);
  if (index == indexes.end() || get_sector(*index) != sector) {
    return std::nullopt;
  }
  return KeySector{RecordType::kKeyList, SlotIndex(*index % superblock.slot_count),
                   *index / superblock.slot_count};
}

Status CheckKeySectorWrite(const VolumeView& view, KeySector sector, const LunCommand& command,
                           uint64_t& last_command_id) {
  const std::optional<RecordImage> after =
      view.CreateViewAfterWrite(command.sector, command.data).ReadImage(command.sector);
  if (sector.row == kSpareRequestListRow && after && HasType<RequestList>(after->body)) {
    sector.type = RecordType::kRequestList;
  }
  const bool is_plain = command.kind == Command::Kind::kWrite;
  const bool is_key_list = after && HasType<KeyList>(after->body);
  const RecordType expected_type = is_plain && !is_key_list ? RecordType::kTombstone : sector.type;
  if (command.data.size() != kSectorSize || !after || after->previous_body ||
      after->body.front() != static_cast<uint8_t>(expected_type)) {
    return MakeError(EPROTO, "a key sector of slot {} got no plain record of type {}", sector.slot,
                     static_cast<int>(expected_type));
  }
  const std::optional<KeyList> old_keys = view.ReadRecord<KeyList>({command.sector});
  const std::optional<KeyList> new_keys = DecodeBody<KeyList>(after->body);
  if (old_keys && new_keys && new_keys->holder < old_keys->holder) {
    return MakeError(EPROTO, "incarnation {} overwrote the keys of incarnation {}",
                     new_keys->holder, old_keys->holder);
  }
  const bool is_late = command.id < last_command_id;
  last_command_id = std::max(last_command_id, command.id);
  if (!is_plain || !new_keys) {
    return {};
  }
  const std::optional<Slot> slot = view.ReadRecord<Slot>(Superblock::GetSlotAddress(sector.slot));
  if (slot && (slot->incarnation > new_keys->holder ||
               (slot->incarnation == new_keys->holder && slot->state == SlotState::kFree))) {
    return MakeError(EPROTO, "incarnation {} wrote a key list after its slot {} was freed",
                     new_keys->holder, sector.slot);
  }
  if (is_late && slot && (slot->unlisted_key_rows >> sector.row & 1) == 0) {
    return MakeError(EPROTO, "a key list of incarnation {} replaced a later one", new_keys->holder);
  }
  return {};
}

}  // namespace diskbound
