// Keeps an inode's block from being reused while the body of its deferred intent can still land.
#pragma once

#include "node/membership/membership.h"
#include "node/reclamation/orphan_release.h"

namespace diskbound {

class LateBodyGuard {
 public:
  explicit LateBodyGuard(const Membership& membership) : membership_(membership) {}

  // What must stay of the `orphan` with the value `inode`. Its grace period must have
  // ended, so that the slot table is more recent than the inode.
  Retention GetRetention(InodeBlock orphan, const Inode& inode);
  // Whether GetRetention has found that `orphan` awaits the end of a quarantine, and it still does.
  [[nodiscard]] bool IsQuarantined(InodeBlock orphan) const;

 private:
  const Membership& membership_;
  std::map<InodeBlock, Incarnation> quarantined_creators_;
};

}  // namespace diskbound
