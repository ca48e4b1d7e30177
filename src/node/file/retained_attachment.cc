#include "node/file/retained_attachment.h"

#include "node/session/garbage_inode.h"
#include "node/versions/epoch_reader.h"

namespace diskbound {

Task<Result<bool>> RetainAttachment(Session& session, Transaction& transaction, InodeId id,
                                    Attachment Inode::* field) {
  Coverage& coverage = session.GetCoverage();
  if (!coverage.MayCover()) {
    co_return false;
  }
  const RecordVersionPointer version = transaction.GetOriginal(id.GetAddress());
  CO_ASSIGN_OR_RETURN(const Inode inode, version->Decode<Inode>());
  CO_ASSIGN_OR_RETURN(const ProjectMembership membership,
                      co_await coverage.ResolveInode(id, inode));
  const std::optional<uint32_t> epoch =
      coverage.FindNewestEpoch(membership, inode.birth_epoch, transaction.GetEpoch());
  if (!epoch) {
    co_return false;
  }
  // An attachment stores no birth epoch, but it is as old as a snapshot only if the copy has it.
  if (*epoch < version->tag.epoch) {
    const Result<std::optional<RecordCopy>> copy =
        co_await ReadTaggedCopy(session.GetVolume(), id.GetAddress(), version->tag);
    if (!IsDamage(copy)) {
      CO_RETURN_IF_ERROR(copy);
    }
    // A copy that is unreadable or lost may have had it, like the older ones.
    const std::optional<Inode> copied =
        copy && *copy ? DecodeBody<Inode>((*copy)->body) : std::nullopt;
    if (copied && (*copied).*field != inode.*field) {
      co_return false;
    }
  }
  co_return co_await RetainIfCovered(session, transaction, (inode.*field).block, membership,
                                     inode.birth_epoch);
}

}  // namespace diskbound
