// The volume record and its backup, as nodes and tools use them.
#pragma once

#include <functional>

#include "format/node_records.h"

namespace diskbound {

// A change goes to the record, or to the backup while the record is damaged. Processes can disagree
// about that, so two can take the same incarnation number: the creation of its journal decides.
class VolumeRecordAccess {
 public:
  // `read` and `replace` fail with EIO for a sector that the device refuses.
  struct SectorAccess {
    std::function<Task<Status>(RecordAddress, Sector& image)> read;
    std::function<Result<VolumeRecord>(RecordAddress, const Sector& image)> decode;
    std::function<Task<Result<bool>>(RecordAddress, Sector expected, VolumeRecord value)> replace;
  };

  VolumeRecordAccess(const Superblock& superblock, SectorAccess access)
      : access_(std::move(access)), backup_{superblock.GetVolumeBackupAddress()} {}

  // Returns the record, or its backup if it is damaged, with the higher of their counters.
  Task<Result<VolumeRecord>> Read();
  // Returns false if the record has changed since the last call, which must be a successful Read.
  Task<Result<bool>> Replace(VolumeRecord value);
  // Copies every earlier change to the backup, unless the device refuses that sector. Returns what
  // Read does.
  Task<Result<VolumeRecord>> UpdateBackup();

 private:
  struct Copy {
    RecordAddress address;
    bool is_readable = false;
    Sector image{};
    Result<VolumeRecord> value;
  };

  Task<Status> ReadCopy(Copy& copy) const;

  SectorAccess access_;
  Copy primary_{Superblock::GetVolumeAddress()};
  Copy backup_;
};

}  // namespace diskbound
