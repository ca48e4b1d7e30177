// Also FindDamagedFile and IsolateFile.
#include "node/operations/isolation.h"

#include <dirent.h>
#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "format/lost_and_found.h"
#include "node/inode/inode_state.h"
#include "node/operations/call.h"
#include "node/operations/verification.h"
#include "node/paths/directory_change.h"

namespace diskbound {
namespace {

constexpr int kLostAndFoundNameCount = 16;

EntryName GetLostAndFoundEntry(Filesystem& filesystem, int index) {
  return {
      filesystem.GetSuperblock().GetRootInode(),
      index == 0 ? std::string(kLostAndFoundName) : fmt::format("{}.{}", kLostAndFoundName, index)};
}

// Adds `entry` to `directory` as `new_name`, which must outlive `editor`. Returns its path there.
Task<Result<std::string>> AddToLostAndFound(Node& node, EntryEditor& editor,
                                            const Credentials& caller, const DirectoryEntry& entry,
                                            const LostAndFound& directory, EntryName& new_name) {
  for (uint32_t index = 0;; ++index) {
    new_name = directory.GetEntryName(entry.inode, index);
    CO_ASSIGN_OR_RETURN(const LocatedEntry located,
                        co_await LocateEntry(node, editor, caller, new_name));
    if (!located.position.entry) {
      editor.Put(located.position, entry.inode, entry.type);
      co_return directory.GetPath(new_name);
    }
  }
}

// Makes the file `source` durable, as a rename does, and sets its `expected_inode`.
Task<Status> PrepareReplacement(Node& node, Session& session, const Credentials& caller,
                                EntryName& source) {
  CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                      co_await FindEntryForRepair(node, session, caller, source));
  if (entry.type == DT_DIR) {
    co_return MakeError(ENOTDIR);
  }
  source.expected_inode = entry.inode;
  CO_RETURN_IF_ERROR(co_await PrepareEntryChange(session, source));
  co_return co_await PrepareForPublication(node, session, entry.inode, LockAction::kRelease);
}

Task<Status> RenameReplacement(Node& node, Session& session, EntryEditor& editor,
                               const Credentials& caller, const EntryName& source_name,
                               const EntryName& target_name, const EntryEditor::Position& target) {
  CO_ASSIGN_OR_RETURN(const EntryEditor::Position source,
                      co_await LocateExistingEntry(node, editor, caller, source_name));
  const InodeId id = source.entry->inode;
  CO_ASSIGN_OR_RETURN(Inode inode, co_await ReadEntryInode(editor.GetTransaction(), id));
  if (inode.has_lost_writes) {
    co_return MakeError(ErrorKind::kDataLoss, "inode {} may have lost writes", id.block);
  }
  inode.change_time = AdvanceTime(inode.change_time, node.GetWallTime());
  CO_RETURN_IF_ERROR(co_await RecordMovedEntry(session, id, source_name, target_name, inode));
  editor.GetTransaction().Write(id.GetAddress(), inode);
  editor.Remove(source);
  editor.Put(target, id, source.entry->type);
  co_return node.lost_writes.CheckPublishable(id);
}

Task<Result<Inode>> CommitFileWrites(Node& node, Session& session, InodeId id) {
  return node.locks.Synchronize(session, id, LockAction::kRelease);
}

// Makes the commit require that the inode `id` equals `expected`. Fails with EBUSY if it differs,
// or if a live node has its write lock and so may have writes that the inode does not show.
Task<Status> RequireUnchangedInode(Session& session, Transaction& transaction, InodeId id,
                                   const Inode& expected) {
  CO_ASSIGN_OR_RETURN(const Inode inode, co_await ReadEntryInode(transaction, id));
  bool is_unchanged = EncodeBody(inode) == EncodeBody(expected);
  if (is_unchanged && inode.writer != kNoIncarnation) {
    CO_ASSIGN_OR_RETURN(is_unchanged, co_await session.GetReader().IsJournalClosed(inode.writer));
  }
  if (!is_unchanged) {
    co_return MakeError(EBUSY);
  }
  transaction.Lock(id.GetAddress());
  co_return Status();
}

Task<Result<std::string>> IsolateEntry(Node& node, Session& session, const Credentials& caller,
                                       const EntryName& name, const LostAndFound& directory,
                                       std::optional<EntryName> replacement,
                                       const std::optional<Inode>& expected_value) {
  CHECK(name.expected_inode);
  CO_RETURN_IF_ERROR(co_await PrepareEntryChange(session, name));
  if (replacement) {
    CO_RETURN_IF_ERROR(co_await PrepareReplacement(node, session, caller, *replacement));
  }
  EntryName new_name;
  std::string path;
  MoveTracker::Operation moves(session.GetMoveTracker());
  moves.AddMove(*name.expected_inode);
  if (replacement) {
    moves.AddMove(*replacement->expected_inode);
  }
  DirectoryChange change(node.directory_keys, session);
  CO_RETURN_IF_ERROR(co_await change.Run([&](Transaction& transaction) -> Task<Status> {
    EntryEditor editor(session, node.trie, transaction);
    CO_ASSIGN_OR_RETURN(const EntryEditor::Position position,
                        co_await LocateExistingEntry(node, editor, caller, name));
    if (expected_value) {
      CO_RETURN_IF_ERROR(co_await RequireUnchangedInode(session, transaction, position.entry->inode,
                                                        *expected_value));
    }
    CO_ASSIGN_OR_RETURN(path, co_await AddToLostAndFound(node, editor, caller, *position.entry,
                                                         directory, new_name));
    if (expected_value) {
      const InodeId id = position.entry->inode;
      Inode inode = *expected_value;
      CO_RETURN_IF_ERROR(co_await RecordMovedEntry(session, id, name, new_name, inode));
      transaction.Write(id.GetAddress(), inode);
    }
    if (replacement) {
      CO_RETURN_IF_ERROR(
          co_await RenameReplacement(node, session, editor, caller, *replacement, name, position));
    } else {
      editor.Remove(position);
    }
    co_return co_await editor.Finish();
  }));
  CountBranch("repair.file_isolated");
  spdlog::warn("the damaged file {:?} of directory inode {} is now {:?}", name.name,
               name.directory.block, path);
  co_return path;
}

// Like IsInodeDamaged, and also true if the inode's value depends on a journal that is readable but
// invalid. Unlike a medium error, that lasts until an offline repair.
Task<Result<bool>> IsFileDamaged(Node& node, Session& session, InodeId id) {
  const Result<bool> is_damaged = co_await IsInodeDamaged(node, session, id);
  if (!HasErrorKind(is_damaged, ErrorKind::kCorruption)) {
    co_return is_damaged;
  }
  const Result<RecordVersionPointer> version = co_await node.reader.Read(id.GetAddress());
  co_return HasErrorKind(version, ErrorKind::kCorruption) ? true : is_damaged;
}

}  // namespace

