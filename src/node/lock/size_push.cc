#include "node/lock/size_push.h"

#include "node/inode/inode_state.h"
#include "node/keys/recall.h"
#include "node/lock/size_watch.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// Whether the node that has committed the size, which may be a peer, may not have pushed it.
bool HasInheritedSize(const File& file) {
  return IsSizePushPending(file.seen_size_count) && file.seen_size_count != file.pushed_size_count;
}

// A stalled watcher keeps its last receipt, so an old one does not show that it would serve a push.
bool MayBeWatched(const Volume& volume, const File& file) {
  return file.seen_change_time >
         volume.GetRuntime().GetWallTime() - volume.GetTiming().size_watch_duration.count();
}

void RecordPushedSize(File& file, uint32_t size_count, bool includes_own_kernel) {
  file.pushed_size_count = size_count;
  // This node's kernel may still await a peer's push, or adopt the size only after a reply.
  if (file.buffer && (includes_own_kernel || !file.size_key)) {
    file.buffer->GetLockedInode().SetPushedSizeCount(size_count);
  }
}

Task<> PushSizeAfterDelay(Session& session, std::shared_ptr<File> file) {
  const bool is_live = co_await session.GetChannel().Sleep(
      session.GetVolume().GetSuperblock().GetHeartbeatInterval());
  file->is_size_push_scheduled = false;
  if (is_live) {
    std::ignore = co_await PushSize(session, file, SizeRecall::kOrdinary);
  }
}

// A call that has taken effect cannot report a timeout, which would promise that it had none.
Task<Status> RecallSizeKeyAfterCommit(Session& session, File& file, SizeRecall recall) {
  const CallContext& call = co_await GetCallContext();
  Status status;
  do {
    status = co_await RecallSizeKey(session, file, recall);
  } while (HasErrorKind(status, ErrorKind::kUnavailable) && call.MayHaveEffect() &&
           !call.IsCancelled());
  co_return status;
}

}  // namespace

Task<Status> RecallSizeKey(Session& session, File& file, SizeRecall recall) {
  const Key key = {file.id, KeyKind::kSize};
  file.CollectSizeChanges();
  const uint64_t change_count = file.size_change_count;
  const uint32_t seen_size_count = file.seen_size_count;
  const bool is_shrink =
      recall == SizeRecall::kBeforeShrink || file.shrink_change_count > file.pushed_change_count;
  const bool may_accept_receipts = !is_shrink && MayBeWatched(session.GetVolume(), file);
  ReceiptWaiter waiter(session, file, seen_size_count);
  if (may_accept_receipts && change_count != file.pushed_change_count) {
    waiter.StartPolling();
  }
  CO_ASSIGN_OR_RETURN(std::vector<PeerHolder> holders,
                      co_await FindHolders(session, key, KeyKind::kFollower));
  const bool omits_followers =
      !is_shrink && recall != SizeRecall::kDurable &&
      std::erase_if(holders, [](const PeerHolder& holder) { return !holder.has_key; }) > 0;
  const bool accepts_receipts =
      may_accept_receipts && std::ranges::all_of(holders, &PeerHolder::has_key);
  const bool has_holders = !holders.empty();
  const bool includes_own_kernel = recall == SizeRecall::kBeforeOverwrite && file.size_key;
  if (includes_own_kernel) {
    holders.push_back({session.GetMembership().GetSlotIndex(), session.GetIncarnation()});
  }
  CallContext& call = co_await GetCallContext();
  call.is_pushing_result = true;
  const Status status =
      co_await (accepts_receipts ? waiter.RecallUnlessReceived(std::move(holders))
                                 : RecallHolders(session, key, std::move(holders)));
  call.is_pushing_result = false;
  file.size_recall_time =
      status && has_holders ? session.GetVolume().GetRuntime().Now() : Instant();
  if (status) {
    file.pushed_change_count = std::max(file.pushed_change_count, change_count);
    if (!omits_followers) {
      file.followed_change_count = std::max(file.followed_change_count, change_count);
    }
    RecordPushedSize(file, seen_size_count, includes_own_kernel);
  }
  co_return status;
}

Task<Result<bool>> IsSizeCachedByPeer(File& file) {
  Session& session = file.buffer->GetSession();
  const Inode& inode = file.buffer->GetLockedInode().GetValue();
  if (file.IsUnstored() || AwaitsFirstCommit(inode)) {
    co_return false;
  }
  // The push of the previous write has found holders. The next one shows whether they have gone.
  if (file.size_recall_time != Instant() && file.written_lock_count == file.lock_count) {
    co_return true;
  }
  if (file.size_holder_epoch != inode.lock_epoch) {
    const Key key = {file.id, KeyKind::kSize};
    CO_ASSIGN_OR_RETURN(const std::vector<PeerHolder> holders, co_await FindHolders(session, key));
    if (session.IsRevoked()) {
      co_return MakeError(ErrorKind::kRevoked);
    }
    CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
    RecordSizeHolders(file, !holders.empty());
  }
  co_return file.is_size_cached_by_peer;
}

void RecordSizeHolders(File& file, bool has_holders) {
  const Inode& inode = file.buffer->GetLockedInode().GetValue();
  file.is_size_cached_by_peer = has_holders;
  file.size_holder_epoch = inode.lock_epoch;
  if (!has_holders) {
    file.size_recall_time = {};
    RecordPushedSize(file, inode.size_change_count, /*includes_own_kernel=*/false);
  }
}

bool MayHaveUnpushedSize(File& file) { return file.CollectSizeChanges() || HasInheritedSize(file); }

void IncludeInheritedSize(File& file) {
  file.CollectSizeChanges();
  file.size_change_count += HasInheritedSize(file) ? 1 : 0;
}

Task<Status> PushSyncedSize(Session& session, std::shared_ptr<File> file, const Inode& inode) {
  file->seen_size_count = inode.size_change_count;
  file->size_change_count += HasInheritedSize(*file) ? 1 : 0;
  return PushSize(session, std::move(file));
}

Task<Status> PushSize(Session& session, std::shared_ptr<File> file, SizeRecall recall) {
  if (recall == SizeRecall::kDurable ? !file->NeedsDurablePush() : !file->CollectSizeChanges()) {
    co_return Status();
  }
  CHECK(file->size_change_count > file->followed_change_count);
  const CallContext& call = co_await GetCallContext();
  Status status = co_await RecallSizeKeyAfterCommit(session, *file, recall);
  // A medium error can be transient, and a call that has taken effect cannot be repeated.
  for (Backoff backoff(session.GetVolume()); IsDamage(status) && call.MayHaveEffect();) {
    if (!co_await backoff.Wait()) {
      break;
    }
    status = co_await RecallSizeKeyAfterCommit(session, *file, recall);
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
