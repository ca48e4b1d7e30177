// Keeps an inode's block from being reused while the body of its deferred intent can still land.
#pragma once

#include "format/inode_records.h"
#include "node/membership/membership.h"

namespace diskbound {

class LateBodyGuard {
 public:
  explicit LateBodyGuard(const Membership& membership) : membership_(membership) {}

  // Whether the `orphan` with the value `inode` must not be freed yet. Its grace period must have
  // ended, so that the slot table is more recent than the inode.
  bool MustRetain(InodeBlock orphan, const Inode& inode);
  // Whether MustRetain has found that `orphan` awaits the end of a quarantine, and it still does.
  [[nodiscard]] bool IsQuarantined(InodeBlock orphan) const;

 private:
  // Returns the slot of `creator` if a write of that incarnation can still land, or null.
  [[nodiscard]] const Slot* FindUndrainedSlot(Incarnation creator) const;

  const Membership& membership_;
  std::map<InodeBlock, Incarnation> quarantined_creators_;
};

}  // namespace diskbound
