// RemoveTree.
#include <absl/cleanup/cleanup.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/api/filesystem.h"
#include "node/inode/permissions.h"
#include "node/operations/call.h"
#include "node/operations/quota_checks.h"
#include "node/operations/removed_directory_editor.h"
#include "node/paths/directory_change.h"
#include "node/removal/removal_policy.h"

namespace diskbound {
namespace {

Task<Status> CheckContainsNoProject(Node& node, InodeId id) {
  constexpr size_t kConcurrency = 64;
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await node.catalog.Read());
  co_return co_await ForEachConcurrently(
      catalog->GetProjects(), kConcurrency, [&](const ProjectEntry& project) -> Task<Status> {
        // The volume's root is its own parent.
        std::set<InodeId> visited;
        for (InodeId ancestor = project.root; visited.insert(ancestor).second;) {
          if (ancestor == id) {
            co_return MakeError(EBUSY, "it is or contains the root of a project");
          }
          const Result<Inode> inode = co_await node.reader.ReadValue<Inode>(ancestor.GetAddress());
          ancestor = inode ? inode->parent : ancestor;
        }
        co_return Status();
      });
}

// Returns the inode of the directory `name`, if `caller` may remove that entry.
Task<Result<Inode>> ReadRemovableDirectory(Transaction& transaction, const Credentials& caller,
                                           const LocatedEntry& located) {
  if (!located.position.entry) {
    co_return MakeError(ENOENT);
  }
  CO_ASSIGN_OR_RETURN(Inode inode,
                      co_await ReadEntryInode(transaction, located.position.entry->inode));
  CO_RETURN_IF_ERROR(CheckRemoval(caller, located.parent, inode));
  if (!S_ISDIR(inode.mode) || IsProjectRoot(inode)) {
    co_return S_ISDIR(inode.mode) ? MakeError(EBUSY, "it is the root of a project")
                                  : MakeError(ENOTDIR);
  }
  co_return inode;
}

Task<Status> DetachEntry(Node& node, Session& session, const Credentials& caller,
                         const EntryName& name) {
  CO_RETURN_IF_ERROR(co_await PrepareEntryChange(session, name));
  InodeId id;
  CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
    EntryEditor editor(session, node.trie, transaction);
    CO_ASSIGN_OR_RETURN(const LocatedEntry located,
                        co_await LocateEntry(node, editor, caller, name));
    CO_RETURN_IF_ERROR(co_await ReadRemovableDirectory(transaction, caller, located));
    id = located.position.entry->inode;
    co_return Status();
  }));
  CO_RETURN_IF_ERROR(co_await CheckContainsNoProject(node, id));
  CO_ASSIGN_OR_RETURN(const TreeRemoval removal,
                      co_await PlanTreeRemoval(session.GetRunner(), caller, id));
  CO_RETURN_IF_ERROR(co_await session.GetRunner().GetEpochGate().EnableTreeRemovals());
  RemovedTrees& trees = session.GetRemovedTrees();
  CO_RETURN_IF_ERROR(co_await trees.ReserveTopDirectory());
  absl::Cleanup remove_reservation = [&] { trees.RemoveReservations(1); };
  DirectoryChange change(node.directory_keys, session);
  CountBranch("tree_removal.detach_attempted");
  bool is_detached = false;
  const Status status = co_await change.Run([&](Transaction& transaction) -> Task<Status> {
    transaction.SetVersioning(Transaction::Versioning::kRemoval);
    EntryEditor editor(session, node.trie, transaction);
    CO_ASSIGN_OR_RETURN(const LocatedEntry located,
                        co_await LocateEntry(node, editor, caller, name));
    CO_ASSIGN_OR_RETURN(Inode inode, co_await ReadRemovableDirectory(transaction, caller, located));
    if (located.position.entry->inode != id) {
      co_return MakeError(ESTALE, "another directory has got its name");
    }
    is_detached = MayEmptyDirectory(removal, inode, node.volume.GetSuperblock().volume_key);
    if (is_detached) {
      CO_RETURN_IF_ERROR(
          co_await DetachTree(session, transaction, name, id, std::move(inode), removal));
    } else {
      CO_RETURN_IF_ERROR(co_await DropLink(session, transaction, name, id, std::move(inode)));
    }
    change.AddDirectory(transaction, id);
    editor.Remove(located.position);
    co_return co_await editor.Finish();
  });
  CO_RETURN_IF_ERROR(HasErrorCode(status, ENOTEMPTY) ? MakeError(EACCES) : status);
  ++session.GetStatistics().unlink_count;
  if (is_detached) {
    trees.AddTopDirectory(id);
    std::move(remove_reservation).Invoke();
    co_await RecountAfterTreeRemoval(node, session, name.directory);
  }
  co_return Status();
}

}  // namespace

Task<Status> Filesystem::RemoveTree(const Credentials& caller, const EntryName& entry) {
  return RunCall<DetachEntry>(*node_, CallType::kDirectoryChange, caller, entry);
}

}  // namespace diskbound
