#include "node/lock/write_locks.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/inode/inode_state.h"
#include "node/lock/lost_writes.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// In multiples of the device's latency: the longest interval at which a waiter polls the inode, and
// how long a node leaves a contended lock to its peers, which must exceed that interval.
constexpr int kWaiterPollFactor = 8;
constexpr int kYieldFactor = 12;

// The interval at which a holder polls its FlushRequests record while no peer has asked recently.
Duration GetIdlePollInterval(const Volume& volume) {
  const Duration interval = volume.GetSuperblock().GetHeartbeatInterval();
  return std::clamp(volume.GetLatency() * 4, interval / 100, interval / 10);
}

// How long a holder polls once per round trip after a request.
Duration GetContentionDuration(const Volume& volume) {
  return volume.GetSuperblock().GetHeartbeatInterval() / 10;
}

// How long writes stay uncommitted, and an unused lock is kept.
Duration GetMaxLockAge(const Volume& volume) {
  return volume.GetSuperblock().GetHeartbeatInterval() * 2;
}

// A failure loses acknowledged writes, so a medium error is retried for most of a heartbeat
// interval.
Task<Status> PublishWithRetries(WriteBuffer& buffer, bool releases_lock) {
  const Duration interval = buffer.GetSession().GetVolume().GetSuperblock().GetHeartbeatInterval();
  for (Duration delay = interval / 20;; delay *= 2) {
    const Status status = co_await buffer.Publish(
        {.releases_lock = releases_lock, .visibility = Visibility::kInternal});
    if (!HasErrorKind(status, ErrorKind::kMediumError) || !buffer.HasWrites() ||
        delay > interval / 2) {
      co_return status;
    }
    CountBranch("file.commit_retried");
    if (!co_await buffer.GetSession().GetChannel().Sleep(delay)) {
      co_return MakeError(ErrorKind::kRevoked);
    }
  }
}

}  // namespace

