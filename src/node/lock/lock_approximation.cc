#include "node/lock/lock_approximation.h"

#include <algorithm>
#include <optional>

#include "node/lock/lock_table.h"

namespace diskbound {
namespace {

// Conflicts with nothing, and differs from every closing mark.
LockRange MakeApproximationMark(uint64_t first_offset) {
  return {LockKind::kDelegation, LockMode::kUnlocked, first_offset};
}

}  // namespace

std::vector<LockRange> ApproximateRanges(std::vector<LockRange> ranges,
                                         const std::vector<NodeLock>& peer_locks) {
  const size_t free_count = CountFreeLockRanges(peer_locks).value_or(0);
  std::optional<uint64_t> first_offset;
  for (size_t index = ranges.size(); index-- > 1 && ranges.size() > free_count / 2;) {
    LockRange joined = ranges[index - 1];
    joined.last_offset = ranges[index].last_offset;
    const auto has_conflict = [&](const NodeLock& lock) { return HasConflict(lock.range, joined); };
    if (joined.kind == ranges[index].kind && joined.mode == ranges[index].mode &&
        std::ranges::none_of(peer_locks, has_conflict)) {
      ranges[index - 1] = joined;
      ranges.erase(ranges.begin() + static_cast<ptrdiff_t>(index));
      first_offset = std::min(first_offset.value_or(LockRange::kMaxOffset), joined.first_offset);
    }
  }
  if (first_offset && ranges.size() < free_count) {
    ranges.push_back(MakeApproximationMark(*first_offset));
  }
  return ranges;
}

bool MayLieInGap(LockRange requested, const NodeLock& conflict, std::span<const NodeLock> locks) {
  const auto is_covering_mark = [&](const NodeLock& lock) {
    return lock == NodeLock{conflict.holder, MakeApproximationMark(lock.range.first_offset)} &&
           lock.range.first_offset <= conflict.range.first_offset;
  };
  return requested.first_offset > conflict.range.first_offset &&
         requested.last_offset < conflict.range.last_offset &&
         std::ranges::any_of(locks, is_covering_mark);
}

}  // namespace diskbound
