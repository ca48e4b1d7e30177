#include "node/removal/removal_guard.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/tree_removal.h"
#include "node/versions/removed_directory.h"

namespace diskbound {
namespace {

InodeId GetRecordOwner(const RecordChange& change) {
  const RecordAddress address = change.original->address;
  return {GetContainingBlock(address.sector), address.allocation_id};
}

// If `transaction` commits, the directory of `file` was linked while the file was open. A remover
// then finds the file in this node's reports for as long as it stays open.
void ConfirmHandlesOnCommit(Transaction& transaction, Incarnation incarnation,
                            std::shared_ptr<File> file) {
  if (file && file->handle_count > 0 && file->linked_incarnation != incarnation) {
    transaction.OnEnd([incarnation, close_count = file->last_close_count,
                       weak_file = std::weak_ptr(file)](Transaction::AttemptResult result) {
      const std::shared_ptr<File> current = weak_file.lock();
      if (result == Transaction::AttemptResult::kCommitted && current &&
          current->last_close_count == close_count) {
        current->linked_incarnation = incarnation;
      }
    });
  }
}

// Whether `inode` satisfies MayBeFreedWithParent, or can come to without a change of its entry.
bool DependsOnParent(const Inode& inode) {
  return !S_ISDIR(inode.mode) && inode.link_count == 1 && inode.identifies_entry &&
         !inode.has_had_links;
}

// Runs `check` for a linked directory on whose inode the transaction places an intent. Its removal
// then means that a peer has aborted the transaction, and the name may have another inode or none.
Task<Status> ReportRemovalAsConflict(Task<Status> check) {
  const Status status = co_await std::move(check);
  co_return HasErrorCode(status, ENOENT) ? MakeError(ErrorKind::kConflict) : status;
}

}  // namespace

Task<Status> RemovalGuard::PrepareCommit(Session& session, Transaction& transaction) {
  const Incarnation incarnation = session.GetIncarnation();
  if (!session.GetRunner().GetEpochGate().HasTreeRemovals()) {
    transaction.VisitRecords([&](const RecordChange& change) {
      if (change.changed && change.changed->Is<Inode>()) {
        ConfirmHandlesOnCommit(transaction, incarnation, files_.FindFile(GetRecordOwner(change)));
      }
    });
    co_return Status();
  }
  std::set<InodeId> directories;
  std::map<InodeId, RecordChange> inodes;
  transaction.VisitRecords([&](const RecordChange& change) {
    if (const InodeId id = change.directory != InodeId() ? change.directory : change.owner;
        id != InodeId()) {
      directories.insert(id);
    } else if (change.changed && change.changed->Is<Inode>()) {
      inodes[GetRecordOwner(change)] = change;
    }
  });
  for (const InodeId id : directories) {
    if (id != transaction.GetRemovedTree() && !rebuilt_directories_.contains(id)) {
      const auto found = inodes.find(id);
      const bool changes_linked_inode =
          found != inodes.end() &&
          DecodeBody<Inode>(found->second.GetOldBody()).value_or(Inode()).link_count > 0;
      Task<Status> check = CheckDirectoryLinked(session, id);
      transaction.AddCommitCheck(changes_linked_inode ? ReportRemovalAsConflict(std::move(check))
                                                      : std::move(check));
    }
  }
  for (const auto& [id, change] : inodes) {
    std::shared_ptr<File> file = files_.FindFile(id);
    if (change.GetOldBody().empty()) {
      ConfirmHandlesOnCommit(transaction, incarnation, std::move(file));
      continue;
    }
    const Inode inode = DecodeBody<Inode>(change.GetOldBody()).value_or(Inode());
    const bool adds_link = DecodeBody<Inode>(change.GetNewBody()).value().link_count > 1;
    // A rename or an unlink has the check of the entry's directory.
    if (MayBeFreedWithParent(inode) && (directories.empty() || adds_link) &&
        (!file || file->linked_incarnation != incarnation)) {
      transaction.AddCommitCheck(CheckFileLinked(session, id, inode.parent));
      ConfirmHandlesOnCommit(transaction, incarnation, std::move(file));
    }
  }
  co_return Status();
}

Task<Status> RemovalGuard::CheckRecentlyLinked(Session& session, InodeId id, InodeId parent) {
  const uint64_t* const linked_epoch = linked_epochs_.Find(parent);
  if ((no_removal_epoch_ && files_.IsRecentEpoch(*no_removal_epoch_)) ||
      (linked_epoch != nullptr && files_.IsRecentEpoch(*linked_epoch))) {
    co_return Status();
  }
  const uint64_t epoch = files_.GetEpoch();
  const Status status = co_await CheckDirectoryLinked(session, parent);
  if (status) {
    linked_epochs_.Insert(parent, epoch);
  }
  co_return HasErrorCode(status, ENOENT) ? co_await CheckFileLinked(session, id, parent) : status;
}

Task<Status> RemovalGuard::ConfirmHandles(Session& session, std::shared_ptr<File> file,
                                          Inode inode) {
  const uint64_t close_count = file->last_close_count;
  while (file->handle_count > 0 && file->linked_incarnation != session.GetIncarnation() &&
         DependsOnParent(inode)) {
    const InodeId parent = inode.parent;
    const Status status = co_await CheckRecentlyLinked(session, file->id, parent);
    if (status && file->last_close_count == close_count) {
      file->linked_incarnation = session.GetIncarnation();
    }
    if (!HasErrorCode(status, ESTALE)) {
      // A damaged directory does not make its files unreadable. Their changes keep the check.
      co_return IsDamage(status) ? Status() : status;
    }
    // The file may have left the directory before that was removed.
    CO_ASSIGN_OR_RETURN(inode, co_await session.GetRunner().ReadInode(file->id));
    if (DependsOnParent(inode) && inode.parent == parent) {
      CountBranch("tree_removal.open_refused");
      co_return status;
    }
  }
  co_return Status();
}

Task<> RemovalGuard::ConfirmRestoredHandles(Session& session) {
  constexpr size_t kConcurrency = 16;
  const std::vector<std::shared_ptr<File>> files = files_.ListOpenFiles();
  std::ignore = co_await ForEachConcurrently(
      files, kConcurrency, [&](const std::shared_ptr<File>& file) -> Task<Status> {
        // After an error, the changes of the file keep their check.
        if (const Result<Inode> inode = co_await session.GetRunner().ReadInode(file->id)) {
          std::ignore = co_await ConfirmHandles(session, file, *inode);
        }
        co_return session.IsRevoked() ? MakeError(ErrorKind::kRevoked) : Status();
      });
}

Task<> RemovalGuard::Run(Session& session) {
  EpochGate& gate = session.GetRunner().GetEpochGate();
  session.GetChannel().GetTasks().Spawn(ConfirmRestoredHandles(session));
  do {
    const uint64_t epoch = files_.GetEpoch();
    if (co_await gate.ReadRecord() && !gate.HasTreeRemovals()) {
      no_removal_epoch_ = epoch;
    }
  } while (!gate.HasTreeRemovals() && co_await session.GetMembership().WaitForHeartbeat());
}

void RemovalGuard::RecordLookup(const EntryName& entry, InodeId id, const Inode& inode) {
  if (inode.parent != entry.directory && DependsOnParent(inode)) {
    misplaced_files_.Insert(id, {entry.directory, entry.name});
  }
}

Task<Status> RemovalGuard::CheckDirectoryLinked(Session& session, InodeId id) {
  // A removal recalls the key, and the commit confirms it.
  if (directory_keys_.FindKey(id)) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const bool is_removed, co_await IsDirectoryRemoved(session.GetReader(), id));
  if (is_removed) {
    CountBranch("tree_removal.change_refused");
    co_return MakeError(ENOENT);
  }
  co_return Status();
}

Task<Status> RemovalGuard::CheckFileLinked(Session& session, InodeId id, InodeId parent) {
  Status status = co_await CheckDirectoryLinked(session, parent);
  if (const auto* const found = status ? nullptr : misplaced_files_.Find(id)) {
    const auto [directory, name] = *found;
    const Result<Leaf> leaf = co_await trie_.FindLeaf(directory, name, /*allows_cached=*/false);
    if (leaf && leaf->Find(name) != nullptr && leaf->Find(name)->inode == id) {
      status = co_await CheckDirectoryLinked(session, directory);
    }
  }
  co_return HasErrorCode(status, ENOENT) ? MakeError(ESTALE) : status;
}

}  // namespace diskbound
