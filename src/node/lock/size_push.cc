#include "node/lock/size_push.h"

#include "node/inode/inode_state.h"
#include "node/keys/recall.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

Task<> PushSizeAfterDelay(Session& session, std::shared_ptr<File> file) {
  const bool is_live = co_await session.GetChannel().Sleep(
      session.GetVolume().GetSuperblock().GetHeartbeatInterval());
  file->is_size_push_scheduled = false;
  if (is_live) {
    std::ignore = co_await PushSize(session, file);
  }
}

// A call that has taken effect cannot report a timeout, which would promise that it had none.
Task<Status> RecallSizeKeyAfterCommit(Session& session, File& file) {
  const CallContext& call = co_await GetCallContext();
  Status status;
  do {
    status = co_await RecallSizeKey(session, file);
  } while (HasErrorKind(status, ErrorKind::kUnavailable) && call.MayHaveEffect() &&
           !call.IsCancelled());
  co_return status;
}

}  // namespace

Task<Status> RecallSizeKey(Session& session, File& file) {
  const Key key = {file.id, KeyKind::kSize};
  file.CollectSizeChanges();
  const uint64_t change_count = file.size_change_count;
  const uint64_t lock_count = file.lock_count;
  CO_ASSIGN_OR_RETURN(std::vector<PeerHolder> holders, co_await FindHolders(session, key));
  const bool has_holders = !holders.empty();
  CallContext& call = co_await GetCallContext();
  call.is_pushing_result = true;
  const Status status = co_await RecallHolders(session, key, std::move(holders));
  call.is_pushing_result = false;
  file.size_recall_time =
      status && has_holders ? session.GetVolume().GetRuntime().Now() : Instant();
  if (status) {
    file.pushed_change_count = std::max(file.pushed_change_count, change_count);
    if (file.inherited_size_lock_count <= lock_count) {
      file.inherited_size_lock_count = 0;
    }
  }
  co_return status;
}

Task<Result<bool>> IsSizeCachedByPeer(File& file) {
  Session& session = file.buffer->GetSession();
  const Inode& inode = file.buffer->GetLockedInode().GetValue();
  if (file.IsUnstored() || AwaitsFirstCommit(inode)) {
    co_return false;
  }
  if (const uint32_t epoch = inode.lock_epoch; file.size_holder_epoch != epoch) {
    const Key key = {file.id, KeyKind::kSize};
    CO_ASSIGN_OR_RETURN(const std::vector<PeerHolder> holders, co_await FindHolders(session, key));
    if (session.IsRevoked()) {
      co_return MakeError(ErrorKind::kRevoked);
    }
    CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
    file.is_size_cached_by_peer = !holders.empty();
    file.size_holder_epoch = epoch;
    if (holders.empty()) {
      file.inherited_size_lock_count = 0;
    }
  }
  co_return file.is_size_cached_by_peer;
}

bool MayHaveUnpushedSize(File& file) {
  return file.CollectSizeChanges() || file.inherited_size_lock_count != 0;
}

void IncludeInheritedSize(File& file) {
  file.size_change_count += std::exchange(file.inherited_size_lock_count, 0) != 0 ? 1 : 0;
}

Task<Status> PushSize(Session& session, std::shared_ptr<File> file) {
  if (!file->CollectSizeChanges()) {
    co_return Status();
  }
  CHECK(file->size_change_count > file->pushed_change_count);
  const CallContext& call = co_await GetCallContext();
  Status status = co_await RecallSizeKeyAfterCommit(session, *file);
  // A medium error can be transient, and a call that has taken effect cannot be repeated.
  for (Backoff backoff(session.GetVolume()); IsDamage(status) && call.MayHaveEffect();) {
    if (!co_await backoff.Wait()) {
      break;
    }
    status = co_await RecallSizeKeyAfterCommit(session, *file);
  }
  if (!status) {
    ScheduleSizePush(session, file);
  }
  co_return status;
}

void ScheduleSizePush(Session& session, const std::shared_ptr<File>& file) {
  if (file->CollectSizeChanges() && !std::exchange(file->is_size_push_scheduled, true)) {
    session.GetChannel().GetTasks().Spawn(PushSizeAfterDelay(session, file));
  }
}

}  // namespace diskbound
