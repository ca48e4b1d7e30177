#include "node/lock/lost_writes.h"

#include "base/coverage.h"
#include "node/inode/inode_state.h"

namespace diskbound {

Task<Result<bool>> ReleaseVoidLock(Session& session, OpenFiles& files, InodeId id, Inode& inode) {
  if (inode.writer == kNoIncarnation || inode.writer == session.GetIncarnation()) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const bool is_closed,
                      co_await session.GetReader().IsJournalClosed(inode.writer));
  if (is_closed) {
    inode.has_lost_writes |= !files.IsCleanLock(id, std::exchange(inode.writer, kNoIncarnation));
  }
  co_return !is_closed;
}

Task<Status> ReportLostWrites(Session& session, OpenFiles& files, InodeId id, Inode inode) {
  CO_RETURN_IF_ERROR(co_await ReleaseVoidLock(session, files, id, inode));
  bool has_loss = inode.has_lost_writes;
  if (has_loss) {
    // The commit is visible: once the evidence may be gone, the call must not fail with EAGAIN.
    CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(inode, co_await transaction.Read<Inode>(id.GetAddress()));
      CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
      CO_RETURN_IF_ERROR(co_await ReleaseVoidLock(session, files, id, inode));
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
