#include "node/lock/lost_writes.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "node/inode/inode_state.h"

namespace diskbound {

void LostWrites::RecordLoss(File& file, Incarnation writer, int error_code) {
  file.FailHandles(error_code);
  incomplete_files_.Insert(file.id, writer);
  clean_locks_.Erase(file.id);
}

void LostWrites::RecordFailedCommit(File& file, WriteBuffer& buffer, const Error& error) {
  CountBranch("file.commit_failed");
  spdlog::error("inode {}: unsynced writes are lost: {}", file.id.block, error.ToString());
  RecordLoss(file, buffer.GetSession().GetIncarnation(), error.code == ENOSPC ? ENOSPC : EIO);
  buffer.GetLockedInode().AddUnreportedLoss();
}

void LostWrites::RecordRevokedLock(File& file, WriteBuffer& buffer) {
  const Incarnation writer = buffer.GetSession().GetIncarnation();
  if (buffer.HasWrites()) {
    CountBranch("file.writes_lost_to_takeover");
    spdlog::warn("inode {}: unsynced writes are lost with the incarnation", file.id.block);
    RecordLoss(file, writer, EIO);
  } else if (!buffer.GetLockedInode().HasUnreportedLoss()) {
    clean_locks_.Insert(file.id, writer);
  }
}

void LostWrites::RecordReport(const File& file) {
  if (const Incarnation* const writer = incomplete_files_.Find(file.id)) {
    clean_locks_.Insert(file.id, *writer);
  }
  if (file.buffer) {
    file.buffer->GetLockedInode().ClearUnreportedLoss();
  }
}

bool LostWrites::IsCleanLock(InodeId id, Incarnation writer) {
  const Incarnation* const clean_writer = clean_locks_.Find(id);
  return clean_writer != nullptr && *clean_writer == writer;
}

Status LostWrites::CheckPublishable(InodeId id) {
  const std::shared_ptr<File> file = files_.FindFile(id);
  if (incomplete_files_.Find(id) != nullptr || (file && file->failed_handle_count > 0)) {
    return MakeError(ErrorKind::kDataLoss, "writes to inode {} were lost", id.block);
  }
  return {};
}

Task<Result<bool>> LostWrites::ReleaseVoidLock(Session& session, InodeId id, Inode& inode) {
  if (inode.writer == kNoIncarnation || inode.writer == session.GetIncarnation()) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const bool is_closed,
                      co_await session.GetReader().IsJournalClosed(inode.writer));
  if (is_closed) {
    inode.has_lost_writes |= !IsCleanLock(id, std::exchange(inode.writer, kNoIncarnation));
  }
  co_return !is_closed;
}

Task<Status> LostWrites::ReportLoss(Session& session, InodeId id, Inode inode) {
  CO_RETURN_IF_ERROR(co_await ReleaseVoidLock(session, id, inode));
  // A revocation drops the buffer, which may have held the only record of a loss. The next session
  // finds the void lock instead.
  if (inode.writer == session.GetIncarnation() && session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  bool has_loss = inode.has_lost_writes;
  if (has_loss) {
    // The commit is visible: once the evidence may be gone, the call must not fail with EAGAIN.
    CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(inode, co_await transaction.Read<Inode>(id.GetAddress()));
      CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
      CO_RETURN_IF_ERROR(co_await ReleaseVoidLock(session, id, inode));
      has_loss = std::exchange(inode.has_lost_writes, false);
      if (has_loss) {
        transaction.Write(id.GetAddress(), inode);
      }
      co_return Status();
    }));
  }
  if (!has_loss) {
    co_return Status();
  }
  CountBranch("file.loss_reported");
  co_return MakeError(ErrorKind::kDataLoss,
                      "inode {}: a node failed while writing the file, and may have lost writes",
                      id.block);
}

}  // namespace diskbound
