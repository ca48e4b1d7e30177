#include "node/operations/removed_directory_editor.h"

#include <dirent.h>
#include <spdlog/spdlog.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/lost_and_found.h"
#include "format/tree_removal.h"
#include "node/directory/bucket_merge.h"
#include "node/operations/create.h"
#include "node/removal/removal_policy.h"

namespace diskbound {
namespace {

const Credentials& GetRemoverCredentials() {
  static const Credentials credentials = {.ignores_default_acl = true};
  return credentials;
}

// Snapshots go on reading the leaf, so the entry stays in it. Returns false if the intent is full.
Task<Result<bool>> RemoveTreeEntry(Transaction& transaction, InodeId directory,
                                   const TreeEntry& removed) {
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                      co_await transaction.Load(removed.leaf, /*allows_cached=*/false));
  CO_ASSIGN_OR_RETURN(LeafBucket leaf, version->Decode<LeafBucket>());
  const auto entry = std::ranges::find(leaf.entries, removed.entry.name, &DirectoryEntry::name);
  if (entry == leaf.entries.end() || entry->inode != removed.entry.inode) {
    co_return MakeError(EAGAIN);
  }
  leaf.RemoveInPlace(entry - leaf.entries.begin(), transaction.GetEpoch());
  const RecordVersionPointer original = transaction.GetOriginal(removed.leaf);
  if (version != original &&
      !FitsInRecord(EncodeBody(leaf), original->body, original->tag, original->tag)) {
    co_return false;
  }
  transaction.Write(removed.leaf, leaf);
  transaction.SetDirectory(removed.leaf, directory);
  co_return true;
}

// Returns the position of the first name that starts with `prefix` and has no entry. `name` must
// outlive `editor`.
Task<Result<EntryEditor::Position>> FindUnusedName(Node& node, EntryEditor& editor,
                                                   std::string prefix, EntryName& name) {
  for (int index = 0;; ++index) {
    name.name = index == 0 ? prefix : fmt::format("{}.{}", prefix, index);
    CO_ASSIGN_OR_RETURN(const LocatedEntry located,
                        co_await LocateEntry(node, editor, GetRemoverCredentials(), name));
    if (!located.position.entry) {
      co_return located.position;
    }
  }
}

// Like OpenLostAndFound, which a task of the session must not call.
Task<Result<InodeId>> FindOrCreateLostAndFound(Node& node, Session& session) {
  for (int index = 0;; ++index) {
    const EntryName name = {node.volume.GetSuperblock().GetRootInode(),
                            index == 0 ? std::string(kLostAndFoundName)
                                       : fmt::format("{}.{}", kLostAndFoundName, index)};
    std::optional<InodeId> id;
    CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
      EntryEditor editor(session, node.trie, transaction);
      CO_ASSIGN_OR_RETURN(const LocatedEntry located,
                          co_await LocateEntry(node, editor, GetRemoverCredentials(), name));
      if (const std::optional<DirectoryEntry>& entry = located.position.entry) {
        CO_ASSIGN_OR_RETURN(const Inode inode, co_await ReadEntryInode(transaction, entry->inode));
        id = IsPrivateDirectory(inode.mode, inode.uid) ? std::optional(entry->inode) : std::nullopt;
        co_return Status();
      }
      Inode inode = {.mode = S_IFDIR | S_IRWXU};
      CO_ASSIGN_OR_RETURN(const Attributes created,
                          co_await WriteNewInode(session, transaction, GetRemoverCredentials(),
                                                 name, located.parent, inode));
      id = created.id;
      editor.Put(located.position, created.id, DT_DIR);
      co_return co_await editor.Finish();
    }));
    if (id) {
      co_return *id;
    }
  }
}

// The node of a retention list has no room for a longer cursor.
bool IsQueuedTree(const Inode& inode) {
  return IsUnfinishedTree(inode) && !inode.is_retention_node;
}

// Whether the directory with the root bucket `root` becomes a removed tree. The tombstone of a leaf
// that has removed entries would need a copy.
bool HasDetachableEntries(const RecordVersion& root, bool may_empty) {
  return !IsEmptyLeaf(root) ||
         (may_empty && !DecodeBody<LeafBucket>(root.body).value().removed_entries.empty());
}

// Reads in one round trip what the unlinks of `entries` need. Each of those reports its errors.
Task<> PreloadRecords(Transaction& transaction, std::span<const TreeEntry> entries) {
  std::set<RecordAddress> addresses;
  for (const TreeEntry& entry : entries) {
    addresses.insert({entry.leaf, entry.entry.inode.GetAddress()});
    if (entry.entry.type == DT_DIR) {
      addresses.insert(entry.entry.inode.GetAddress(kRootBucketIndex));
    }
  }
  std::ignore = co_await ForEachConcurrently(
      addresses, addresses.size(), [&](RecordAddress address) -> Task<Status> {
        std::ignore = co_await transaction.Load(address, /*allows_cached=*/false);
        co_return Status();
      });
}

}  // namespace

