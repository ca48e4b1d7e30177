#include "node/keys/key_holder.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {

void KeyHolder::StartSession(Session& session, const std::set<Key>& urgent_keys) {
  const auto state = std::make_shared<SessionState>(SessionState{.session = session});
  state_ = state;
  TaskGroup& tasks = session.GetChannel().GetTasks();
  for (uint32_t row = 0; row < kKeyRowCount; ++row) {
    state->rows.emplace_back(session, row, sets_[row]);
  }
  for (const Key key : urgent_keys) {
    tasks.Spawn(RestoreKey(state, key));
  }
  for (KeySet& keys : sets_) {
    for (const Key key : keys.CollectKeys()) {
      if (!urgent_keys.contains(key)) {
        tasks.Spawn(RestoreKey(state, key));
      }
    }
  }
  StartServer(state, session.GetVolume().GetSuperblock().GetRequestListAddress(
                         session.GetMembership().GetSlotIndex()));
  tasks.Spawn(RunSweeper(state));
}

Task<Result<KeyReference>> KeyHolder::Acquire(Session& session, Key key) {
  CHECK(key.kind != KeyKind::kWriteLock);
  if (session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  const StatePointer state = state_.lock();
  CHECK(state && &state->session == &session);
  const bool is_new = !sets_[key.GetRow()].HasReference(key);
  if (is_new && !sets_[key.GetRow()].HasRoomFor(key.kind)) {
    co_return MakeError(ENFILE,
                        "cannot execute inode {}: this node runs {} programs of its key row, and "
                        "could not protect another from peers' writes",
                        key.inode.block, KeyList::kMaxExactCount);
  }
  KeyReference reference = AddKey(key);
  KeyRow& row = state->rows[key.GetRow()];
  const bool was_empty = row.IsEmpty();
  const Status status = co_await row.StoreKey(key);
  // The outcome of a key's write does not matter once its incarnation has ended.
  if (session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  // Files must stay readable while a full thin pool refuses every change. These kinds of key cache
  // no contents, and RestoreKey refreshes the size or the path until it has stored the key.
  if (HasErrorCode(status, ENOSPC) &&
      (key.kind == KeyKind::kSize || key.kind == KeyKind::kOpen || key.kind == KeyKind::kPath)) {
    if (is_new) {
      session.GetChannel().GetTasks().Spawn(RestoreKey(state, key));
    }
    co_return reference;
  }
  CO_RETURN_IF_ERROR(status);
  if (was_empty) {
    std::ranges::for_each(state->servers, &RequestServer::Reschedule);
  }
  co_return reference;
}

std::optional<StoredKey> KeyHolder::FindStoredKey(const Session& session, Key key) {
  const StatePointer state = state_.lock();
  if (!state || &state->session != &session || !state->rows[key.GetRow()].IsStored(key)) {
    return std::nullopt;
  }
  return StoredKey{AddKey(key), session.GetIncarnation(), recall_counts_[key.GetRow()]};
}

bool KeyHolder::IsUnrecalled(const Session& session, const StoredKey& key) const {
  return key.holder == session.GetIncarnation() &&
         key.recall_count == recall_counts_[key.reference->GetRow()];
}

void KeyHolder::StartPoll() {
  if (const StatePointer state = state_.lock()) {
    std::ranges::for_each(state->servers, &RequestServer::StartPoll);
  }
}

Task<Status> KeyHolder::CallHandler(Session& session, Key key) {
  const auto handler = handlers_.find(key.kind);
  co_return handler == handlers_.end() ? Status() : co_await handler->second(session, key);
}

Task<Status> KeyHolder::ServeRecall(StatePointer state, Key key) {
  if (!state) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  if (key.kind == KeyKind::kWriteLock) {
    co_return co_await CallHandler(state->session, key);
  }
  if (key == kSlotTableKey) {
    // A grace period starts with a new read of the slot table.
    const auto grace_period = co_await state->session.GetMembership().StartGracePeriod();
    co_return grace_period ? Status() : MakeError(ErrorKind::kRevoked);
  }
  ++recall_counts_[key.GetRow()];
  const KeySet& keys = sets_[key.GetRow()];
  KeyRow& row = state->rows[key.GetRow()];
  // A request for an open key is also meant for the holder of the size key.
  if (key.kind == KeyKind::kOpen || keys.HasReference(key)) {
    CO_RETURN_IF_ERROR(co_await CallHandler(state->session, key));
  } else if (const Key successor = GetSuccessorKey(key); keys.HasReference(successor)) {
    CO_RETURN_IF_ERROR(co_await CallHandler(state->session, successor));
  }
  // A key that stays after a failure only causes further recalls. The requester of an execution key
  // reads the list again, and must find it intact.
  if (key.kind == KeyKind::kExecution || !row.IsStored(key)) {
    std::ignore = co_await row.Repair();
  } else if (!keys.HasReference(key)) {
    std::ignore = co_await row.Update();
  }
  co_return Status();
}

Task<> KeyHolder::RestoreKey(StatePointer state, Key key) {
  Session& session = state->session;
  const Duration retry_delay = session.GetVolume().GetTiming().key_poll_interval;
  // The handlers of all keys at once would occupy the event loop, and delay the heartbeats.
  constexpr size_t kConcurrency = 64;
  Semaphore& permits = state->restoration_permits
                           .try_emplace(key.kind, session.GetVolume().GetRuntime(), kConcurrency)
                           .first->second;
  CountBranch("keys.restored_after_rejoin");
  for (;;) {
    Semaphore::Permit permit = co_await permits.Acquire();
    if (!sets_[key.GetRow()].HasReference(key) || session.IsRevoked()) {
      break;
    }
    const Result<KeyReference> reference = co_await Acquire(session, key);
    const bool is_stored = reference && state->rows[key.GetRow()].IsStored(key);
    const Status status = co_await CallHandler(session, key);
    permit.reset();
    if ((is_stored && status) || !co_await session.GetChannel().Sleep(retry_delay)) {
      break;
    }
  }
}

void KeyHolder::StartServer(const StatePointer& state, RecordAddress address) {
  state->servers.push_back(std::make_shared<RequestServer>(
      state->session, address,
      [this, weak_state = std::weak_ptr(state)](Session& /*session*/, Key key) {
        return ServeRecall(weak_state.lock(), key);
      }));
  state->session.GetChannel().GetTasks().Spawn(RunServer(state, state->servers.back()));
}

Task<> KeyHolder::MaybeStartSpareServer(StatePointer state) {
  if (state->servers.size() > 1 || !state->servers.front()->IsUnusable()) {
    co_return;
  }
  Session& session = state->session;
  if (const Status status = co_await state->rows[kSpareRequestListRow].ConvertToRequestList()) {
    CountBranch("keys.spare_request_list_used");
    StartServer(state, session.GetVolume().GetSuperblock().GetKeyAddress(
                           kSpareRequestListRow, session.GetMembership().GetSlotIndex()));
  }
}

Task<> KeyHolder::RunServer(StatePointer state, std::shared_ptr<RequestServer> server) {
  const Timing& timing = state->session.GetVolume().GetTiming();
  // Without keys, a request comes only from a peer that has met a damaged KeyList.
  co_await server->Run([&] {
    return std::ranges::all_of(state->rows, &KeyRow::IsEmpty) ? timing.heartbeat_interval
                                                              : timing.key_poll_interval;
  });
}

Task<> KeyHolder::RunSweeper(StatePointer state) {
  Session& session = state->session;
  // At this many stores per interval, most rows get their next one within the delay, and that
  // removes their unused keys without a command.
  constexpr uint64_t kBusyStoreCount = 6;
  const Timing& timing = session.GetVolume().GetTiming();
  uint64_t store_count = 0;
  Instant max_store_time{};
  const auto update_row = [&](KeyRow& row) -> Task<Status> {
    if (row.GetStoreTime() <= max_store_time) {
      // The next iteration repeats an update that failed.
      std::ignore = co_await row.Update();
    }
    co_return Status();
  };
  do {
    const uint64_t previous_count = std::exchange(store_count, 0);
    for (const KeyRow& row : state->rows) {
      store_count += row.GetStoreCount();
    }
    max_store_time = store_count - previous_count < kBusyStoreCount
                         ? Instant::max()
                         : session.GetVolume().GetRuntime().Now() - timing.busy_key_removal_delay;
    std::ignore = co_await ForEachConcurrently(state->rows, kKeyRowCount, update_row);
    co_await MaybeStartSpareServer(state);
  } while (co_await session.GetChannel().Sleep(timing.heartbeat_interval));
  std::ranges::for_each(state->servers, &RequestServer::Reschedule);
}

}  // namespace diskbound
