// The calls of a front end that keeps its kernel's page cache coherent.
#include "base/coverage.h"
#include "node/api/filesystem.h"
#include "node/inode/inode_state.h"
#include "node/inode/permissions.h"
#include "node/keys/recall.h"
#include "node/operations/call.h"
#include "node/operations/mapped_stores.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

bool IsBelowAppendLock(const Inode& inode, uint64_t end_offset) {
  return inode.is_append_lock && end_offset <= inode.size;
}

// Returns the inode if this node holds the write lock and is not releasing it.
Task<Result<std::optional<Inode>>> PrepareUnderLock(Node& node, Session& session, FileHandle handle,
                                                    const std::shared_ptr<File>& file,
                                                    bool is_writable) {
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  CO_ASSIGN_OR_RETURN(const HandlePointer opened, node.files.GetHandle(handle));
  if (is_writable && file->release_state != ReleaseState::kClosed) {
    CO_RETURN_IF_ERROR(co_await node.locks.Acquire(session, file));
  }
  if (!file->buffer || file->release_state == ReleaseState::kClosed) {
    co_return std::nullopt;
  }
  if (const Status status = CheckNotProtected(file->buffer->GetLockedInode().GetValue());
      is_writable && !status) {
    // The first store to a page sends no request, and a fault does not say whether it is a store.
    if (opened->is_writable) {
      co_return tl::unexpected(status.error());
    }
    file->has_protected_pages = true;
  }
  if (is_writable && !file->HasWritablePages()) {
    file->buffer->GetLockedInode().SetWritablePages(true);
    file->first_page_time.reset();
    opened->has_locked_for_pages = true;
  }
  co_return file->GetBufferedInode();
}

// Returns the inode if no live peer holds a write lock that covers an offset below `end_offset`,
// and otherwise requests its release.
Task<Result<std::optional<Inode>>> PrepareWithoutLock(Session& session, const File& file,
                                                      uint64_t end_offset) {
  for (Incarnation ended_holder;;) {
    const uint64_t lock_count = file.lock_count;
    CO_ASSIGN_OR_RETURN(Inode inode, co_await session.GetRunner().ReadInode(file.id));
    CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
    if (file.buffer || file.lock_count != lock_count) {
      co_return std::nullopt;
    }
    if (inode.writer == kNoIncarnation || inode.writer == ended_holder ||
        inode.writer == session.GetIncarnation()) {
      co_return inode;
    }
    if (IsBelowAppendLock(inode, end_offset)) {
      CountBranch("cache.pages_read_below_append_lock");
      co_return inode;
    }
    CO_ASSIGN_OR_RETURN(const bool is_closed,
                        co_await session.GetReader().IsJournalClosed(inode.writer));
    if (!is_closed) {
      CO_RETURN_IF_ERROR(co_await RequestWriteLock(session, file.id, inode.writer));
      co_return std::nullopt;
    }
    // The holder may have committed between the two reads.
    ended_holder = inode.writer;
  }
}