bool IsLastingRemovalError(const Error& error) {
  return IsDamage(Status(tl::unexpected(error))) || error.code == ENOSPC || error.code == EDQUOT;
}

Status CheckVolumeNotFull(Session& session) {
  return session.GetAllocator().ExpectsSpace(kSectorsPerBlock) ? Status() : MakeError(ENOSPC);
}

Task<Result<LeafBucket>> ReadFinalLeaf(TransactionRunner& runner, RecordVersionPointer version) {
  RecordReader& reader = runner.GetReader();
  for (Backoff backoff(runner.GetVolume());;) {
    bool is_final = true;
    for (const Stamp stamp : version->deferred_intents) {
      // A later use of this node's own intent fails its check of the directory.
      if (reader.IsUnused(stamp)) {
        continue;
      }
      CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await reader.ReadDeferredOutcome(stamp));
      is_final &= outcome == Outcome::kAborted;
      if (outcome == Outcome::kPending) {
        CO_RETURN_IF_ERROR(co_await runner.TryDecideDeferredIntent(stamp, backoff));
      }
    }
    if (is_final) {
      co_return version->Decode<LeafBucket>();
    }
    CO_ASSIGN_OR_RETURN(version, co_await runner.ReadResolvedRecord(version->address));
  }
}

Task<Status> DetachTree(Session& session, Transaction& transaction, const EntryName& entry,
                        InodeId id, Inode inode, TreeRemoval removal) {
  CO_RETURN_IF_ERROR(co_await RecordRemovedEntry(session, id, entry, inode));
  inode.link_count = 0;
  inode.is_removed_tree = true;
  // After a spill, a step from the directory's previous removal must not match.
  inode.removal = {.step_count = static_cast<uint32_t>(entry.directory.allocation_id),
                   .uid = removal.uid,
                   .approved_hashes = std::move(removal.approved_hashes)};
  transaction.GetAllocationLog().orphans.push_back({id.block});
  transaction.Write(id.GetAddress(), inode);
  co_return Status();
}

Task<Result<bool>> RemovedDirectoryEditor::ReadInode() {
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                      co_await session_.GetRunner().ReadResolvedRecord(id_.GetAddress()));
  inode_ = DecodeBody<Inode>(version->body).value_or(Inode());
  co_return IsQueuedTree(inode_);
}

bool RemovedDirectoryEditor::IsCoveredOnFullVolume() const {
  return session_.GetCoverage().MayCoverOrphan(inode_) && !CheckVolumeNotFull(session_);
}

bool RemovedDirectoryEditor::MayEmpty(const Inode& directory) const {
  return MayEmptyDirectory(inode_.removal, directory,
                           session_.GetRunner().GetSuperblock().volume_key);
}

bool RemovedDirectoryEditor::IsRemovable(const Inode& inode) const {
  return MayEmpty(inode_) && MayRemoveInode(inode_.removal, inode_, inode);
}

Task<Result<Inode>> RemovedDirectoryEditor::AdvanceStepCount(Transaction& transaction) const {
  const Result<Inode> current = co_await transaction.Read<Inode>(id_.GetAddress());
  if (HasErrorCode(current, ESTALE) ||
      (current && (!IsQueuedTree(*current) || current->removal != inode_.removal))) {
    co_return MakeError(EAGAIN);
  }
  CO_ASSIGN_OR_RETURN(Inode inode, current);
  ++inode.removal.step_count;
  co_return inode;
}

Task<Result<size_t>> RemovedDirectoryEditor::ChangeEntries(
    absl::FunctionRef<Task<Result<size_t>>(Transaction&, DirectoryChange&)> body) {
  DirectoryChange change(node_.directory_keys, session_);
  size_t count = 0;
  CO_RETURN_IF_ERROR(co_await change.Run([&](Transaction& transaction) -> Task<Status> {
    transaction.SetRemovedTree(id_);
    CO_ASSIGN_OR_RETURN(const Inode directory, co_await AdvanceStepCount(transaction));
    CO_ASSIGN_OR_RETURN(count, co_await body(transaction, change));
    if (count > 0) {
      transaction.Write(id_.GetAddress(), directory);
    }
    co_return Status();
  }));
  inode_.removal.step_count += count > 0 ? 1 : 0;
  co_return count;
}

