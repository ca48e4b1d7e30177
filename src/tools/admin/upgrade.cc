#include "tools/admin/upgrade.h"

#include "format/slot_area.h"
#include "tools/admin/journal_conversion.h"
#include "tools/admin/labels.h"
#include "tools/admin/maintenance.h"

namespace diskbound {
namespace {

constexpr size_t kUpgradeConcurrency = 64;

class Upgrade {
 public:
  explicit Upgrade(const AdminVolume& volume) : source_(volume), target_(volume), lock_(source_) {
    target_.superblock.format_version = kFormatVersion;
    target_.superblock.incompatible_features = 0;
  }

  Task<Status> Run() {
    CO_RETURN_IF_ERROR(co_await lock_.WaitUntilUnused());
    // Damage must show while `fsck --repair` can still open the volume.
    CO_ASSIGN_OR_RETURN(const JournalUse use, co_await ReadJournalUse());
    if (!source_.superblock.IsUpgradeInProgress()) {
      CO_RETURN_IF_ERROR(co_await ChooseJournalRingSize(source_, use));
    }
    co_return co_await source_.RunRegistered(ConvertVolume());
  }

 private:
  Task<Status> ConvertVolume() {
    CO_RETURN_IF_ERROR(co_await lock_.Acquire({}));
    // From here on, no tool takes the converted records for damage.
    Superblock intermediate = source_.superblock;
    intermediate.incompatible_features = kUpgradeInProgress;
    CO_RETURN_IF_ERROR(co_await WriteIntermediateSuperblock(intermediate));
    CO_RETURN_IF_ERROR(co_await RunUnderLock(source_.superblock.slot_count, [&](uint64_t index) {
      return ConvertSlot(SlotIndex(index));
    }));

    // No process of format 1 can change a slot any more, so `use` is the same in every attempt.
    CO_ASSIGN_OR_RETURN(const JournalUse use, co_await ReadJournalUse());
    if (intermediate.journal_ring_size == 0) {
      CO_ASSIGN_OR_RETURN(intermediate.journal_ring_size,
                          co_await ChooseJournalRingSize(source_, use));
      CO_RETURN_IF_ERROR(co_await WriteIntermediateSuperblock(intermediate));
    }
    target_.superblock.journal_ring_size = intermediate.journal_ring_size;
    CO_RETURN_IF_ERROR(co_await RunUnderLock(
        std::min(intermediate.journal_ring_size, use.next_incarnation.GetValue()),
        [&](uint64_t index) { return ConvertRingIndex(target_, use, index); }));

    CO_RETURN_IF_ERROR(co_await WriteSuperblockCopies(target_));
    const Sector previous_image = EncodeSuperblock(source_.superblock);
    // The lock now writes the volume record in the new format.
    source_.superblock = target_.superblock;
    CO_RETURN_IF_ERROR(co_await lock_.Release());
    co_return co_await WritePrimarySuperblock(previous_image);
  }

  Task<Result<JournalUse>> ReadJournalUse() {
    CO_ASSIGN_OR_RETURN(const VolumeRecord record,
                        co_await source_.Read<VolumeRecord>(Superblock::GetVolumeAddress()));
    JournalUse use = {std::min(record.next_incarnation, source_.superblock.GetEndIncarnation())};
    CO_ASSIGN_OR_RETURN(const Bytes table, co_await source_.ReadSectors(
                                               kSlotTableSector, source_.superblock.slot_count));
    const IndexedVector<SlotIndex, std::optional<Slot>> slots = source_.DecodeSlotTable(table);
    for (const SlotIndex index : slots.GetIndexes()) {
      std::optional<Slot> slot = slots[index];
      if (!slot && !source_.superblock.IsUpgradeInProgress()) {
        co_return AdminVolume::MakeDamageError(Superblock::GetSlotAddress(index));
      }
      if (!slot) {
        const RecordAddress address = GetSlotBackupAddress(source_.superblock, index);
        CO_ASSIGN_OR_RETURN(const Sector image, co_await source_.ReadSector(address.sector));
        slot = source_.Decode<SlotBackup>(address, image).value_or(SlotBackup()).slot;
      }
      if (slot->state != SlotState::kFree) {
        use.slot_owners.insert(slot->incarnation);
      }
    }
    co_return use;
  }

