#include "node/file/unstored_inode.h"

#include "base/coverage.h"
#include "node/file/attachment.h"

namespace diskbound {

UnstoredInode::~UnstoredInode() {
  if (file_->is_stored) {
    return;
  }
  const BlockRun run = {id_.block, 1};
  if (has_stray_write_) {
    session_.GetAllocator().PutBackAfterDrain(run);
  } else if (has_refused_write_) {
    session_.GetAllocator().Retire(run);
  } else {
    session_.GetAllocator().PutBack(run);
  }
}

Task<Status> UnstoredInode::DrainStrayWrite() {
  CountBranch("unnamed.stray_write_met");
  co_await session_.GetMembership().RotateKey();
  CO_ASSIGN_OR_RETURN(const bool is_drained,
                      co_await DrainDevice(session_.GetVolume(), &BlockDevice::DrainOwnCommands));
  if (!is_drained) {
    co_return MakeError(ErrorKind::kMediumError,
                        "a write to unnamed inode {} timed out, and the device cannot be drained",
                        id_.block);
  }
  has_stray_write_ = false;
  co_return Status();
}

Task<Status> UnstoredInode::AddTo(Transaction& transaction, Inode& inode) {
  CHECK(!file_->is_stored && inode.link_count == 0);
  if (has_stray_write_) {
    CO_RETURN_IF_ERROR(co_await DrainStrayWrite());
  }
  CO_RETURN_IF_ERROR(co_await AttachInheritedAcl(session_, transaction, acl_, inode));
  CO_RETURN_IF_ERROR(co_await (
      link_step_ != nullptr ? (*link_step_)(transaction, inode)
                            : session_.GetPinner().PinNewInode(transaction, id_.block, inode)));
  inode.birth_epoch = transaction.GetEpoch();
  Allocator::Consume(transaction, {id_.block, 1});
  transaction.WriteRecords(id_, {EncodeBody(inode)});
  ++transaction.GetAllocationLog().usage.inode_count;
  transaction.OnEnd([this](Transaction::AttemptResult result) {
    file_->is_stored = result == Transaction::AttemptResult::kCommitted;
    has_stray_write_ |= result == Transaction::AttemptResult::kAbortedWithStrayWrite;
    has_refused_write_ |= result == Transaction::AttemptResult::kAbortedWithRefusedWrite;
  });
  co_return Status();
}

}  // namespace diskbound
