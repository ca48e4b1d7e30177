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

Task<Status> RepairWriter::ApplyFix(VolumeReader& reader, const RecordFix& fix) {
  CO_ASSIGN_OR_RETURN(RecordValue value, co_await reader.ReadCopy(fix.address.sector));
  if (value.allocation_id != fix.address.allocation_id) {
    value = {};
  }
  Bytes body = value.body;
  fix.edit(body);
  const VersionTag tag = fix.tag.value_or(value.tag);
  if (body == value.body && tag == value.tag) {
    co_return Status();
  }
  if (std::optional<Inode> inode = DecodeBody<Inode>(body);
      inode && epoch_ > 0 && inode->link_count > 0 && !fix.tag) {
    AddToAllProjects(*inode);
    body = EncodeBody(*inode);
  }
  co_return co_await WriteBody(fix.address, std::move(body), tag);
}

Task<Status> RepairWriter::RecordMovedInode(VolumeReader& reader, InodeId id) {
  if (epoch_ == 0) {
    co_return Status();
  }
  const RecordFix fix = EditRecord<Inode>(RepairStage::kSalvage, id.GetAddress(),
                                          [this](Inode& inode) { AddToAllProjects(inode); });
  co_return co_await ApplyFix(reader, fix);
}

void RepairWriter::AddToAllProjects(Inode& inode) const {
  inode.former_project = kAllProjects;
  inode.former_epoch = epoch_;
  inode.identifies_entry = false;
}

Task<Status> RepairWriter::WriteBody(RecordAddress address, Bytes body,
                                     std::optional<VersionTag> tag) {
  if (!tag && epoch_ > 0) {
    VolumeReader reader(volume_, VolumeReader::Mode::kRepair);
    CO_ASSIGN_OR_RETURN(const RecordValue value, co_await reader.ReadRecord(address.sector));
    tag = value.allocation_id == address.allocation_id ? value.tag : VersionTag();
  }
  CO_RETURN_IF_ERROR(co_await WriteSector(
      address.sector, volume_.EncodeImage(address, body, tag.value_or(VersionTag()))));
  if (const std::optional<RecordAddress> mirror = FindMirror(volume_.superblock, address)) {
    co_return co_await WriteBody(*mirror, std::move(body), tag);
  }
  co_return Status();
}

}  // namespace diskbound
