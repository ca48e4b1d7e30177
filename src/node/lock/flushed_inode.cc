#include "node/lock/flushed_inode.h"

#include "base/coverage.h"
#include "node/inode/inode_state.h"
#include "node/volume/backoff.h"

namespace diskbound {

Task<Result<Inode>> ReadFlushedInode(Session& session, FlushRequester& requester, InodeId id,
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
        co_await requester.RequestFlush(session, id, inode, backoff.GetElapsedTime(), inode_lock));
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

}  // namespace diskbound
