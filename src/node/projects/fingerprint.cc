#include "node/projects/fingerprint.h"

namespace diskbound {

uint64_t ComputeFingerprint(const Inode& inode, uint64_t volume_key) {
  Bytes bytes;
  Encoder encoder(bytes);
  encoder(inode.mode, inode.uid, inode.gid, inode.device_number, inode.size, inode.access_time,
          inode.modification_time, inode.extended_attributes.checksum,
          inode.access_control_list.checksum, inode.inline_data_checksum, inode.has_lost_writes);
  for (const Extent& extent : inode.extents) {
    encoder(extent.file_block, extent.checksum);
  }
  return ComputeChecksum(bytes, volume_key);
}

}  // namespace diskbound
