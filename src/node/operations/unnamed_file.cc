// CreateUnnamed, and the first Link of such a file.
#include "node/operations/unnamed_file.h"

#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include "base/coverage.h"
#include "node/api/filesystem.h"
#include "node/inode/inode_state.h"
#include "node/inode/permissions.h"
#include "node/operations/call.h"
#include "node/operations/path_operations.h"
#include "node/operations/quota_checks.h"
#include "node/operations/root_reserve.h"

namespace diskbound {
namespace {

Task<Result<OpenedFile>> CreateUnnamedFile(Node& node, Session& session, const Credentials& caller,
                                           InodeId directory, uint32_t mode, int flags) {
  const Result<Inode> parent = co_await ReadDirectoryInode(node, session, directory);
  CO_RETURN_IF_ERROR(CheckDirectory(caller, parent, W_OK | X_OK));
  CO_RETURN_IF_ERROR(co_await CheckRootReserve(node, session, caller, 1));
  Inode inode = {.mode = S_IFREG | (mode & ALLPERMS),
                 .writer = session.GetIncarnation(),
                 .creator = session.GetIncarnation()};
  CO_ASSIGN_OR_RETURN(const AclEntries acl,
                      InitializeInode(caller, *parent, node.GetWallTime(), inode));
  CO_ASSIGN_OR_RETURN(Reservation reservation,
                      co_await session.GetAllocator().Reserve(1, ReserveAccess::kNone));
  if (session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  const bool needs_size_key = node.file_keys.NeedsSizeKey(flags);
  const InodeId id = {reservation.TakeRun(1).block,
                      needs_size_key ? node.reserved_keys.TakeAllocationId(node.volume)
                                     : node.volume.GetRuntime().GenerateRandom() | 1};
  inode.creator_report_number = session.GetMembership().GetNextReportNumber();
  inode.link_count = 0;
  inode.birth_epoch = session.GetCoverage().GetEpoch();
  OpenedFile opened = {MakeAttributes(id, inode), node.files.AddHandle(id, flags)};
  absl::Cleanup remove_handle = [&] { node.files.RemoveHandle(opened.handle); };
  const auto unnamed =
      std::make_shared<UnnamedFile>(UnnamedFile{.directory = directory,
                                                .creator = inode.creator,
                                                .is_linkable = (flags & O_EXCL) == 0,
                                                .umask = caller.umask});
  const std::shared_ptr<File> file = node.files.GetFile(id);
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  const Status status = co_await AdmitNewFile(node, session, *file, directory);
  if (!status || session.IsRevoked()) {
    session.GetAllocator().PutBack({id.block, 1});
    co_return session.IsRevoked() ? MakeError(ErrorKind::kRevoked) : tl::unexpected(status.error());
  }
  node.locks.Adopt(session, file, std::move(inode), session.AddLockReference());
  file->buffer->GetLockedInode().SetUnstored(
      std::make_unique<UnstoredInode>(session, id, unnamed, acl));
  // Permission checks find an ACL only through a stored inode.
  if (!acl.empty()) {
    CO_RETURN_IF_ERROR(co_await node.locks.Commit(*file, LockAction::kKeep));
    opened.attributes.has_acl = true;
  }
  if (needs_size_key) {
    CO_RETURN_IF_ERROR(co_await node.file_keys.AcquireSizeKey(session, file));
  }
  CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
  node.files.AddUnnamedFile(id, unnamed);
  std::move(remove_handle).Cancel();
  co_return opened;
}

struct UnstoredFile {
  // Null if the inode is on the device.
  std::shared_ptr<File> file;
  Semaphore::Permit permit;
};

// Takes the mutex of the file `id` if its inode is only in memory. Fails if it is nowhere.
Task<Result<UnstoredFile>> LockIfUnstored(Node& node, InodeId id) {
  const std::shared_ptr<const UnnamedFile> unnamed = node.files.FindUnnamedFile(id);
  if (!unnamed || unnamed->is_stored) {
    co_return UnstoredFile();
  }
  std::shared_ptr<File> file = node.files.GetFile(id);
  Semaphore::Permit permit = co_await file->mutex.Acquire();
  if (unnamed->is_stored) {
    co_return UnstoredFile();
  }
  if (file->handle_count == 0) {
    co_return MakeError(ESTALE);
  }
  if (!file->IsUnstored()) {
    co_return MakeError(ErrorKind::kDataLoss, "unnamed inode {} was lost in a takeover", id.block);
  }
  co_return UnstoredFile{std::move(file), std::move(permit)};
}

// Makes `transaction` add `entry` as the first name of `inode`, which the caller writes.
Task<Status> AddFirstEntry(Node& node, Session& session, Transaction& transaction,
                           const Credentials& caller, const EntryName& entry, bool replaces,
                           InodeId id, Inode& inode) {
  if (inode.has_lost_writes) {
    co_return MakeError(ErrorKind::kDataLoss, "writes to inode {} were lost", id.block);
  }
  CO_RETURN_IF_ERROR(CheckLinkPermission(caller, inode));
  CO_RETURN_IF_ERROR(CheckNotProtected(inode));
  EntryEditor editor(session, node.trie, transaction);
  CO_ASSIGN_OR_RETURN(const LocatedEntry located,
                      co_await LocateEntry(node, editor, caller, entry));
  CO_RETURN_IF_ERROR(co_await VacateEntry(session, transaction, caller, entry, located, replaces));
  inode.link_count = 1;
  SetOnlyEntry(session, entry, inode);
  inode.has_contents_mark = node.contents_guard.ShouldMarkNewFile(session);
  inode.change_time = AdvanceTime(inode.change_time, node.GetWallTime());
  session.GetMoveTracker().RecordNewFile(id);
  editor.Put(located.position, id, DT_REG);
  co_return co_await editor.Finish();
}

// Links a file that has been stored as a pinned orphan. Requires its mutex.
Task<Status> LinkPinnedFile(Node& node, Session& session, File& file,
                            UnstoredInode::LinkStep link) {
  CountBranch("unnamed.orphan_linked");
  if (file.buffer) {
    CO_RETURN_IF_ERROR(co_await node.locks.Commit(file, LockAction::kRelease));
  }
  co_return co_await session.Run([&](Transaction& transaction) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await session.GetPinner().UnpinForLink(transaction, file.id.block));
    CO_ASSIGN_OR_RETURN(Inode inode, co_await transaction.Read<Inode>(file.id.GetAddress()));
    CO_RETURN_IF_ERROR(co_await link(transaction, inode));
    transaction.Write(file.id.GetAddress(), inode);
    co_return Status();
  });
}

}  // namespace

