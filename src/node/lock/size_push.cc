#include "node/lock/size_push.h"

#include "node/keys/recall.h"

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

Task<Status> RecallSizeKey(Session& session, InodeId id) {
  const Key key = {id, KeyKind::kSize};
  CO_ASSIGN_OR_RETURN(std::vector<PeerHolder> holders, co_await FindHolders(session, key));
  CallContext& call = co_await GetCallContext();
  call.is_pushing_result = true;
  const Status status = co_await RecallHolders(session, key, std::move(holders));
  call.is_pushing_result = false;
  co_return status;
}

}  // namespace

Task<Status> PushSize(Session& session, std::shared_ptr<File> file, PushLimit limit) {
  if (!file->CollectSizeChanges()) {
    co_return Status();
  }
  const uint64_t change_count = file->size_change_count;
  CHECK(change_count > file->pushed_change_count);
  const CallContext& call = co_await GetCallContext();
  Status status;
  // A call that has taken effect cannot report a timeout, which would promise that it had none.
  do {
    status = co_await RecallSizeKey(session, file->id);
  } while (HasErrorKind(status, ErrorKind::kUnavailable) && call.MayHaveEffect() &&
           !call.IsCancelled() && limit == PushLimit::kNoneAfterEffect);
  if (status) {
    file->pushed_change_count = std::max(file->pushed_change_count, change_count);
  } else {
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
