// What Inode::device_number holds in a regular file. It tells peers that the file's creator may
// have it open without having reported that, so that a create needs no command for this.
#pragma once

#include "format/inode_records.h"
#include "format/node_records.h"

namespace diskbound {

// The stamps of one incarnation are consecutive odd numbers from a pseudo-random start. Files of
// format 1 have 0. `report_number` is Slot::heartbeat_count of the first report after the create.
inline uint32_t MakeCreationStamp(Incarnation creator, uint64_t report_number) {
  constexpr uint32_t kHashMultiplier = 0x9e3779b9;
  return static_cast<uint32_t>(uint64_t{creator.GetValue()} * kHashMultiplier + 2 * report_number) |
         1;
}

// Whether `owner` may have created `inode` after its report `report_number`. True for one in
// 128 of other incarnations' files.
inline bool MayBeCreatedAfterReport(const Inode& inode, Incarnation owner, uint64_t report_number) {
  // 2^24 reports take more than a week, and a node is taken over if none reaches the device.
  constexpr uint32_t kMaxDistance = uint32_t{2} << 24;
  return inode.device_number != 0 &&
         inode.device_number - MakeCreationStamp(owner, report_number + 1) < kMaxDistance;
}

}  // namespace diskbound