Task<Result<EntryEditor::Position>> LocateExistingEntry(Node& node, EntryEditor& editor,
                                                        const Credentials& caller,
                                                        const EntryName& name) {
  CO_ASSIGN_OR_RETURN(LocatedEntry located, co_await LocateEntry(node, editor, caller, name));
  if (!located.position.entry) {
    co_return MakeError(ENOENT);
  }
  co_return std::move(located.position);
}

Task<Result<DirectoryEntry>> FindEntryForRepair(Node& node, Session& session,
                                                const Credentials& caller, const EntryName& name) {
  if (!IsRoot(caller)) {
    co_return MakeError(EPERM);
  }
  co_return co_await FindExistingEntry(node, session, caller, name);
}

Task<Result<DirectoryEntry>> FindExistingEntry(Node& node, Session& session,
                                               const Credentials& caller, const EntryName& name) {
  CO_RETURN_IF_ERROR(CheckName(name.name));
  DirectoryEntry entry;
  CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
    EntryEditor editor(session, node.trie, transaction);
    CO_ASSIGN_OR_RETURN(const EntryEditor::Position position,
                        co_await LocateExistingEntry(node, editor, caller, name));
    entry = *position.entry;
    co_return Status();
  }));
  co_return entry;
}

Task<Result<bool>> KeepsMeetingDamage(Session& session, BlockNumber block,
                                      absl::FunctionRef<Task<Status>()> access) {
  for (int attempt = 1;; ++attempt) {
    const Status status = co_await access();
    const std::optional<uint64_t> sector = IsDamage(status) ? status.error().sector : std::nullopt;
    if (!sector || GetContainingBlock(SectorNumber(*sector)) != block) {
      co_return status.map([] { return false; });
    }
    if (attempt == kDamageAttemptCount) {
      co_return true;
    }
    co_await session.GetChannel().Sleep(session.GetVolume().GetTiming().min_commit_retry_delay);
  }
}

