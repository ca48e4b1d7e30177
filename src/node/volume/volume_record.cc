#include "node/volume/volume_record.h"

namespace diskbound {
namespace {

VolumeRecordAccess::SectorAccess MakeReadOnlyAccess(Volume& volume) {
  return {.read = [&](RecordAddress address,
                      Sector& image) { return volume.Read(address.sector, image); },
          .decode =
              [&](RecordAddress address, const Sector& image) {
                return volume.DecodePlainRecord<VolumeRecord>(address, image);
              }};
}

Task<Result<bool>> ReplaceVolumeRecord(WriteChannel& channel, RecordAddress address,
                                       Sector expected, VolumeRecord value) {
  StoredRecord<VolumeRecord> record = {.image = expected};
  co_return co_await channel.Replace(address, record, value);
}

}  // namespace

Task<Result<VolumeRecord>> ReadVolumeRecord(Volume& volume) {
  VolumeRecordAccess access(volume.GetSuperblock(), MakeReadOnlyAccess(volume));
  co_return co_await access.Read();
}

VolumeRecordAccess MakeVolumeRecordAccess(WriteChannel& channel) {
  VolumeRecordAccess::SectorAccess access = MakeReadOnlyAccess(channel.GetVolume());
  access.replace = std::bind_front(ReplaceVolumeRecord, std::ref(channel));
  return {channel.GetVolume().GetSuperblock(), std::move(access)};
}

}  // namespace diskbound
