// The only way in which a repair changes the volume.
#pragma once

#include "tools/admin/maintenance.h"
#include "tools/fsck/analysis.h"

namespace diskbound {

// Every write is a compare-and-write against an image that was read while the maintenance lock was
// held. Such an image can return as file data, so the next repair fences this one (ToolFence).
class RepairWriter {
 public:
  RepairWriter(const AdminVolume& volume, MaintenanceLock& lock)
      : volume_(volume), lock_(lock), lock_mutex_(volume.runtime, 1) {}

  // Renews the lock at the heartbeat interval until `stop` is set or a renewal fails.
  Task<Status> KeepLock(Event& stop);
  // Raises the fields of the volume record to at least these values.
  Task<Status> RaiseVolumeRecord(Incarnation next_incarnation, uint64_t group_count);

  Task<Status> WriteSector(SectorNumber sector, Sector bytes);
  Task<Status> WriteBlocks(BlockNumber block, std::span<const uint8_t> bytes);
  // Both also write the record's mirror, if it has one. VersionWriter changes the records that
  // snapshots may show.
  Task<Status> WriteBody(RecordAddress address, Bytes body, VersionTag tag);
  template <typename Body>
  Task<Status> WriteRecord(RecordAddress address, const Body& body) {
    return WriteBody(address, EncodeBody(body), {});
  }

  [[nodiscard]] uint64_t GetWrittenSectorCount() const { return written_sector_count_; }

 private:
  Task<Status> RenewLockIfDue();

  const AdminVolume& volume_;
  MaintenanceLock& lock_;
  Semaphore lock_mutex_;
  Instant next_renewal_time_ = Instant::min();
  uint64_t written_sector_count_ = 0;
};

}  // namespace diskbound
