// Records that format 3 reserves for snapshots, monitoring and the search for free space. All are
// changed by a plain compare-and-write. mkfs and upgrade write the epoch record and its backup. The
// others are created on first use: a sector with any other contents stands for the default value.
#pragma once

#include "format/superblock.h"

namespace diskbound {

enum class TreeRemovalState : uint8_t {
  kDisabled,
  // Transactions of later epochs check that their directories are linked.
  kAnnounced,
  // A cut has followed the announcement, so trees may be removed.
  kEnabled,
};

// The projects whose scheduled snapshot of one hour or day a user has deleted.
struct DeletedPeriod {
  bool operator==(const DeletedPeriod&) const = default;
  [[nodiscard]] bool Contains(uint32_t number, uint16_t project) const {
    return period_number == number && (project_bits.at(project / 8) >> project % 8 & 1) != 0;
  }

  // Hours or days since the Unix epoch.
  uint32_t period_number = 0;
  // By ProjectId.
  std::array<uint8_t, 32> project_bits{};
};

// The requests for recounts that the catalog could not take.
struct PendingRecounts {
  bool operator==(const PendingRecounts&) const = default;
  [[nodiscard]] bool Contains(uint16_t project) const {
    return (project_bits.at(project / 8) >> project % 8 & 1) != 0;
  }

  // As ProjectEntry::requested_count_epoch.
  uint32_t requested_count_epoch = 0;
  // By ProjectId.
  std::array<uint8_t, 32> project_bits{};
};

// The current snapshot epoch.
struct EpochRecord {
  static constexpr RecordType kType = RecordType::kEpoch;
  void Visit(auto& archive) {
    archive(TrailingFields(epoch, is_sealing, last_cancelled_epoch, last_unlisted_epoch,
                           tree_removal_state, deleted_hour, deleted_day, pending_recounts,
                           reserved_project_bits));
  }

  uint32_t epoch = 0;
  // Some open journals may still have the previous epoch.
  bool is_sealing = false;
  // The last epoch that has begun although a journal may not have been sealed.
  uint32_t last_cancelled_epoch = 0;
  // The last epoch in which an unlink may have changed a covered leaf without a copy.
  uint32_t last_unlisted_epoch = 0;
  TreeRemovalState tree_removal_state = TreeRemovalState::kDisabled;
  // Hints for the schedules. The backup may lag, and a node of release 0.4.0 clears them.
  DeletedPeriod deleted_hour;
  DeletedPeriod deleted_day;
  // The backup may lag in these too, and a node of release 0.4.0 clears them.
  PendingRecounts pending_recounts;
  // By ProjectId: files may still store the id of this deleted project.
  std::array<uint8_t, 32> reserved_project_bits{};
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

}  // namespace diskbound
