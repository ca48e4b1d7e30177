#include "node/api/types.h"

#include <sys/stat.h>

namespace diskbound {

Attributes MakeAttributes(InodeId id, const Inode& inode) {
  return {.id = id,
          .mode = inode.mode,
          .uid = inode.uid,
          .gid = inode.gid,
          .link_count = inode.link_count,
          .device_number = inode.device_number,
          .size = inode.size,
          .block_count = inode.block_count,
          .access_time = inode.access_time,
          .modification_time = inode.modification_time,
          .change_time = inode.change_time,
          .parent = S_ISDIR(inode.mode) ? inode.parent : InodeId(),
          .has_acl = inode.access_control_list.block != kNoBlock,
          .acl_checksum = inode.access_control_list.checksum,
          .flags = {inode.is_immutable, inode.is_append_only},
          .is_write_locked = inode.writer != kNoIncarnation};
}

Status CheckName(std::string_view name) {
  if (name.size() > kMaxNameSize) {
    return MakeError(ENAMETOOLONG);
  }
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) {
    return MakeError(EINVAL);
  }
  return {};
}

}  // namespace diskbound
