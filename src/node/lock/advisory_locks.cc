#include "node/lock/advisory_locks.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "node/file/attachment.h"
#include "node/keys/recall.h"
#include "node/lock/lock_approximation.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

using LockList = AttachedList<NodeLock>;

// Removes the entries of `holder` if they are void. Returns whether it did.
Task<Result<bool>> RemoveIfVoid(Session& session, std::vector<NodeLock>& locks,
                                Incarnation holder) {
  CO_ASSIGN_OR_RETURN(const bool is_closed, co_await session.GetReader().IsJournalClosed(holder));
  if (is_closed) {
    CountBranch("advisory_lock.void_lock_met");
    std::erase_if(locks, [&](const NodeLock& lock) { return lock.holder == holder; });
  }
  co_return is_closed;
}

Task<Status> RemoveVoidLocks(Session& session, std::vector<NodeLock>& locks) {
  std::set<Incarnation> holders;
  for (const NodeLock& lock : locks) {
    holders.insert(lock.holder);
  }
  for (const Incarnation holder : holders) {
    CO_RETURN_IF_ERROR(co_await RemoveIfVoid(session, locks, holder));
  }
  co_return Status();
}

// Reads the list without this node's entries, and returns a live peer's conflicting lock.
Task<Result<std::optional<NodeLock>>> FindPeerConflict(Session& session, Transaction& transaction,
                                                       InodeId id, LockRange requested,
                                                       LockList& list,
                                                       const LockList* previous = nullptr) {
  CO_ASSIGN_OR_RETURN(list, co_await ReadAttachedList<NodeLock>(session, transaction, id,
                                                                &Inode::file_locks, previous));
  std::erase_if(list.entries,
                [&](const NodeLock& lock) { return lock.holder == session.GetIncarnation(); });
  const auto is_conflicting = [&](const NodeLock& lock) {
    return HasConflict(lock.range, requested);
  };
  while (true) {
    const auto conflict = std::ranges::find_if(list.entries, is_conflicting);
    if (conflict == list.entries.end()) {
      co_return std::nullopt;
    }
    CO_ASSIGN_OR_RETURN(const bool is_removed,
                        co_await RemoveIfVoid(session, list.entries, conflict->holder));
    if (!is_removed) {
      co_return *conflict;
    }
  }
}

// Whether the cached inode has no locks, and this node has made its last known change.
bool HasOwnEmptyList(Session& session, InodeId id) {
  const RecordVersionPointer cached = session.GetReader().FindCachedRecord(id.GetAddress());
  if (!cached || cached->stamp.incarnation != session.GetIncarnation()) {
    return false;
  }
  const std::optional<Inode> inode = DecodeBody<Inode>(cached->body);
  return inode && inode->file_locks.block == kNoBlock;
}

bool HasClosingMark(const LockList& list, const NodeLock& lock) {
  return std::ranges::count(list.entries, NodeLock{lock.holder, MakeClosingMark(lock.range.kind)}) >
         0;
}

// Adds `ranges` of `holder` to `locks` and returns true, unless they would exceed a block.
bool AddOwnRanges(std::vector<NodeLock>& locks, Incarnation holder,
                  const std::vector<LockRange>& ranges, bool includes_marks) {
  std::vector<NodeLock> extended = locks;
  for (const LockRange& range : ranges) {
    if (includes_marks || range.mode != LockMode::kUnlocked) {
      extended.push_back({holder, range});
    }
  }
  SortLockList(extended);
  if (!CountFreeLockRanges(extended)) {
    return false;
  }
  locks = std::move(extended);
  return true;
}

// The time that a holder gets for serving a RELEASE that was queued before the peer's request.
Duration GetClosingTimeout(const Volume& volume) {
  return std::chrono::milliseconds(250) + 32 * volume.GetLatency();
}

// Sleeps before another attempt. Returns false if the marked lock must count as held.
Task<bool> WaitForClosingLock(const Volume& volume, Backoff& backoff) {
  if (backoff.GetElapsedTime() >= GetClosingTimeout(volume)) {
    co_return false;
  }
  co_return (co_await backoff.Wait()).has_value();
}

