#include "node/diagnosis/lock_listing.h"

namespace diskbound {
namespace {

constexpr LockRange kWholeFile = {.mode = LockMode::kExclusive};

// A holder that has no slot any more has been recovered, so its locks are void.
Task<Status> AddHolder(Session& session, const SlotTable& slots, Incarnation holder,
                       LockDescription lock, std::vector<LockDescription>& locks) {
  const auto slot = std::ranges::find(
      slots, holder, [](const SlotEntry& entry) { return entry.value.incarnation; });
  if (holder == kNoIncarnation || slot == slots.end()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const bool is_void, co_await session.GetReader().IsJournalClosed(holder));
  if (!is_void) {
    lock.node_name = slot->value.node_name;
    locks.push_back(std::move(lock));
  }
  co_return Status();
}

ClaimKey GetClaimKey(InodeId id, const LockDescription& lock) {
  return lock.is_write_lock ? ClaimKey{ClaimType::kWriteLock, id.GetAddress().sector}
                            : MakeQueueKey(id, lock.range);
}

// A claim has only a hash of its range, so this finds the waiters for a whole file or for a range
// that `locks` has.
Task<> AddClaimants(Session& session, const SlotTable& slots, InodeId id,
                    std::vector<LockDescription>& locks) {
  std::map<ClaimKey, LockDescription> requests;
  for (const LockDescription& lock : {LockDescription{.is_write_lock = true, .range = kWholeFile},
                                      LockDescription{.range = {.kind = LockKind::kFcntl}},
                                      LockDescription{.range = {.kind = LockKind::kFlock}}}) {
    requests.emplace(GetClaimKey(id, lock), lock);
  }
  for (LockDescription lock : locks) {
    lock.range.mode = LockMode::kUnlocked;
    requests.emplace(GetClaimKey(id, lock), LockDescription{.range = lock.range});
  }
  Volume& volume = session.GetVolume();
  PeerClaims claims(volume);
  const auto read_claims = [&] {
    return claims.Refresh(std::min<size_t>(slots.size(), kClaimRecordCount), SIZE_MAX);
  };
  co_await read_claims();
  std::optional<Duration> timeout;
  for (const auto& [key, request] : requests) {
    if (!claims.ListClaimants(key).empty()) {
      timeout = std::max(timeout.value_or(Duration()),
                         GetClaimTimeout(volume, claims.GetMaxClaimantLatency(key)));
    }
  }
  if (!timeout) {
    co_return;
  }
  // Only a record that its owner keeps rewriting is current.
  co_await volume.GetRuntime().Sleep(*timeout);
  co_await read_claims();
  for (auto [key, request] : requests) {
    for (const uint32_t index : claims.ListClaimants(key)) {
      const SlotEntry& slot = slots[SlotIndex(index)];
      request.node_name = IsLive(slot) ? slot.value.node_name : "";
      request.is_waiting = true;
      // A node keeps its claim while it holds the lock, or a delegation in place of it.
      const auto is_same_node_and_lock = [&](const LockDescription& lock) {
        return lock.node_name == request.node_name &&
               (GetClaimKey(id, lock) == key ||
                (lock.range.kind == LockKind::kDelegation && !request.is_write_lock));
      };
      if (std::ranges::none_of(locks, is_same_node_and_lock)) {
        locks.push_back(request);
      }
    }
  }
}

}  // namespace

Task<Result<std::vector<LockDescription>>> DescribeLocks(Session& session,
                                                         const AdvisoryLocks& locks,
                                                         const LockQueues& queues, InodeId id) {
  AttachedList<NodeLock> list;
  CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(
        list, co_await ReadAttachedList<NodeLock>(session, transaction, id, &Inode::file_locks));
    co_return Status();
  }));
  CO_ASSIGN_OR_RETURN(const SlotTable slots, co_await ReadSlotTable(session.GetVolume()));
  const std::string& own_name = slots[session.GetMembership().GetSlotIndex()].value.node_name;
  std::vector<LockDescription> result;
  CO_RETURN_IF_ERROR(co_await AddHolder(session, slots, list.inode.writer,
                                        {.is_write_lock = true, .range = kWholeFile}, result));
  for (const NodeLock& lock : list.entries) {
    if (lock.holder != session.GetIncarnation() && lock.range.mode != LockMode::kUnlocked) {
      CO_RETURN_IF_ERROR(
          co_await AddHolder(session, slots, lock.holder, {.range = lock.range}, result));
    }
  }
  for (const FileLock& lock : locks.ListLocalLocks(id)) {
    result.push_back({.node_name = own_name, .process_id = lock.process_id, .range = lock.range});
  }
  for (const FileLock& request : queues.ListWaitingRequests(id)) {
    result.push_back({.node_name = own_name,
                      .process_id = request.process_id,
                      .is_waiting = true,
                      .range = request.range});
  }
  co_await AddClaimants(session, slots, id, result);
  co_return result;
}

}  // namespace diskbound
