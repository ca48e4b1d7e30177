// The immutable description of a volume, and the addresses that follow from it.
//
// In order, a volume holds: the superblock; the volume record; the root directory's inode block; a
// copy of the superblock; the slot table; one area per slot; the region table; one journal per
// incarnation; the data area. The data area is a row of groups, and a region is a run of groups
// whose first blocks hold their group records.
#pragma once

#include <array>

#include "format/record.h"
#include "runtime/runtime.h"

namespace diskbound {

inline constexpr uint32_t kFormatVersion = 1;
inline constexpr uint64_t kSuperblockSector = 0;
inline constexpr uint64_t kSuperblockCopySector = 128;
inline constexpr uint64_t kBlocksPerGroup = 1024;

struct Superblock {
  void Visit(auto& archive) {
    archive(incompatible_features, compatible_features, uuid, volume_key, root_allocation_id,
            lease_period, slot_count, window_record_count, orphan_record_count, open_record_count,
            groups_per_region, region_capacity, journal_capacity, extent_node_capacity);
  }

  // A release refuses a volume with an incompatible feature that it does not know.
  uint64_t incompatible_features = 0;
  uint64_t compatible_features = 0;
  std::array<uint8_t, 16> uuid{};
  // Keys every checksum and the directory hash.
  uint64_t volume_key = 0;
  uint64_t root_allocation_id = 0;
  Duration lease_period = std::chrono::seconds(20);
  uint32_t slot_count = 256;
  // Sizes of the arrays in each slot's area.
  uint32_t window_record_count = 64;
  uint32_t orphan_record_count = 512;
  uint32_t open_record_count = 64;
  uint32_t groups_per_region = 512;
  // The region table has room for growth; only regions in use have records.
  uint32_t region_capacity = 0;
  // Incarnations are numbered from 1 to journal_capacity - 1.
  uint32_t journal_capacity = 0;
  // Entries per extent tree node. Tests lower it to get deep trees from small files.
  uint32_t extent_node_capacity = 186;

  [[nodiscard]] static RecordAddress GetVolumeAddress() { return {8}; }
  [[nodiscard]] BlockPointer GetRootInode() const { return {2, root_allocation_id}; }
  [[nodiscard]] static RecordAddress GetSlotAddress(uint32_t slot) {
    return {256 + uint64_t{slot}};
  }
  [[nodiscard]] RecordAddress GetFlushRequestsAddress(uint32_t slot) const {
    return {GetSlotAreaSector(slot)};
  }
  [[nodiscard]] RecordAddress GetAdoptionMarkerAddress(uint32_t slot) const {
    return {GetSlotAreaSector(slot) + 1};
  }
  [[nodiscard]] RecordAddress GetWindowAddress(uint32_t slot, uint32_t index) const {
    return {GetSlotAreaSector(slot) + kSlotAreaHeaderSize + index};
  }
  [[nodiscard]] RecordAddress GetOrphanQueueAddress(uint32_t slot, uint32_t index) const {
    return GetWindowAddress(slot, window_record_count + index);
  }
  [[nodiscard]] RecordAddress GetOpenListAddress(uint32_t slot, uint32_t index) const {
    return GetOrphanQueueAddress(slot, orphan_record_count + index);
  }
  [[nodiscard]] RecordAddress GetRegionAddress(uint64_t region) const {
    return {GetSlotAreaSector(slot_count) + region};
  }
  [[nodiscard]] RecordAddress GetJournalAddress(Incarnation incarnation) const {
    return {GetRegionAddress(region_capacity).sector + incarnation};
  }
  [[nodiscard]] RecordAddress GetGroupAddress(uint64_t group) const {
    const uint64_t index = group % groups_per_region;
    return {GetFirstBlock(group - index) * kSectorsPerBlock + index};
  }

  [[nodiscard]] uint64_t GetFirstBlock(uint64_t group) const {
    constexpr uint64_t kAlignment = 256;
    const uint64_t metadata_end = GetJournalAddress(journal_capacity).sector / kSectorsPerBlock;
    return (metadata_end / kAlignment + 1) * kAlignment + group * kBlocksPerGroup;
  }
  // `block` must be in the data area.
  [[nodiscard]] uint64_t GetGroup(uint64_t block) const {
    return (block - GetFirstBlock(0)) / kBlocksPerGroup;
  }
  [[nodiscard]] uint64_t GetRegionCount(uint64_t group_count) const {
    return (group_count + groups_per_region - 1) / groups_per_region;
  }
  // How many blocks at the start of `group` hold group records. They are always marked allocated.
  [[nodiscard]] uint64_t GetGroupRecordBlockCount(uint64_t group) const {
    return group % groups_per_region == 0
               ? (groups_per_region + kSectorsPerBlock - 1) / kSectorsPerBlock
               : 0;
  }
  // The number of blocks that inodes and their contents can use.
  [[nodiscard]] uint64_t GetCapacity(uint64_t group_count) const {
    return group_count * kBlocksPerGroup -
           GetRegionCount(group_count) * GetGroupRecordBlockCount(0);
  }

  [[nodiscard]] Duration GetHeartbeatInterval() const { return lease_period / 20; }

 private:
  // The flush requests, the adoption marker and six unused sectors.
  static constexpr uint64_t kSlotAreaHeaderSize = 8;

  [[nodiscard]] uint64_t GetSlotAreaSector(uint64_t slot) const {
    return GetSlotAddress(slot_count).sector + slot * (kSlotAreaHeaderSize + window_record_count +
                                                       orphan_record_count + open_record_count);
  }
};

Sector EncodeSuperblock(const Superblock& superblock);

// Fails with EMEDIUMTYPE if `bytes` is no Diskbound superblock, with EPROTONOSUPPORT for an unknown
// version or feature, and with EUCLEAN if it is damaged.
Result<Superblock> DecodeSuperblock(const Sector& bytes);

// Reads and decodes the superblock, and checks that the device can hold its metadata. Fails
// with EAGAIN if none of `max_attempt_count` reads gets an answer.
Task<Result<Superblock>> ReadSuperblock(Runtime& runtime, BlockDevice& device,
                                        int max_attempt_count = 2);

}  // namespace diskbound