// Precedes another attempt of a request that has met a delegation of the file `id`.
Task<Status> RecallDelegations(Session& session, InodeId id, Backoff& backoff) {
  CountBranch("advisory_lock.delegation_met");
  // The members of a queue would otherwise pass a delegation on among themselves.
  if (backoff.GetElapsedTime() >= ClaimTable::kStarvationTime) {
    session.GetReader().GetClaims().SetClaimDuration(
        {ClaimType::kDelegationRecall, id.GetAddress().sector},
        session.GetVolume().GetTiming().delegation_suspension_time +
            16 * session.GetVolume().GetLatency());
  }
  const Key key = {id, KeyKind::kDelegation};
  CO_RETURN_IF_ERROR(co_await RecallKey(session, key));
  co_return co_await backoff.Wait();
}

}  // namespace

Task<Status> AdvisoryLocks::UpdateList(const StatePointer& state_pointer, const LockTable& table,
                                       LockRange requested) {
  State& state = *state_pointer;
  CHECK(!state.mutex.IsAvailable());
  Session& session = state.session;
  const InodeId id = state.file->id;
  if (!CanDelegate(state.delegation, table)) {
    state.delegation = LockMode::kUnlocked;
  }
  const std::vector<LockRange> ranges =
      state.delegation == LockMode::kUnlocked
          ? table.Summarize()
          : std::vector(1, LockRange{LockKind::kDelegation, state.delegation});
  if (ranges == state.listed_ranges) {
    co_return requested.mode == LockMode::kUnlocked || session.HasReadLease()
        ? Status()
        : co_await session.ConfirmJournal();
  }
  const bool is_release = requested.mode == LockMode::kUnlocked &&
                          table.GetLocks().size() <= state.table.GetLocks().size();
  // An attempt on an outdated list would move a block from the lock reserve to the pool.
  if (const SpaceSummary space = session.GetAllocator().GetSummary();
      space.available_block_count <= space.pool_block_count) {
    state.unshared_list.reset();
  }
  const std::optional<LockList> previous = std::exchange(state.unshared_list, std::nullopt);
  LockList list;
  std::vector<LockRange> listed_ranges;
  const auto update = [&](Transaction& transaction, FreeMethod free_method) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const std::optional<NodeLock> conflict,
                        co_await FindPeerConflict(session, transaction, id, requested, list,
                                                  previous ? &*previous : nullptr));
    if (conflict) {
      session.GetStatistics().awaited_incarnation = conflict->holder;
      state.has_closing_conflict = HasClosingMark(list, *conflict);
      state.has_delegation_conflict = conflict->range.kind == LockKind::kDelegation;
      state.has_uncertain_conflict = MayLieInGap(requested, *conflict, list.entries);
      co_return MakeError(ErrorKind::kLockHeld);
    }
    const auto add_ranges = [&](const std::vector<LockRange>& added, bool includes_marks) {
      return AddOwnRanges(list.entries, session.GetIncarnation(), added, includes_marks);
    };
    listed_ranges = ranges;
    bool has_room = add_ranges(ranges, /*includes_marks=*/true);
    if (!has_room) {
      CO_RETURN_IF_ERROR(co_await RemoveVoidLocks(session, list.entries));
      has_room = add_ranges(ranges, true) || add_ranges(ranges, false);
    }
    if (!has_room && is_release) {
      listed_ranges = ApproximateRanges(ranges, list.entries);
      has_room = add_ranges(listed_ranges, true) || add_ranges(listed_ranges, false);
    }
    if (!has_room) {
      co_return MakeError(ENOLCK);
    }
    if (listed_ranges == state.listed_ranges) {
      co_return Status();
    }
    co_return co_await WriteAttachedList(session, transaction, id, &Inode::file_locks, list,
                                         free_method);
  };
  CO_RETURN_IF_ERROR(co_await RunFreeingTransaction(session, update));
  if (listed_ranges != ranges) {
    // Peers may release entries.
    ScheduleListUpdate(state_pointer);
  }
  state.listed_ranges = std::move(listed_ranges);
  state.confirmed_list = list.inode.file_locks;
  if (std::ranges::all_of(list.entries, [&](const NodeLock& lock) {
        return lock.holder == session.GetIncarnation();
      })) {
    state.unshared_list = std::move(list);
  }
  if (state.delegation == LockMode::kUnlocked) {
    state.delegation_key = nullptr;
  }
  co_return Status();
}

