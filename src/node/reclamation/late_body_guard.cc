#include "node/reclamation/late_body_guard.h"

#include "base/coverage.h"

namespace diskbound {

const Slot* LateBodyGuard::FindUndrainedSlot(Incarnation creator) const {
  for (const SlotEntry& entry : membership_.GetTable()) {
    const Slot& slot = entry.value;
    // A damaged slot without a backup has no incarnation, and may be anybody's.
    if ((slot.incarnation == creator || slot.incarnation == kNoIncarnation) &&
        slot.state != SlotState::kFree && !slot.is_quiescent) {
      return &slot;
    }
  }
  return nullptr;
}

bool LateBodyGuard::MustRetain(InodeBlock orphan, const Inode& inode) {
  if (!inode.has_aborted_intent && inode.deferred_sequence == 0) {
    return false;
  }
  const Slot* const slot = FindUndrainedSlot(inode.creator);
  if (slot == nullptr) {
    quarantined_creators_.erase(orphan);
    return false;
  }
  CountBranch("deferred.orphan_retained");
  if (slot->state == SlotState::kQuarantined) {
    quarantined_creators_[orphan] = inode.creator;
  }
  return true;
}

bool LateBodyGuard::IsQuarantined(InodeBlock orphan) const {
  const auto found = quarantined_creators_.find(orphan);
  return found != quarantined_creators_.end() && FindUndrainedSlot(found->second) != nullptr;
}

}  // namespace diskbound
