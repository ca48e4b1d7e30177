#include "node/file/checksum_mismatch.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "format/tree_removal.h"
#include "node/inode/inode_state.h"
#include "node/versions/removed_directory.h"
#include "node/volume/backoff.h"

namespace diskbound {

Task<tl::unexpected<Error>> ClassifyReadError(Session& session, const RecordVersion& version,
                                              const Error& error) {
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer current,
                      co_await session.GetReader().Read(version.address));
  // `image` names its transaction, so it differs even if a pointer has changed and changed back.
  // The commit of an intent changes only `body`.
  if (current->image != version.image || current->body != version.body) {
    CountBranch("file.read_raced_with_reuse");
    co_return MakeError(ErrorKind::kConflict);
  }
  const InodeId id = {GetContainingBlock(version.address.sector), version.address.allocation_id};
  CO_ASSIGN_OR_RETURN(const Inode inode, version.Decode<Inode>());
  CO_RETURN_IF_ERROR(co_await session.ConfirmNotFreed(id, inode));
  if (MayBeFreedWithParent(inode) && error.kind != ErrorKind::kMediumError &&
      co_await session.GetRunner().GetEpochGate().ReadHasTreeRemovals() &&
      (co_await IsDirectoryRemoved(session.GetReader(), inode.parent)).value_or(false)) {
    co_return MakeError(ESTALE);
  }
  if (error.kind == ErrorKind::kMediumError) {
    co_return tl::unexpected(error);
  }
  spdlog::error("inode {}: {}", id.block, error.message);
  co_return MakeError(ErrorKind::kCorruption, "{}", error.message);
}

Task<Result<Inode>> ReadInodeAndBlocks(Session& session, InodeId id,
                                       absl::FunctionRef<Task<Status>(const Inode&)> read_blocks) {
  RecordReader& reader = session.GetReader();
  for (Backoff backoff(session.GetVolume());;) {
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version, co_await reader.Read(id.GetAddress()));
    CO_ASSIGN_OR_RETURN(Inode inode, version->Decode<Inode>());
    CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
    Status status = co_await read_blocks(inode);
    if (MayBeStaleRead(status)) {
      status = co_await ClassifyReadError(session, *version, status.error());
    }
    if (!HasErrorKind(status, ErrorKind::kConflict)) {
      co_return status.map([&] { return std::move(inode); });
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

}  // namespace diskbound