bool AdvisoryLocks::HasLock(FileHandle handle) const {
  const auto requester = requesters_.find(handle);
  if (requester == requesters_.end()) {
    return false;
  }
  const auto state = states_.find(requester->second.handle->file->id);
  return lost_locks_.contains(handle) ||
         (state != states_.end() &&
          std::ranges::count(state->second->table.GetLocks(), handle, &FileLock::handle) > 0);
}

bool AdvisoryLocks::LocksOnlyReadOnlyFiles(uint64_t owner, InodeId id) const {
  const auto is_locked = [&](const auto& entry) {
    return entry.first != id && entry.second->table.HasOwner(owner);
  };
  return std::ranges::any_of(states_, is_locked) &&
         std::ranges::none_of(states_, [&](const auto& entry) {
           return is_locked(entry) && entry.second->file->writable_handle_count > 0;
         });
}

Task<Status> AdvisoryLocks::SetUnderMutex(const StatePointer& state, const FileLock& request) {
  if (state->table.FindConflict(request)) {
    co_return MakeError(ErrorKind::kLockHeld);
  }
  LockTable table = state->table;
  table.Apply(request);
  if (table.GetLocks().size() > std::max(kMaxLocksPerFile, state->table.GetLocks().size())) {
    co_return MakeError(ENOLCK);
  }
  const bool escalates = state->file->is_mapped && request.range.kind == LockKind::kFcntl &&
                         request.range.mode == LockMode::kExclusive &&
                         !LocksOnlyReadOnlyFiles(request.owner, state->file->id);
  if (escalates) {
    table.Escalate();
  }
  const bool extends_node_locks = request.range.mode != LockMode::kUnlocked &&
                                  !CanDelegate(state->delegation, table) &&
                                  table.Summarize() != state->listed_ranges;
  CO_RETURN_IF_ERROR(
      co_await UpdateList(state, table, escalates ? kEscalatedRange : request.range));
  // DiscardAll may have run, and would not have failed the handles for this lock.
  if (state->session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  if (File& file = *state->file; extends_node_locks) {
    // No peer has changed a file whose write lock this node has held since its previous grant.
    const auto lock_count = file.buffer ? std::optional(file.lock_count) : std::nullopt;
    file.has_stale_pages |=
        std::exchange(file.granted_lock_count, lock_count) != lock_count || !lock_count;
  }
  if (const CallContext& call = co_await GetCallContext(); call.IsCancelled()) {
    // The caller has got an error. The table keeps only what both versions of the list cover.
    CountBranch("advisory_lock.late_grant_withdrawn");
    // Without a commit, that error has promised no effect.
    if (call.MayHaveEffect()) {
      state->table.ApplyWeakening(request);
    }
    StartRelease(state, [](LockTable&) {});
    co_return MakeError(ErrorKind::kUnavailable);
  }
  state->table = std::move(table);
  co_return Status();
}

Task<Status> AdvisoryLocks::Set(Session& session, HandlePointer handle, const FileLock& request,
                                bool prefers_delegation) {
  if (session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  const InodeId id = handle->file->id;
  if (!HasLocks(id)) {
    states_[id].reset(new State{session, handle->file, Semaphore(runtime_, 1)});
  }
  requesters_[request.handle].handle = std::move(handle);
  requesters_[request.handle].owner = request.owner;
  const StatePointer state = states_[id];
  if (prefers_delegation && state->table.IsEmpty()) {
    // A delegation is no effect of the call.
    CallContext context;
    context.is_foreground = true;
    co_await AcquireDelegation(state, request.handle, LockMode::kExclusive).WithContext(context);
  }
  // A request that `prefers_delegation` has waited for peers, which have changed the inode.
  if (!prefers_delegation && !state->unshared_list && HasOwnEmptyList(session, id)) {
    state->unshared_list.emplace();
  }
  Status status;
  Backoff recall_backoff(session.GetVolume(), /*max_factor=*/1);
  for (std::optional<Backoff> backoff(session.GetVolume());;) {
    Semaphore::Permit permit = co_await state->mutex.Acquire();
    state->has_closing_conflict = state->has_delegation_conflict = false;
    state->has_uncertain_conflict = false;
    status = co_await SetUnderMutex(state, request);
    if (!HasErrorKind(status, ErrorKind::kLockHeld)) {
      break;
    }
    if (state->has_uncertain_conflict) {
      status = MakeError(ENOLCK);
    }
    permit.reset();
    bool should_retry = false;
    if (state->has_delegation_conflict) {
      status = co_await RecallDelegations(session, id, recall_backoff);
      should_retry = status.has_value();
      backoff.emplace(session.GetVolume());
    } else if (state->has_closing_conflict) {
      should_retry = co_await WaitForClosingLock(session.GetVolume(), *backoff);
    }
    if (!should_retry) {
      break;
    }
  }
  // The request has ended the delegation without a commit. If it stayed listed, peers would wait
  // for the takeover of a failed waiter.
  if (HasErrorKind(status, ErrorKind::kLockHeld) && state->delegation_key &&
      state->delegation == LockMode::kUnlocked) {
    StartRelease(state, [](LockTable& /*table*/) {});
  }
  if (const auto requester = requesters_.find(request.handle);
      status && requester != requesters_.end() && request.range.mode > state->delegation) {
    if (const auto mode = requester->second.delegation_policy.RecordGrant(request.range.mode)) {
      session.GetChannel().GetTasks().Spawn(AcquireDelegation(state, request.handle, *mode));
    }
  }
  EraseIfUnused(state);
  co_return status;
}

Task<Result<std::optional<FileLock>>> AdvisoryLocks::FindConflict(Session& session, InodeId id,
                                                                  const FileLock& request) {
  if (HasLocks(id)) {
    const StatePointer state = states_[id];
    const Semaphore::Permit permit = co_await state->mutex.Acquire();
    EraseIfUnused(state);
    if (const std::optional<FileLock> conflict = state->table.FindConflict(request)) {
      co_return (co_await state->session.ConfirmJournal()).map([&] { return conflict; });
    }
  }
  std::optional<NodeLock> conflict;
  Backoff recall_backoff(session.GetVolume(), /*max_factor=*/1);
  for (std::optional<Backoff> backoff(session.GetVolume());;) {
    LockList list;
    CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(conflict,
                          co_await FindPeerConflict(session, transaction, id, request.range, list));
      co_return Status();
    }));
    if (conflict && conflict->range.kind == LockKind::kDelegation) {
      CO_RETURN_IF_ERROR(co_await RecallDelegations(session, id, recall_backoff));
      backoff.emplace(session.GetVolume());
      continue;
    }
    if (conflict && HasClosingMark(list, *conflict)) {
      if (co_await WaitForClosingLock(session.GetVolume(), *backoff)) {
        continue;
      }
    }
    if (conflict && MayLieInGap(request.range, *conflict, list.entries)) {
      co_return MakeError(ENOLCK);
    }
    break;
  }
  co_return conflict ? std::optional(FileLock{.range = conflict->range}) : std::nullopt;
}

