#include "node/space/late_bodies.h"

namespace diskbound {

const Slot* FindUndrainedSlot(const SlotTable& table, Incarnation creator) {
  for (const SlotEntry& entry : table) {
    const Slot& slot = entry.value;
    // A damaged slot without a backup has no incarnation, and may be anybody's.
    if ((slot.incarnation == creator || slot.incarnation == kNoIncarnation) &&
        slot.state != SlotState::kFree && !slot.is_quiescent) {
      return &slot;
    }
  }
  return nullptr;
}

const Slot* FindLateBodyWriter(const SlotTable& table, const Inode& inode) {
  if (!inode.has_aborted_intent && inode.deferred_sequence == 0) {
    return nullptr;
  }
  return FindUndrainedSlot(table, inode.creator);
}

bool AwaitsQuarantineEnd(const SlotTable& table, const Inode& inode) {
  const Slot* const slot = FindLateBodyWriter(table, inode);
  return slot != nullptr && slot->state == SlotState::kQuarantined && inode.extents.empty() &&
         ListAttachments(inode).empty();
}

}  // namespace diskbound
