#include "tools/fsck/repair_writer.h"

#include "format/root_mirror.h"

namespace diskbound {

Task<Status> RepairWriter::RenewLockIfDue() {
  const Semaphore::Permit permit = co_await lock_mutex_.Acquire();
  const Instant now = volume_.runtime.Now();
  if (now >= next_renewal_time_) {
    CO_RETURN_IF_ERROR(co_await lock_.Renew(lock_.GetRecord()));
    next_renewal_time_ = now + volume_.superblock.GetHeartbeatInterval();
  }
  co_return Status();
}

Task<Status> RepairWriter::KeepLock(Event& stop) {
  while (!co_await stop.WaitFor(volume_.superblock.GetHeartbeatInterval())) {
    CO_RETURN_IF_ERROR(co_await RenewLockIfDue());
  }
  co_return Status();
}

Task<Status> RepairWriter::RaiseVolumeRecord(Incarnation next_incarnation, uint64_t group_count) {
  const Semaphore::Permit permit = co_await lock_mutex_.Acquire();
  VolumeRecord record = lock_.GetRecord();
  if (record.next_incarnation >= next_incarnation && record.group_count >= group_count) {
    co_return Status();
  }
  record.next_incarnation = std::max(record.next_incarnation, next_incarnation);
  record.group_count = std::max(record.group_count, group_count);
  ++written_sector_count_;
  co_return co_await lock_.Renew(record);
}

Task<Status> RepairWriter::WriteSector(SectorNumber sector, Sector bytes) {
  CO_ASSIGN_OR_RETURN(const Sector current, co_await volume_.ReadSector(sector));
  if (current == bytes) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await RenewLockIfDue());
  CO_ASSIGN_OR_RETURN(const bool is_written,
                      co_await volume_.CompareAndWrite(sector, current, bytes));
  if (!is_written) {
    co_return MakeError(EBUSY, "sector {} changed during the repair; run the repair again", sector);
  }
  ++written_sector_count_;
  co_return Status();
}

Task<Status> RepairWriter::WriteBlocks(BlockNumber block, std::span<const uint8_t> bytes) {
  return RunConcurrently(bytes.size() / kSectorSize, kSectorsPerBlock, [=, this](uint64_t index) {
    return WriteSector(GetFirstSector(block) + index, CopySector(GetSector(bytes, index)));
  });
}

Task<Status> RepairWriter::WriteBody(RecordAddress address, Bytes body, VersionTag tag) {
  CO_RETURN_IF_ERROR(co_await WriteSector(address.sector, volume_.EncodeImage(address, body, tag)));
  if (const std::optional<RecordAddress> mirror = FindMirror(volume_.superblock, address)) {
    co_return co_await WriteBody(*mirror, std::move(body), tag);
  }
  co_return Status();
}

}  // namespace diskbound