Task<Result<PreparedPages>> PreparePages(Node& node, Session& session, FileHandle handle,
                                         bool is_writable, uint64_t end_offset,
                                         uint64_t begin_offset, const Credentials& caller) {
  CO_ASSIGN_OR_RETURN(const HandlePointer opened, node.files.GetHandle(handle));
  const std::shared_ptr<File>& file = opened->file;
  CO_RETURN_IF_ERROR(co_await node.file_keys.AcquirePageKey(session, file));
  ClaimTable::Handle claim;
  for (Backoff backoff(node.volume, kWaiterPollFactor);;) {
    const Instant read_time = node.volume.GetRuntime().Now();
    const bool uses_lock = is_writable || file->buffer;
    CO_ASSIGN_OR_RETURN(
        const std::optional<Inode> inode,
        co_await (uses_lock ? PrepareUnderLock(node, session, handle, file, is_writable)
                            : PrepareWithoutLock(session, *file, end_offset)));
    if (inode && is_writable) {
      CO_RETURN_IF_ERROR(
          co_await AdmitWritablePages(node, session, caller, file, begin_offset, end_offset));
    }
    // A peer that acquires the write lock after that read recalls the page key. This either
    // outdates the result, or ends after the size key has been stored.
    if (inode && inode->size < end_offset && !file->size_key && !file->follower_keys.empty()) {
      CO_RETURN_IF_ERROR(co_await node.file_keys.AcquireSizeKey(session, file));
    }
    if (session.IsRevoked()) {
      co_return MakeError(ErrorKind::kRevoked);
    }
    if (inode && node.file_keys.TryAdmitPages(session)) {
      co_return PreparedPages{
          inode->size,
          uses_lock ? std::nullopt : std::optional(FileVersion{inode->size, inode->extents}),
          read_time, session.GetIncarnation()};
    }
    // Writers that hand the lock to each other leave it free only for a claimant.
    if (!claim && backoff.GetElapsedTime() >= ClaimTable::kStarvationTime) {
      claim = session.GetReader().GetClaims().AddClaim(
          {ClaimType::kWriteLock, file->id.GetAddress().sector});
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

Task<Result<Attributes>> PeekFileAttributes(Node& node, Session& session, InodeId id) {
  return ReadAttributesWithoutMutex(session, node.files.GetFile(id));
}

}  // namespace

Task<Result<Attributes>> Filesystem::PeekAttributes(InodeId id) {
  return RunCall<PeekFileAttributes>(*node_, CallType::kQuery, id);
}

std::optional<Instant> Filesystem::GetPageExpiryTime() const {
  Session* const session = node_->sessions.GetSession();
  return session != nullptr ? std::optional(node_->file_keys.GetPageExpiryTime(*session))
                            : std::nullopt;
}

void Filesystem::SetCacheHooks(CacheHooks* hooks) { node_->file_keys.SetHooks(hooks); }

Task<Result<PreparedPages>> Filesystem::PreparePageRead(FileHandle handle, bool is_writable,
                                                        uint64_t end_offset, uint64_t begin_offset,
                                                        const Credentials& caller) {
  return RunCall<PreparePages>(*node_, CallType::kQuery, handle, is_writable, end_offset,
                               begin_offset, caller);
}

bool Filesystem::TryAdmitPages(const PreparedPages& pages) {
  Session* const session = node_->sessions.GetSession();
  return session != nullptr && session->GetIncarnation() == pages.incarnation &&
         node_->file_keys.TryAdmitPages(*session);
}

void Filesystem::EndPageReads(InodeId id, bool releases_lock) {
  const std::shared_ptr<File> file = node_->files.FindFile(id);
  if (!file) {
    return;
  }
  file->page_key = nullptr;
  file->has_protected_pages = false;
  if (file->HasWritablePages()) {
    file->buffer->GetLockedInode().SetWritablePages(false);
    if (releases_lock) {
      node_->writeback.StartRelease(id);
    }
  }
}

void Filesystem::RecordFinalWriteback(InodeId id) {
  if (const std::shared_ptr<File> file = node_->files.FindFile(id)) {
    file->has_final_writeback = true;
  }
}

void Filesystem::RecordFailedWriteback(InodeId id, const Error& error) {
  node_->lost_writes.RecordLoss(*node_->files.GetFile(id), error);
}

void Filesystem::SetWriteInterrupted(FileHandle handle, bool is_interrupted) {
  if (const HandlePointer opened = node_->files.FindHandle(handle)) {
    std::optional<InterruptedWrite>& write = opened->file->interrupted_write;
    write = is_interrupted ? std::optional(write.value_or(InterruptedWrite())) : std::nullopt;
  }
}

std::function<bool()> Filesystem::StartCallTimer() const {
  return [timer = WaitTimer(node_->volume), max_time = node_->volume.GetTiming().max_call_time] {
    return timer.HasIoTimedOut() || timer.GetElapsedTime() >= max_time;
  };
}

void Filesystem::SetPartialWrite(FileHandle handle, bool may_be_partial) {
  if (const HandlePointer opened = node_->files.FindHandle(handle)) {
    opened->file->may_have_partial_write = may_be_partial;
  }
}

}  // namespace diskbound