Task<> AdvisoryLocks::Release(StatePointer state, std::function<void(LockTable&)> remove,
                              Duration delay) {
  if (delay.count() > 0) {
    co_await runtime_.Sleep(delay);
    state->is_update_scheduled = false;
  }
  const Semaphore::Permit permit = co_await state->mutex.Acquire();
  remove(state->table);
  const Status status = co_await UpdateList(state, state->table, LockRange());
  if (HasErrorCode(status, ESTALE)) {
    state->listed_ranges.clear();
  } else if (!status && !state->session.IsRevoked()) {
    CountBranch("advisory_lock.release_repeated");
    spdlog::warn("inode {}: releasing a lock failed and will be repeated: {}",
                 state->file->id.block, status.error().ToString());
    ScheduleListUpdate(state);
  }
  EraseIfUnused(state);
}

void AdvisoryLocks::ScheduleListUpdate(const StatePointer& state) {
  if (!std::exchange(state->is_update_scheduled, true)) {
    StartRelease(
        state, [](LockTable&) {},
        state->session.GetVolume().GetSuperblock().GetHeartbeatInterval());
  }
}

void AdvisoryLocks::StartRelease(const StatePointer& state, std::function<void(LockTable&)> remove,
                                 Duration delay) {
  state->session.GetChannel().GetTasks().Spawn(Release(state, std::move(remove), delay));
}