Task<Status> StoreIfUnnamed(Node& node, InodeId id) {
  CO_ASSIGN_OR_RETURN(const UnstoredFile unstored, co_await LockIfUnstored(node, id));
  co_return unstored.file ? co_await node.locks.Commit(*unstored.file, LockAction::kKeep)
                          : Status();
}

Task<Result<std::optional<Attributes>>> EditIfUnstored(Node& node, InodeId id, InodeEdit edit,
                                                       bool sets_modification_time) {
  CO_ASSIGN_OR_RETURN(const UnstoredFile unstored, co_await LockIfUnstored(node, id));
  if (!unstored.file) {
    co_return std::nullopt;
  }
  CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
  CO_RETURN_IF_ERROR(unstored.file->buffer->GetLockedInode().EditUnstored(edit));
  if (sets_modification_time) {
    unstored.file->buffer->KeepModificationTime();
  }
  co_return MakeAttributes(id, unstored.file->GetBufferedInode());
}

Task<Result<std::optional<Attributes>>> LinkIfUnnamed(Node& node, Session& session,
                                                      const Credentials& caller, InodeId id,
                                                      const EntryName& entry, bool replaces) {
  if (!node.files.FindUnnamedFile(id)) {
    co_return std::nullopt;
  }
  CO_RETURN_IF_ERROR(co_await PrepareEntryChange(session, entry));
  const std::shared_ptr<File> file = node.files.GetFile(id);
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  const std::shared_ptr<const UnnamedFile> unnamed = node.files.FindUnnamedFile(id);
  if (!unnamed) {
    co_return std::nullopt;
  }
  if (!unnamed->is_linkable || file->handle_count == 0) {
    co_return MakeError(ENOENT);
  }
  // A peer may have unpinned the file, and a reclaimer does not expect an orphan to get a link.
  if (unnamed->creator != session.GetIncarnation()) {
    co_return MakeError(ErrorKind::kDataLoss, "unnamed inode {} was lost in a takeover", id.block);
  }
  CO_RETURN_IF_ERROR(node.lost_writes.CheckPublishable(id));
  Attributes attributes;
  const auto link = [&](Transaction& transaction, Inode& inode) -> Task<Status> {
    CO_RETURN_IF_ERROR(
        co_await AddFirstEntry(node, session, transaction, caller, entry, replaces, id, inode));
    attributes = MakeAttributes(id, inode);
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await (file->IsUnstored() ? node.locks.CommitWithLink(*file, link)
                                                  : LinkPinnedFile(node, session, *file, link)));
  node.files.RemoveUnnamedFile(id);
  ++session.GetStatistics().create_count;
  co_return attributes;
}

Task<Status> VacateEntry(Session& session, Transaction& transaction, const Credentials& caller,
                         const EntryName& name, const LocatedEntry& located, bool replaces) {
  const std::optional<DirectoryEntry>& entry = located.position.entry;
  if (!entry) {
    co_return CheckPermission(caller, located.parent, W_OK | X_OK);
  }
  if (!replaces) {
    co_return MakeError(EEXIST);
  }
  CO_ASSIGN_OR_RETURN(Inode inode, co_await ReadEntryInode(transaction, entry->inode));
  CO_RETURN_IF_ERROR(CheckRemoval(caller, located.parent, inode));
  if (S_ISDIR(inode.mode)) {
    co_return MakeError(EISDIR);
  }
  co_return co_await DropLink(session, transaction, name, entry->inode, std::move(inode));
}

Task<Result<OpenedFile>> Filesystem::CreateUnnamed(const Credentials& caller, InodeId directory,
                                                   uint32_t mode, int flags) {
  return RunCall<CreateUnnamedFile>(*node_, CallType::kFileChange, caller, directory, mode, flags);
}

std::optional<InodeId> Filesystem::FindUnnamedFileDirectory(InodeId id) const {
  const std::shared_ptr<const UnnamedFile> unnamed = node_->files.FindUnnamedFile(id);
  return unnamed ? std::optional(unnamed->directory) : std::nullopt;
}

uint32_t Filesystem::GetUnnamedFileUmask(InodeId id) const {
  return node_->files.FindUnnamedFile(id)->umask;
}

void Filesystem::ForgetInode(InodeId id) { node_->files.RemoveUnnamedFile(id); }

}  // namespace diskbound
