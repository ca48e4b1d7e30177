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

}  // namespace

Task<Status> PushSize(Session& session, std::shared_ptr<File> file) {
  if (!file->CollectSizeChanges()) {
    co_return Status();
  }
  const uint64_t change_count = file->size_change_count;
  const Key key = {file->id, KeyKind::kSize};
  const CallContext& call = co_await GetCallContext();
  Status status;
  // A call that has taken effect cannot report a timeout, which would promise that it had none.
  do {
    status = co_await RecallKey(session, key);
  } while (HasErrorKind(status, ErrorKind::kUnavailable) && call.MayHaveEffect() &&
           !call.IsCancelled());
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
