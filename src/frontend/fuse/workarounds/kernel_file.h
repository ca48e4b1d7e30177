// What the node knows about the kernel's inode of one node id.
#pragma once

#include <cstdint>

namespace diskbound {

struct KernelFile {
  // A lower bound of the kernel's size. The kernel discards some replies without notice, so a reply
  // only lowers it.
  uint64_t min_size = UINT64_MAX;
  // How often this node has gained a lock, and the count that the pages and the size reflect.
  uint64_t lock_count = 0;
  uint64_t refreshed_lock_count = 0;
  uint32_t truncation_count = 0;
  uint32_t failed_writeback_count = 0;
  uint32_t handle_count = 0;
  // Only a handle with O_RDWR allows a mapping that makes pages dirty.
  uint32_t read_write_handle_count = 0;
  // The kernel has read pages since the file was opened, which drops the earlier ones.
  bool has_pages = false;
};

}  // namespace diskbound