Task<Result<bool>> IsInodeDamaged(Node& node, Session& session, InodeId id) {
  const auto rewrite_inode = [&](Transaction& transaction) -> Task<Status> {
    // An intent on an unreadable sector could not be rolled back.
    node.reader.Evict(id.GetAddress());
    CO_RETURN_IF_ERROR(co_await ReadEntryInode(transaction, id));
    transaction.Lock(id.GetAddress());
    co_return Status();
  };
  co_return co_await KeepsMeetingDamage(
      session, id.block, [&] { return session.Run(rewrite_inode, Visibility::kInternal); });
}

EntryName LostAndFound::GetEntryName(InodeId isolated_id, uint32_t index) const {
  return {id, fmt::format("{}{}{}", kIsolatedNamePrefix, isolated_id.block,
                          index == 0 ? "" : fmt::format(".{}", index))};
}

std::string LostAndFound::GetPath(const EntryName& entry) const {
  return fmt::format("/{}/{}", name, entry.name);
}

Task<Result<Attributes>> OpenPrivateDirectory(Filesystem& filesystem, const Credentials& caller,
                                              const EntryName& entry) {
  Credentials creator = caller;
  creator.umask = 0;
  creator.ignores_default_acl = true;
  Result<Attributes> created = co_await filesystem.MakeNode(creator, entry, S_IFDIR | S_IRWXU, 0);
  if (!HasErrorCode(created, EEXIST)) {
    co_return created;
  }
  CO_ASSIGN_OR_RETURN(Attributes found, co_await filesystem.Lookup(caller, entry));
  CO_ASSIGN_OR_RETURN(found, co_await filesystem.GetAttributes(found.id));
  if (!IsPrivateDirectory(found.mode, found.uid)) {
    co_return MakeError(ENOTDIR);
  }
  CO_RETURN_IF_ERROR(co_await filesystem.ListDirectory(caller, found.id));
  co_return found;
}

Task<Result<LostAndFound>> OpenLostAndFound(Filesystem& filesystem, const Credentials& caller,
                                            InodeId damaged_id) {
  for (int index = 0; index < kLostAndFoundNameCount; ++index) {
    const EntryName entry = GetLostAndFoundEntry(filesystem, index);
    const Result<Attributes> found = co_await OpenPrivateDirectory(filesystem, caller, entry);
    if (IsDamage(found) || HasErrorCode(found, ENOTDIR)) {
      continue;
    }
    CO_RETURN_IF_ERROR(found);
    if (found->id != damaged_id) {
      co_return LostAndFound{found->id, entry.name};
    }
  }
  co_return MakeError(EIO, "cannot create a directory {} under any of {} names", kLostAndFoundName,
                      kLostAndFoundNameCount);
}