Task<Result<Inode>> WriteLocks::ReadFlushedInode(Session& session, InodeId id,
                                                 InodeLock inode_lock) {
  RecordReader& reader = session.GetReader();
  // Each commit advances the epoch, and includes all writes that the holder had completed.
  std::optional<uint32_t> first_epoch;
  Incarnation ended_holder;
  for (Backoff backoff(session.GetVolume(), kWaiterPollFactor);;) {
    CO_ASSIGN_OR_RETURN(Inode inode, co_await session.GetRunner().ReadInode(id));
    CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
    first_epoch = first_epoch.value_or(inode.lock_epoch);
    if (inode.writer == kNoIncarnation || inode.writer == session.GetIncarnation() ||
        inode.writer == ended_holder || inode.lock_epoch != *first_epoch) {
      co_return inode;
    }
    CO_ASSIGN_OR_RETURN(const bool is_closed, co_await reader.IsJournalClosed(inode.writer));
    if (is_closed) {
      // The holder may have committed between the two reads.
      CountBranch("file.void_lock_met");
      ended_holder = inode.writer;
      continue;
    }
    CO_RETURN_IF_ERROR(
        co_await requester_.RequestFlush(session, id, inode, backoff.GetElapsedTime(), inode_lock));
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

Task<Result<Inode>> WriteLocks::Synchronize(Session& session, InodeId id, bool releases_lock) {
  if (const std::shared_ptr<File> file = files_.FindFile(id); file && file->buffer) {
    const uint64_t loss_count = file->loss_count;
    const Semaphore::Permit permit = co_await file->mutex.Acquire();
    if (file->loss_count != loss_count) {
      co_return MakeError(ErrorKind::kDataLoss, "writes to the file were lost");
    }
    if (const std::shared_ptr<WriteBuffer> buffer = file->buffer) {
      CO_RETURN_IF_ERROR(
          co_await (buffer->HasWrites() ? Commit(*file, releases_lock) : buffer->ConfirmLock()));
      co_return buffer->GetCommittedInode();
    }
  }
  co_return co_await ReadFlushedInode(session, id, InodeLock::kHeld);
}

Task<Status> WriteLocks::TryLock(Session& session, Transaction& transaction, InodeId id,
                                 Inode& inode) {
  // The cached inode of a contended file is out of date.
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                      co_await transaction.Load(
                          id.GetAddress(), transaction.AllowsCachedRecords() && !IsContended()));
  CO_ASSIGN_OR_RETURN(inode, version->Decode<Inode>());
  CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
  if (!S_ISREG(inode.mode)) {
    co_return MakeError(S_ISDIR(inode.mode) ? EISDIR : EINVAL);
  }
  CO_ASSIGN_OR_RETURN(const bool is_held, co_await ReleaseVoidLock(session, files_, id, inode));
  if (is_held) {
    co_return MakeError(ErrorKind::kLockHeld);
  }
  inode.writer = session.GetIncarnation();
  ++inode.lock_epoch;
  transaction.Write(id.GetAddress(), inode);
  co_return Status();
}

Task<Status> WriteLocks::Acquire(Session& session, const std::shared_ptr<File>& file) {
  if (file->buffer) {
    co_return &file->buffer->GetSession() == &session ? Status() : MakeError(ErrorKind::kRevoked);
  }
  if (const Duration delay = file->yield_end - runtime_.Now(); delay.count() > 0) {
    co_await runtime_.Sleep(delay);
  }
  ClaimTable& claims = session.GetReader().GetClaims();
  const ClaimKey key = {ClaimType::kWriteLock, file->id.GetAddress().sector};
  ClaimTable::Handle claim;
  Backoff queue_backoff(session.GetVolume(), /*max_factor=*/1);
  for (Backoff backoff(session.GetVolume(), kWaiterPollFactor);;) {
    if (!claim &&
        (claims.HasPeerClaim(key) || backoff.GetElapsedTime() >= ClaimTable::kStarvationTime)) {
      claim = claims.AddClaim(key);
    }
    if (claims.CountPredecessors(key, {&key, 1}) > 0 && !session.IsRevoked()) {
      CO_RETURN_IF_ERROR(co_await queue_backoff.Wait());
      co_await claims.WaitForPredecessors(key, {&key, 1});
      continue;
    }
    Inode inode;
    const Status status = co_await session.Run(
        [&](Transaction& transaction) { return TryLock(session, transaction, file->id, inode); },
        Visibility::kInternal);
    if (claims.HasPeerClaim(key)) {
      contention_end_ = runtime_.Now() + GetContentionDuration(session.GetVolume());
    }
    if (status) {
      Adopt(session, file, std::move(inode));
      co_return file->buffer ? Status() : MakeError(ErrorKind::kRevoked);
    }
    if (status.error().kind != ErrorKind::kLockHeld) {
      co_return status;
    }
    CO_RETURN_IF_ERROR(co_await requester_.RequestFlush(
        session, file->id, inode, backoff.GetElapsedTime(), InodeLock::kHeld));
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

void WriteLocks::Adopt(Session& session, const std::shared_ptr<File>& file, Inode inode) {
  if (session.IsRevoked()) {
    return;
  }
  file->buffer = std::make_shared<WriteBuffer>(session, reader_, file->id, std::move(inode),
                                               node_chunk_count_);
  locks_[file->id] = {file, runtime_.Now()};
  if (std::exchange(polling_session_, &session) != &session) {
    session.GetChannel().GetTasks().Spawn(RunPoller(session));
  }
}

void WriteLocks::DropBuffer(File& file, const WriteBuffer* buffer) {
  if (file.buffer.get() == buffer) {
    file.buffer = nullptr;
    locks_.erase(file.id);
  }
}

Task<Status> WriteLocks::Commit(File& file, bool releases_lock) {
  const std::shared_ptr<WriteBuffer> buffer = file.buffer;
  const bool had_writes = buffer->HasWrites();
  const Status status = co_await PublishWithRetries(*buffer, releases_lock);
  if (status) {
    // DiscardAll has recorded the writes as lost, so the caller must not report them as saved.
    if (had_writes && file.buffer != buffer) {
      CountBranch("file.commit_answered_after_revocation");
      co_return MakeError(ErrorKind::kRevoked);
    }
    if (releases_lock) {
      DropBuffer(file, buffer.get());
    }
  } else if (status.error().kind != ErrorKind::kUnavailable && !buffer->GetSession().IsRevoked()) {
    if (had_writes) {
      CountBranch("file.commit_failed");
      spdlog::error("inode {}: unsynced writes are lost: {}", file.id.block,
                    status.error().ToString());
      files_.RecordLoss(file, buffer->GetSession().GetIncarnation());
      buffer->SetUnreportedLoss(true);
    }
    buffer->Discard();
    // Unless the inode is gone, it may still name this node, and the poller must release the lock.
    if (HasErrorCode(status, ESTALE)) {
      DropBuffer(file, buffer.get());
    }
  }
  co_return status;
}

Task<Status> WriteLocks::CommitThen(File& file, const CommitOptions& options,
                                    absl::FunctionRef<Task<Status>(WriteBuffer&)> publish) {
  const std::shared_ptr<WriteBuffer> buffer = file.buffer;
  if (buffer->HasWrites()) {
    CO_RETURN_IF_ERROR(co_await Commit(file, false));
  }
  CO_RETURN_IF_ERROR(co_await publish(*buffer));
  if (options.releases_lock) {
    DropBuffer(file, buffer.get());
  }
  co_return Status();
}

Task<Status> WriteLocks::CommitIfLocked(std::shared_ptr<File> file, bool releases_lock) {
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  if (!file->buffer || !(releases_lock || file->buffer->HasWrites())) {
    co_return Status();
  }
  const Duration latency = file->buffer->GetSession().GetVolume().GetLatency();
  const Status status = co_await Commit(*file, releases_lock);
  if (releases_lock && IsContended()) {
    file->yield_end = runtime_.Now() + latency * kYieldFactor;
  }
  co_return status;
}

Task<> WriteLocks::CommitInBackground(std::shared_ptr<File> file, bool releases_lock) {
  // Commit reports a loss through the handles, and the poller repeats what failed otherwise.
  const Status status = co_await CommitIfLocked(file, releases_lock);
  if (const auto lock = locks_.find(file->id); lock != locks_.end()) {
    lock->second.is_committing = false;
    if (IsDamage(status)) {
      CountBranch("file.release_repeated");
      lock->second.retry_time =
          runtime_.Now() +
          file->buffer->GetSession().GetVolume().GetSuperblock().GetHeartbeatInterval() / 2;
    }
  }
}

void WriteLocks::StartCommit(Lock& lock, bool releases_lock) {
  if (runtime_.Now() >= lock.retry_time && !std::exchange(lock.is_committing, true)) {
    lock.file->buffer->GetSession().GetChannel().GetTasks().Spawn(
        CommitInBackground(lock.file, releases_lock));
  }
}

void WriteLocks::StartCommits() {
  for (auto& [id, lock] : locks_) {
    if (lock.file->buffer->HasWrites()) {
      StartCommit(lock, false);
    }
  }
}

Task<Status> WriteLocks::ReleaseAll() {
  std::vector<Task<Status>> commits;
  commits.reserve(locks_.size());
  for (const auto& [id, lock] : locks_) {
    commits.push_back(CommitIfLocked(lock.file, true));
  }
  for (const Status& status : co_await WhenAll(std::move(commits))) {
    if (!HasErrorCode(status, ESTALE)) {
      CO_RETURN_IF_ERROR(status);
    }
  }
  co_return Status();
}

void WriteLocks::DiscardAll() {
  for (const auto& [id, lock] : std::exchange(locks_, {})) {
    const std::shared_ptr<WriteBuffer> buffer = std::move(lock.file->buffer);
    const Incarnation writer = buffer->GetSession().GetIncarnation();
    if (buffer->HasWrites()) {
      CountBranch("file.writes_lost_to_takeover");
      spdlog::warn("inode {}: unsynced writes are lost with the incarnation", id.block);
      files_.RecordLoss(*lock.file, writer);
    } else if (!buffer->HasUnreportedLoss()) {
      files_.RecordCleanLock(id, writer);
    }
  }
}

Task<> WriteLocks::RunPoller(Session& session) {
  const Volume& volume = session.GetVolume();
  while (!locks_.empty()) {
    const Duration interval = IsContended() ? volume.GetLatency() : GetIdlePollInterval(volume);
    if (!co_await session.GetChannel().Sleep(interval)) {
      break;
    }
    bool has_old_lock = false;
    for (auto& [id, lock] : locks_) {
      has_old_lock = has_old_lock || runtime_.Now() - lock.start_time >= interval;
      if (runtime_.Now() - lock.file->buffer->GetCleanTime() >= GetMaxLockAge(volume) ||
          lock.file->handle_count == 0) {
        StartCommit(lock, true);
      }
    }
    // Most locks are gone before anybody can have asked for them.
    if (has_old_lock) {
      const auto serve = [&](BlockNumber inode_block) {
        contention_end_ = runtime_.Now() + GetContentionDuration(volume);
        StartRelease(inode_block);
      };
      // The next iteration repeats a poll that failed.
      std::ignore = co_await ServeFlushRequests(session, serve);
    }
  }
  if (polling_session_ == &session) {
    polling_session_ = nullptr;
  }
}

void WriteLocks::StartRelease(BlockNumber inode_block) {
  for (auto lock = locks_.lower_bound({inode_block, 0});
       lock != locks_.end() && lock->first.block == inode_block; ++lock) {
    StartCommit(lock->second, true);
  }
}

}  // namespace diskbound