Task<Result<bool>> RemovedDirectoryEditor::UnlinkEntry(Transaction& transaction,
                                                       DirectoryChange& change,
                                                       const TreeEntry& entry,
                                                       std::vector<InodeId>& detached) {
  const InodeId id = entry.entry.inode;
  const EntryName name = {id_, entry.entry.name};
  const Result<Inode> read = co_await ReadEntryInode(transaction, id);
  if (IsDamage(read) || (read && !IsRemovable(*read))) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(Inode inode, read);
  const bool is_directory = S_ISDIR(inode.mode);
  bool is_detached = false;
  if (is_directory) {
    CO_ASSIGN_OR_RETURN(
        const RecordVersionPointer root,
        co_await transaction.Load(id.GetAddress(kRootBucketIndex), /*allows_cached=*/false));
    is_detached = HasDetachableEntries(*root, MayEmpty(inode));
  }
  if (is_detached && !MayEmpty(inode)) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const bool has_room, co_await RemoveTreeEntry(transaction, id_, entry));
  if (!has_room) {
    co_return false;
  }
  CountBranch("tree_removal.entry_unlinked");
  if (is_detached) {
    detached.push_back(id);
    CO_RETURN_IF_ERROR(
        co_await DetachTree(session_, transaction, name, id, std::move(inode), inode_.removal));
  } else {
    CO_RETURN_IF_ERROR(co_await DropLink(session_, transaction, name, id, std::move(inode)));
  }
  if (is_directory) {
    change.AddDirectory(transaction, id);
  }
  co_return true;
}

Task<Result<size_t>> RemovedDirectoryEditor::UnlinkEntries(std::span<const TreeEntry> entries) {
  std::vector<InodeId> detached;
  entries = entries.first(std::min(entries.size(), kMaxUnlinkCount));
  const auto unlink = [&](Transaction& transaction,
                          DirectoryChange& change) -> Task<Result<size_t>> {
    detached.clear();
    co_await PreloadRecords(transaction, entries);
    size_t count = 0;
    for (bool is_unlinked = true; is_unlinked && count < entries.size();) {
      CO_ASSIGN_OR_RETURN(is_unlinked,
                          co_await UnlinkEntry(transaction, change, entries[count], detached));
      count += is_unlinked ? 1 : 0;
    }
    co_return count;
  };
  CO_ASSIGN_OR_RETURN(const size_t count, co_await ChangeEntries(unlink));
  for (const InodeId id : detached) {
    session_.GetRemovedTrees().AddDetachedTree(id);
  }
  co_return count;
}

Task<Status> RemovedDirectoryEditor::MoveToLostAndFound(const TreeEntry& entry) {
  const InodeId id = entry.entry.inode;
  CO_RETURN_IF_ERROR(CheckVolumeNotFull(session_));
  CO_ASSIGN_OR_RETURN(const InodeId directory, co_await FindOrCreateLostAndFound(node_, session_));
  EntryName target = {directory};
  const auto move = [&](Transaction& transaction, DirectoryChange& change) -> Task<Result<size_t>> {
    Result<Inode> inode = co_await ReadEntryInode(transaction, id);
    // A directory cannot move without a change of its parent, so the removal waits for it.
    if (!IsDamage(inode) || entry.entry.type == DT_DIR) {
      CO_RETURN_IF_ERROR(inode);
    }
    EntryEditor editor(session_, node_.trie, transaction);
    const std::string prefix =
        fmt::format("{}{}", inode ? kUnremovedNamePrefix : kIsolatedNamePrefix, id.block);
    CO_ASSIGN_OR_RETURN(const EntryEditor::Position position,
                        co_await FindUnusedName(node_, editor, prefix, target));
    CO_RETURN_IF_ERROR(co_await RemoveTreeEntry(transaction, id_, entry));
    if (inode) {
      const EntryName source = {id_, entry.entry.name};
      CO_RETURN_IF_ERROR(co_await RecordMovedEntry(session_, id, source, target, *inode));
      transaction.Write(id.GetAddress(), *inode);
      if (S_ISDIR(inode->mode)) {
        change.AddDirectory(transaction, id);
      }
    }
    editor.Put(position, id, entry.entry.type);
    CO_RETURN_IF_ERROR(co_await editor.Finish());
    co_return 1;
  };
  CO_RETURN_IF_ERROR(co_await ChangeEntries(move));
  CountBranch("tree_removal.entry_kept");
  spdlog::warn("user {} cannot remove {:?} of a removed tree, so it is now {:?} in lost+found",
               GetRemoverUid(inode_.removal), entry.entry.name, target.name);
  co_return Status();
}

Task<Result<size_t>> RemovedDirectoryEditor::RemoveEntries(std::span<const TreeEntry> entries) {
  Result<size_t> count = co_await UnlinkEntries(entries);
  if (!count && IsLastingRemovalError(count.error()) && entries.size() > 1) {
    count = co_await UnlinkEntries(entries.first(1));
  }
  if (count && *count == 0) {
    count = (co_await MoveToLostAndFound(entries.front())).map([] { return size_t{1}; });
  }
  if (!count && IsLastingRemovalError(count.error())) {
    CountBranch("tree_removal.entry_skipped");
    skipped_entry_error_ = count.error();
    co_return 1;
  }
  co_return count;
}

}  // namespace diskbound
