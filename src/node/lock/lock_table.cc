#include "node/lock/lock_table.h"

#include <algorithm>

namespace diskbound {
namespace {

bool HasOverlap(const LockRange& first, const LockRange& second) {
  return first.kind == second.kind && first.first_offset <= second.last_offset &&
         second.first_offset <= first.last_offset;
}

// Extends `range` by `other` if they are alike and overlap or touch. Returns whether it did.
bool TryMerge(LockRange& range, const LockRange& other) {
  if (range.kind != other.kind || range.mode != other.mode ||
      range.first_offset > other.last_offset + 1 || other.first_offset > range.last_offset + 1) {
    return false;
  }
  range.first_offset = std::min(range.first_offset, other.first_offset);
  range.last_offset = std::max(range.last_offset, other.last_offset);
  return true;
}

}  // namespace

bool HasConflict(const LockRange& first, const LockRange& second) {
  const auto [weaker_mode, stronger_mode] = std::minmax(first.mode, second.mode);
  return weaker_mode != LockMode::kUnlocked && stronger_mode == LockMode::kExclusive &&
         (HasOverlap(first, second) || first.kind == LockKind::kDelegation ||
          second.kind == LockKind::kDelegation);
}

std::optional<FileLock> LockTable::FindConflict(const FileLock& request) const {
  const auto conflict = std::ranges::find_if(locks_, [&](const FileLock& lock) {
    return lock.owner != request.owner && HasConflict(lock.range, request.range);
  });
  return conflict == locks_.end() ? std::nullopt : std::optional(*conflict);
}

void LockTable::Apply(const FileLock& request) {
  FileLock added = request;
  std::vector<FileLock> locks;
  for (const FileLock& lock : locks_) {
    const bool is_own = lock.owner == request.owner;
    if (is_own && lock.handle == request.handle && TryMerge(added.range, lock.range)) {
      continue;
    }
    if (!is_own || !HasOverlap(lock.range, request.range)) {
      locks.push_back(lock);
      continue;
    }
    if (lock.range.first_offset < request.range.first_offset) {
      locks.emplace_back(lock).range.last_offset = request.range.first_offset - 1;
    }
    if (lock.range.last_offset > request.range.last_offset) {
      locks.emplace_back(lock).range.first_offset = request.range.last_offset + 1;
    }
  }
  if (added.range.mode != LockMode::kUnlocked) {
    locks.push_back(added);
  }
  locks_ = std::move(locks);
  RemoveUnusedState();
}

void LockTable::ApplyWeakening(const FileLock& request) {
  for (FileLock lock : std::vector(locks_)) {
    if (lock.owner == request.owner && lock.range.mode > request.range.mode &&
        HasOverlap(lock.range, request.range)) {
      lock.range = {lock.range.kind, request.range.mode,
                    std::max(lock.range.first_offset, request.range.first_offset),
                    std::min(lock.range.last_offset, request.range.last_offset)};
      Apply(lock);
    }
  }
}

void LockTable::RemoveHandle(FileHandle handle) {
  std::erase_if(locks_, [handle](const FileLock& lock) { return lock.handle == handle; });
  RemoveUnusedState();
}

void LockTable::MarkClosing(FileHandle handle) {
  closing_handles_.insert(handle);
  RemoveUnusedState();
}

void LockTable::RemoveUnusedState() {
  std::erase_if(closing_handles_, [this](FileHandle handle) {
    return std::ranges::count(locks_, handle, &FileLock::handle) == 0;
  });
  is_escalated_ = is_escalated_ && std::ranges::any_of(locks_, [](const FileLock& lock) {
                    return lock.range.kind == LockKind::kFcntl;
                  });
}

std::vector<LockRange> LockTable::Summarize() const {
  std::vector<LockRange> ranges(locks_.size());
  std::ranges::transform(locks_, ranges.begin(), [this](const FileLock& lock) {
    return is_escalated_ && lock.range.kind == LockKind::kFcntl ? kEscalatedRange : lock.range;
  });
  for (const FileLock& lock : locks_) {
    if (closing_handles_.contains(lock.handle)) {
      ranges.push_back(MakeClosingMark(lock.range.kind));
    }
  }
  std::ranges::sort(ranges);
  std::vector<LockRange> summary;
  for (const LockRange& range : ranges) {
    if (summary.empty() || !TryMerge(summary.back(), range)) {
      summary.push_back(range);
    }
  }
  return summary;
}

}  // namespace diskbound
