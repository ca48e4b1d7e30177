#include "tools/admin/volume_record.h"

#include "protocol/volume_record.h"

namespace diskbound {
namespace {

VolumeRecordAccess MakeVolumeRecordAccess(const AdminVolume& volume) {
  return VolumeRecordAccess(
      volume.superblock,
      {.read = [&](RecordAddress address,
                   Sector& image) { return volume.ReadInto(address.sector, image); },
       .decode = [&](RecordAddress address, const Sector& image) -> Result<VolumeRecord> {
         if (const auto record = volume.Decode<VolumeRecord>(address, image)) {
           return *record;
         }
         return AdminVolume::MakeDamageError(address);
       },
       .replace =
           [&](RecordAddress address, Sector expected, VolumeRecord value) {
             return volume.CompareAndWrite(address.sector, expected,
                                           volume.EncodeImage(address, EncodeBody(value)));
           }});
}

}  // namespace

Task<Result<VolumeRecord>> ReadVolumeRecord(const AdminVolume& volume) {
  VolumeRecordAccess access = MakeVolumeRecordAccess(volume);
  co_return co_await access.Read();
}

Task<Result<VolumeRecord>> UpdateVolumeBackup(const AdminVolume& volume) {
  VolumeRecordAccess access = MakeVolumeRecordAccess(volume);
  co_return co_await (volume.superblock.format_version == 1 ? access.Read()
                                                            : access.UpdateBackup());
}

}  // namespace diskbound
