// Reading and replacing the list in an inode's attachment block.
#pragma once

#include "format/acl.h"
#include "format/lock_list_owner.h"
#include "node/file/checksum_mismatch.h"
#include "node/file/retained_attachment.h"
#include "node/inode/inode_state.h"
#include "node/session/garbage_inode.h"
#include "node/volume/immutable_block.h"

namespace diskbound {

template <typename Entry>
struct AttachedList {
  Inode inode;
  std::vector<Entry> entries;
};

// Reads the inode `id` in `transaction`, and the list that its member `field` points to. With
// `previous`, a version of that list, the inode may come from the cache and the list from
// `previous`.
template <typename Entry>
Task<Result<AttachedList<Entry>>> ReadAttachedList(Session& session, Transaction& transaction,
                                                   InodeId id, Attachment Inode::* field,
                                                   const AttachedList<Entry>* previous = nullptr) {
  CO_ASSIGN_OR_RETURN(
      const RecordVersionPointer version,
      co_await transaction.Load(id.GetAddress(),
                                previous != nullptr && transaction.AllowsCachedRecords()));
  AttachedList<Entry> list;
  CO_ASSIGN_OR_RETURN(list.inode, version->Decode<Inode>());
  CO_RETURN_IF_ERROR(CheckNotReclaimed(list.inode));
  const Attachment attachment = list.inode.*field;
  if (attachment.block == kNoBlock) {
    co_return list;
  }
  if (previous != nullptr && previous->inode.*field == attachment) {
    list.entries = previous->entries;
    co_return list;
  }
  auto contents = co_await ReadImmutableBlock<AttachmentContents<Entry>>(
      session.GetVolume(), attachment.block, attachment.checksum);
  if (MayBeStaleRead(contents)) {
    co_return co_await ClassifyReadError(session, *version, contents.error());
  }
  if (!contents) {
    co_return tl::unexpected(contents.error());
  }
  list.entries = std::move(contents->entries);
  co_return list;
}

// Makes `transaction` write `contents` to `block`, and returns the pointer to that.
inline Attachment WriteAttachment(const Superblock& superblock, Transaction& transaction,
                                  BlockNumber block, Bytes contents) {
  const Attachment attachment = {block, ComputeChecksum(contents, superblock.volume_key)};
  transaction.WriteBlock(block, std::move(contents));
  return attachment;
}

// Makes `transaction` store the `entries` that the new `inode` inherits, unless there are none.
inline Task<Status> AttachInheritedAcl(Session& session, Transaction& transaction,
                                       const AclEntries& entries, Inode& inode) {
  if (!entries.empty()) {
    CO_ASSIGN_OR_RETURN(const BlockNumber block, co_await session.GetAllocator().AllocateBlock(
                                                     transaction, ReserveAccess::kNone));
    inode.access_control_list =
        WriteAttachment(session.GetVolume().GetSuperblock(), transaction, block,
                        EncodeBlock(AttachmentContents<AclEntry>{entries}).value());
  }
  co_return Status();
}

// Makes `transaction` replace the block of `field` with `list.entries` and write `list.inode`, in
// which it sets `field`. Fails with ENOSPC if the entries exceed one block.
template <typename Entry>
Task<Status> WriteAttachedList(Session& session, Transaction& transaction, InodeId id,
                               Attachment Inode::* field, AttachedList<Entry>& list,
                               FreeMethod free_method = FreeMethod::kGroupRecord) {
  const Superblock& superblock = session.GetVolume().GetSuperblock();
  const Attachment previous = std::exchange(list.inode.*field, {});
  if (!list.entries.empty()) {
    std::optional<Bytes> contents = EncodeBlock(AttachmentContents<Entry>{list.entries});
    if (!contents) {
      co_return MakeError(ENOSPC);
    }
    if constexpr (std::same_as<Entry, NodeLock>) {
      StoreLockListOwner(*contents, list.entries, id, superblock.volume_key);
    }
    // A replacement frees as much as it takes, and must work on a full volume.
    const ReserveAccess reserve_access =
        previous.block != kNoBlock ? ReserveAccess::kVolumeReserve : ReserveAccess::kNone;
    Allocator& allocator = session.GetAllocator();
    Task<Result<BlockNumber>> allocation =
        field == &Inode::file_locks ? allocator.AllocateLockBlock(transaction, previous.block)
                                    : allocator.AllocateBlock(transaction, reserve_access);
    CO_ASSIGN_OR_RETURN(const BlockNumber block, co_await std::move(allocation));
    list.inode.*field = WriteAttachment(superblock, transaction, block, std::move(*contents));
  }
  transaction.Write(id.GetAddress(), list.inode);
  if (previous.block == kNoBlock) {
    co_return Status();
  }
  if (field != &Inode::file_locks) {
    CO_ASSIGN_OR_RETURN(const bool is_retained,
                        co_await RetainAttachment(session, transaction, id, field));
    if (is_retained) {
      co_return Status();
    }
  }
  // A list of locks may have come from the lock reserve, which is in the bitmap.
  if (field == &Inode::file_locks || free_method == FreeMethod::kGarbageInode) {
    co_return co_await FreeMetadataBlock(session, transaction, previous.block, free_method);
  }
  GroupMasks freed;
  CO_RETURN_IF_ERROR(AddBlocks(superblock, previous.block, 1, freed));
  Allocator::FreeOrReuseBlocks(transaction, std::move(freed));
  co_return Status();
}

}  // namespace diskbound
