// Records that format 3 reserves for snapshots, monitoring and the search for free space. All are
// changed by a plain compare-and-write. mkfs and upgrade write the epoch record and its backup. The
// others are created on first use: a sector with any other contents stands for the default value.
#pragma once

#include <string>

#include "format/superblock.h"

namespace diskbound {

// The current snapshot epoch.
struct EpochRecord {
  static constexpr RecordType kType = RecordType::kEpoch;
  void Visit(auto& archive) {
    archive(TrailingFields(epoch, is_sealing, last_cancelled_epoch, last_unlisted_epoch));
  }

  uint32_t epoch = 0;
  // Some open journals may still have the previous epoch.
  bool is_sealing = false;
  // The last epoch that has begun although a journal may not have been sealed.
  uint32_t last_cancelled_epoch = 0;
  // The last epoch in which an unlink may have changed a covered leaf without a copy.
  uint32_t last_unlisted_epoch = 0;
};

// Returns the addresses of the epoch record and its backup.
inline std::array<RecordAddress, 2> GetEpochAddresses(const Superblock& superblock) {
  return {{{SectorNumber(10)}, {superblock.GetBackupSector(BackupIndex::kEpoch)}}};
}

// A hint: each set bit says that kRegionsPerBit consecutive regions are all full. The records cover
// 58 million regions, and any further regions have no bit.
struct RegionSummary {
  static constexpr RecordType kType = RecordType::kRegionSummary;
  static constexpr SectorNumber kFirstSector{32};
  static constexpr uint32_t kRecordCount = 64;
  static constexpr uint32_t kRegionsPerBit = 256;
  void Visit(auto& archive) { archive(TrailingFields(full_bits)); }

  std::array<uint8_t, 448> full_bits{};
};

struct NodeEvent {
  static constexpr size_t kMaxMessageSize = 255;
  void Visit(auto& archive) { archive(wall_time, incarnation, kind, message); }

  int64_t wall_time = 0;
  Incarnation incarnation;
  uint16_t kind = 0;
  std::string message;
};

// One record of a slot's ring, with as many events as fit.
struct EventList {
  static constexpr RecordType kType = RecordType::kEventList;
  void Visit(auto& archive) { archive(first_number, TrailingSequence<decltype(events)>{events}); }

  // A slot's events are numbered consecutively across its owners.
  uint64_t first_number = 0;
  std::vector<NodeEvent> events;
};

// The size of the ring that mkfs adds to `open_list_count` sectors, and that upgrade takes from
// them.
constexpr uint32_t ChooseEventRecordCount(uint32_t open_list_count) { return open_list_count / 8; }

// `index` must be below Superblock::event_record_count.
inline RecordAddress GetEventListAddress(const Superblock& superblock, SlotIndex slot,
                                         uint32_t index) {
  return superblock.GetOpenListAddress(slot, superblock.GetOpenListCount() + index);
}

}  // namespace diskbound