Task<> AdvisoryLocks::ReleaseOwner(InodeId id, uint64_t owner, FileHandle closed_handle) {
  // An interrupted request can hold the mutex for as long as its command is unanswered.
  const auto may_end_lock = [&](const State& state) {
    return state.table.HasOwner(owner) || HasLock(closed_handle) ||
           state.table.Summarize() != state.listed_ranges;
  };
  if (HasLocks(id) && may_end_lock(*states_[id])) {
    ++close_numbers_.last;
    Session& session = states_[id]->session;
    const TaskGroup::Reference reference = session.GetChannel().GetTasks().AddReference();
    const auto close_descriptor = [&](LockTable& table) {
      table.Apply({.owner = owner});
      table.MarkClosing(closed_handle);
    };
    co_await Release(states_[id], close_descriptor, {});
  }
}

void AdvisoryLocks::ReleaseHandle(FileHandle handle) {
  close_numbers_.last += HasLock(handle) ? 1 : 0;
  if (lost_locks_.contains(handle)) {
    close_numbers_.last_lost = close_numbers_.last;
  }
  lost_locks_.erase(handle);
  if (const auto requester = requesters_.extract(handle)) {
    if (const InodeId id = requester.mapped().handle->file->id; HasLocks(id)) {
      StartRelease(states_[id], [handle, &state = *states_[id]](LockTable& table) {
        table.RemoveHandle(handle);
        state.delegation = LockMode::kUnlocked;
      });
    }
  }
}

void AdvisoryLocks::ReleaseRange(InodeId id, const FileLock& unlock) {
  if (HasLocks(id)) {
    StartRelease(states_[id], [unlock](LockTable& table) { table.Apply(unlock); });
  }
}

// A peer that takes a void lock over rewrites the list, so an unchanged list needs no other proof.
Task<Status> AdvisoryLocks::Confirm(InodeId id, const Inode& inode) {
  const StatePointer state = states_.at(id);
  if (state->table.IsEmpty() || state->confirmed_list == inode.file_locks) {
    co_return Status();
  }
  const Status status = co_await state->session.ConfirmJournal();
  if (status) {
    state->confirmed_list = inode.file_locks;
  }
  EraseIfUnused(state);
  co_return status;
}

void AdvisoryLocks::DiscardAll() {
  close_numbers_.last_lost = close_numbers_.last;
  const auto states = std::exchange(states_, {});
  // A lock that is released after the takeover has left the table, but is still listed.
  const auto has_lock = [](const auto& entry) {
    return !entry.second->table.IsEmpty() || !entry.second->listed_ranges.empty();
  };
  close_numbers_.loss_count += std::ranges::any_of(states, has_lock) ? 1 : 0;
  // A handle that only waits for a lock has lost nothing.
  std::vector<HandlePointer> waiters;
  for (const auto& entry : requesters_) {
    const Requester& requester = entry.second;
    const auto is_own = [&](const FileLock& lock) {
      return lock.handle == entry.first || lock.owner == requester.owner;
    };
    if (const auto state = states.find(requester.handle->file->id);
        state != states.end() && !state->second->table.IsEmpty() &&
        !requester.handle->HasFailed() &&
        std::ranges::none_of(state->second->table.GetLocks(), is_own)) {
      waiters.push_back(requester.handle);
    }
  }
  for (const auto& [id, state] : states) {
    if (!state->table.IsEmpty()) {
      CountBranch("advisory_lock.lost_to_takeover");
      spdlog::warn("inode {}: flock and fcntl locks are lost with the incarnation", id.block);
      state->file->FailHandles();
      state->file->last_lock_loss_number = state->file->loss_count;
    }
    for (const FileLock& lock : state->table.GetLocks()) {
      if (requesters_.contains(lock.handle)) {
        lost_locks_[lock.handle] = id;
      }
    }
  }
  for (const HandlePointer& waiter : waiters) {
    waiter->loss_count = waiter->file->loss_count;
    --waiter->file->failed_handle_count;
  }
}

void AdvisoryLocks::EraseIfUnused(const StatePointer& state) {
  // The other reference is that of `states_`. A reclaimed file has locks that are not listed.
  if (const auto entry = states_.find(state->file->id);
      entry != states_.end() && entry->second == state && state.use_count() == 2 &&
      state->listed_ranges.empty() && state->table.IsEmpty()) {
    states_.erase(entry);
  }
}

}  // namespace diskbound
