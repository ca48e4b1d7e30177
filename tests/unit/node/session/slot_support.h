// Helpers for scenarios that damage a slot or its area.
#pragma once

#include "support/scenario_support.h"

namespace diskbound {

// The node must have a live slot that is intact.
inline SlotIndex FindSlotIndex(SimulatedCluster& cluster, size_t node_index) {
  const VolumeView view(cluster.GetLun().GetStore(), cluster.GetSuperblock());
  for (SlotIndex index(0);; ++index) {
    CHECK(index < SlotIndex(cluster.GetSuperblock().slot_count));
    const Slot slot = view.ReadRecord<Slot>(Superblock::GetSlotAddress(index)).value_or(Slot());
    if (slot.state == SlotState::kLive && slot.node_name == cluster.GetNode(node_index).name) {
      return index;
    }
  }
}

inline bool CoversRecord(const LunCommand& command, RecordAddress address) {
  return address.sector >= command.sector &&
         address.sector < command.sector + command.data.size() / kSectorSize;
}

}  // namespace diskbound
