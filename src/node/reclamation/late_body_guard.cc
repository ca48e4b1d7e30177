#include "node/reclamation/late_body_guard.h"

#include "base/coverage.h"
#include "node/space/late_bodies.h"

namespace diskbound {

Retention LateBodyGuard::GetRetention(InodeBlock orphan, const Inode& inode) {
  const Slot* const slot = FindLateBodyWriter(membership_.GetTable(), inode);
  if (slot == nullptr) {
    quarantined_creators_.erase(orphan);
    return Retention::kNone;
  }
  CountBranch("deferred.orphan_retained");
  if (AwaitsQuarantineEnd(membership_.GetTable(), inode)) {
    quarantined_creators_[orphan] = inode.creator;
    return Retention::kAll;
  }
  return slot->state == SlotState::kQuarantined ? Retention::kInodeBlock : Retention::kAll;
}

bool LateBodyGuard::IsQuarantined(InodeBlock orphan) const {
  const auto found = quarantined_creators_.find(orphan);
  return found != quarantined_creators_.end() &&
         FindUndrainedSlot(membership_.GetTable(), found->second) != nullptr;
}

}  // namespace diskbound