Task<Result<LostAndFound>> OpenLostAndFoundForRebuild(Filesystem& filesystem,
                                                      const Credentials& caller, InodeId damaged_id,
                                                      const std::string& successor_name) {
  for (int index = 0; index < kLostAndFoundNameCount; ++index) {
    const EntryName entry = GetLostAndFoundEntry(filesystem, index);
    const Result<Attributes> parent = co_await filesystem.Lookup(caller, entry);
    const EntryName successor_entry = {parent.value_or(Attributes()).id, successor_name};
    Result<Attributes> successor = parent;
    if (parent) {
      successor = co_await filesystem.Lookup(caller, successor_entry);
    }
    if (IsDamage(successor) || HasErrorCode(successor, ENOENT) ||
        HasErrorCode(successor, ENOTDIR)) {
      continue;
    }
    CO_RETURN_IF_ERROR(successor);
    if (successor->uid != 0 || parent->id == damaged_id) {
      continue;
    }
    const LostAndFound directory = {parent->id, entry.name};
    CO_ASSIGN_OR_RETURN(const Attributes current, co_await filesystem.GetAttributes(directory.id));
    if (!IsPrivateDirectory(current.mode, current.uid)) {
      co_return MakeError(
          EPERM,
          "an interrupted repair has left entries in {:?}; give its parent owner 0 and mode 0700",
          directory.GetPath(successor_entry));
    }
    co_return directory;
  }
  co_return co_await OpenLostAndFound(filesystem, caller, damaged_id);
}

Task<Result<std::string>> IsolateIfDataIsDamaged(Filesystem& filesystem, Node& node,
                                                 const Credentials& caller,
                                                 const EntryName& entry) {
  const InodeId id = entry.expected_inode.value();
  Result<std::string> path = MakeError(EBUSY);
  for (int attempt = 0; attempt < kDamageAttemptCount && HasErrorCode(path, EBUSY); ++attempt) {
    CO_RETURN_IF_ERROR(co_await RunCall<CommitFileWrites>(node, CallType::kQuery, id));
    CO_ASSIGN_OR_RETURN(const FileVerification verification, co_await VerifyFileBlocks(node, id));
    if (verification.state == repair_protocol::EntryState::kIntactFile) {
      co_return std::string();
    }
    if (verification.state == repair_protocol::EntryState::kDamagedAttachment) {
      co_return MakeError(repair_protocol::kDamagedAttachmentError);
    }
    CO_ASSIGN_OR_RETURN(const LostAndFound directory,
                        co_await OpenLostAndFound(filesystem, caller, id));
    if (entry.directory == directory.id && IsIsolatedName(entry.name, id.block)) {
      co_return directory.GetPath(entry);
    }
    const std::optional<Inode> expected_value = verification.inode;
    path = co_await RunCall<IsolateEntry>(node, CallType::kDirectoryChange, caller, entry,
                                          directory, std::optional<EntryName>(), expected_value);
  }
  co_return path;
}

Task<Result<DirectoryEntry>> Filesystem::FindDamagedFile(const Credentials& caller,
                                                         const EntryName& entry) {
  CO_ASSIGN_OR_RETURN(DirectoryEntry found, co_await RunCall<FindEntryForRepair>(
                                                *node_, CallType::kQuery, caller, entry));
  if (found.type == DT_DIR) {
    co_return MakeError(EISDIR);
  }
  CO_ASSIGN_OR_RETURN(const bool is_damaged,
                      co_await RunCall<IsFileDamaged>(*node_, CallType::kQuery, found.inode));
  if (!is_damaged) {
    co_return MakeError(EALREADY);
  }
  // An inode that has been unlinked meanwhile also counts as damaged.
  EntryName found_entry = entry;
  found_entry.expected_inode = found.inode;
  co_return co_await RunCall<FindEntryForRepair>(*node_, CallType::kQuery, caller, found_entry);
}

Task<Result<std::string>> Filesystem::IsolateFile(const Credentials& caller, EntryName entry,
                                                  std::optional<EntryName> replacement) {
  CO_ASSIGN_OR_RETURN(const DirectoryEntry found, co_await FindDamagedFile(caller, entry));
  CO_ASSIGN_OR_RETURN(const LostAndFound directory,
                      co_await OpenLostAndFound(*this, caller, found.inode));
  if (entry.directory == directory.id && IsIsolatedName(found.name, found.inode.block)) {
    co_return MakeError(EIO, "{:?} stays until its sector works, or until `fsck --repair`",
                        directory.GetPath(entry));
  }
  entry.expected_inode = found.inode;
  co_return co_await RunCall<IsolateEntry>(*node_, CallType::kDirectoryChange, caller, entry,
                                           directory, replacement, std::optional<Inode>());
}

}  // namespace diskbound
