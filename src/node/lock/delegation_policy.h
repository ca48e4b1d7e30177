// Decides when a node lists a delegation in place of its advisory locks.
#pragma once

#include "node/lock/lock_table.h"

namespace diskbound {

// Whether a delegation of `mode` may stand for `table`.
bool CanDelegate(LockMode mode, const LockTable& table);

// One per handle. A recall delays a peer by as much as dozens of grants cost, so each attempt takes
// four times as many grants as the one before.
class DelegationPolicy {
 public:
  // Records a grant without a delegation, and returns the mode of the one to try for, if any.
  std::optional<LockMode> RecordGrant(LockMode mode) {
    strongest_mode_ = std::max(strongest_mode_, mode);
    if (++grant_count_ < threshold_) {
      return std::nullopt;
    }
    grant_count_ = 0;
    threshold_ = std::min(threshold_ * 4, kMaxThreshold);
    return std::exchange(strongest_mode_, LockMode::kUnlocked);
  }

  static constexpr uint32_t kMinThreshold = 6;

 private:
  static constexpr uint32_t kMaxThreshold = 1536;

  uint32_t grant_count_ = 0;
  uint32_t threshold_ = kMinThreshold;
  LockMode strongest_mode_ = LockMode::kUnlocked;
};

}  // namespace diskbound