  // Like RunConcurrently, and renews the lock before each batch.
  Task<Status> RunUnderLock(uint64_t count, std::function<Task<Status>(uint64_t)> action) {
    constexpr uint64_t kBatchSize = 4 * kUpgradeConcurrency;
    for (uint64_t first = 0; first < count; first += kBatchSize) {
      CO_RETURN_IF_ERROR(co_await lock_.Renew(lock_.GetRecord()));
      CO_RETURN_IF_ERROR(
          co_await RunConcurrently(std::min(kBatchSize, count - first), kUpgradeConcurrency,
                                   [&](uint64_t offset) { return action(first + offset); }));
    }
    co_return Status();
  }

  Task<Status> ConvertSlot(SlotIndex index) {
    CO_RETURN_IF_ERROR(co_await ConvertRecord<Slot>(Superblock::GetSlotAddress(index)));
    co_return co_await ConvertRecord<SlotBackup>(GetSlotBackupAddress(source_.superblock, index));
  }

  template <typename Body>
  Task<Status> ConvertRecord(RecordAddress address) {
    CO_ASSIGN_OR_RETURN(const Sector bytes, co_await source_.ReadSector(address.sector));
    std::optional<RecordImage> image = source_.DecodeImage(address, bytes);
    if (!image || !HasType(image->body, GetFormat1Type(Body::kType))) {
      co_return Status();
    }
    image->body.front() = static_cast<uint8_t>(Body::kType);
    co_return co_await ReplaceSector(target_, address.sector, bytes,
                                     target_.EncodeImage(address, std::move(image->body)));
  }

  Task<Status> WriteIntermediateSuperblock(Superblock superblock) {
    CO_RETURN_IF_ERROR(co_await WritePrimarySuperblock(
        EncodeSuperblock(std::exchange(source_.superblock, superblock))));
    co_return co_await WriteSuperblockCopies(source_);
  }

  // Writes the superblock of `source_` over `previous_image`, or over a damaged one.
  Task<Status> WritePrimarySuperblock(Sector previous_image) {
    CO_ASSIGN_OR_RETURN(const Sector current, co_await source_.ReadSector(kSuperblockSector));
    co_return co_await ReplaceSector(source_, kSuperblockSector,
                                     DecodeSuperblock(current) ? previous_image : current,
                                     EncodeSuperblock(source_.superblock));
  }

  static Task<Status> WriteSuperblockCopies(const AdminVolume& volume) {
    CO_ASSIGN_OR_RETURN(const Sector current, co_await volume.ReadSector(kSuperblockCopySector));
    CO_RETURN_IF_ERROR(co_await ReplaceSector(volume, kSuperblockCopySector, current,
                                              EncodeSuperblock(volume.superblock)));
    CO_RETURN_IF_ERROR(co_await RestoreLabels(volume));
    co_return Status();
  }

  // With the superblock that is on the device, and with the final one.
  AdminVolume source_;
  AdminVolume target_;
  MaintenanceLock lock_;
};

}  // namespace

Task<Result<uint32_t>> UpgradeVolume(Runtime& runtime, BlockDevice& device) {
  CO_ASSIGN_OR_RETURN(const AdminVolume volume,
                      co_await AdminVolume::OpenInAnyState(runtime, device));
  if (volume.superblock.IsFormat1()) {
    Upgrade upgrade(volume);
    CO_RETURN_IF_ERROR(co_await upgrade.Run());
  }
  co_return volume.superblock.format_version;
}

}  // namespace diskbound
