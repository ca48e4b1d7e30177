// The holder's side of the delegations of AdvisoryLocks.
#include "base/coverage.h"
#include "node/lock/advisory_locks.h"

namespace diskbound {

bool CanDelegate(LockMode mode, const LockTable& table) {
  // A recall must find room for the locks in the list.
  constexpr size_t kMaxRangeCount = 4;
  if (mode == LockMode::kUnlocked) {
    return false;
  }
  const std::vector<LockRange> ranges = table.Summarize();
  return ranges.size() <= kMaxRangeCount &&
         std::ranges::all_of(ranges, [&](const LockRange& range) { return range.mode <= mode; });
}

AdvisoryLocks::AdvisoryLocks(Runtime& runtime, KeyHolder& keys) : runtime_(runtime), keys_(keys) {
  keys.SetHandler(KeyKind::kDelegation,
                  [this](Session& /*session*/, Key key) { return ReturnDelegation(key.inode); });
}

Task<> AdvisoryLocks::AcquireDelegation(StatePointer state, FileHandle handle, LockMode mode) {
  const Semaphore::Permit permit = co_await state->mutex.Acquire();
  // A failed node's delegation delays all requests until the takeover, as only read leases may.
  if (state->session.HasReadLease() && requesters_.contains(handle) && !state->delegation_key &&
      CanDelegate(mode, state->table)) {
    const Key key = {state->file->id, KeyKind::kDelegation};
    if (Result<KeyReference> reference = co_await keys_.Acquire(state->session, key)) {
      state->delegation = mode;
      const LockRange range = {LockKind::kDelegation, mode};
      if (co_await UpdateList(state, state->table, range)) {
        CountBranch("advisory_lock.delegation_acquired");
        state->delegation_key = std::move(*reference);
        // Covers the grants under the delegation, during which no peer has a conflicting lock.
        state->file->has_stale_pages = true;
      } else {
        state->delegation = LockMode::kUnlocked;
      }
    }
  }
  EraseIfUnused(state);
}

Task<Status> AdvisoryLocks::ReturnDelegation(InodeId id) {
  if (!HasLocks(id)) {
    co_return Status();
  }
  const StatePointer state = states_[id];
  const Semaphore::Permit permit = co_await state->mutex.Acquire();
  state->delegation = LockMode::kUnlocked;
  const Status status = co_await UpdateList(state, state->table, LockRange());
  EraseIfUnused(state);
  co_return status;
}

}  // namespace diskbound
