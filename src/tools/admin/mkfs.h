// Creation of an empty volume.
#pragma once

#include <optional>

#include "format/inode_records.h"
#include "tools/admin/tool_fence.h"

namespace diskbound {

struct DirectoryOwner {
  uint32_t uid = 0;
  uint32_t gid = 0;
};

inline constexpr uint32_t kDefaultSlotCount = 512;

struct FormatOptions {
  // By default kDefaultSlotCount, or half of that on a device of less than 100 GB.
  std::optional<uint32_t> slot_count;
  Duration lease_period = Superblock().lease_period;
  // How many bytes of the device to use, or 0 for all. GrowVolume can add the rest.
  uint64_t size = 0;
  // Format a device that holds data.
  bool force = false;
  // The operator's confirmation that no node of the old volume can still write. It is off because a
  // paused node's delayed writes would corrupt the new volume, which has no quarantine for them.
  bool were_hosts_reset = false;
  DirectoryOwner root_owner{};

  // The remaining fields set the Superblock fields of the same names. All but `journal_capacity`
  // are for tests.
  uint32_t pool_record_count = Superblock().pool_record_count;
  uint32_t orphan_record_count = Superblock().orphan_record_count;
  // Without the ring of events.
  uint32_t open_record_count = Superblock().open_record_count;
  uint32_t extent_node_capacity = Superblock().extent_node_capacity;
  // By default, these follow from the size of the device.
  std::optional<uint32_t> groups_per_region;
  std::optional<uint32_t> region_capacity;
  std::optional<uint32_t> journal_capacity;
  // Sets VolumeRecord::group_count. It takes precedence over `size`.
  std::optional<uint64_t> group_count;
};

// Fails without changing any file with EINVAL for options out of range, ENOSPC if the device is
// too small, EEXIST if it holds data and `force` is not set, EBUSY if it holds a volume that is in
// use, and EPERM if a node or tool cannot be fenced and `were_hosts_reset` is not set. If a
// slot of that volume is live but unresponsive, the check takes one lease period. An interrupted
// call leaves the old volume, possibly in maintenance, or no volume.
Task<Status> FormatVolume(Runtime& runtime, BlockDevice& device, FormatOptions options,
                          ToolProcess process = {});

// The inode block of a directory without entries that root owns.
Bytes EncodeEmptyDirectory(const AdminVolume& volume, InodeId id, InodeId parent,
                           uint32_t permissions, DirectoryOwner owner = {});

}  // namespace diskbound
