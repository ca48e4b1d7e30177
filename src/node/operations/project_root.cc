#include "node/operations/project_root.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <set>

#include "node/inode/permissions.h"
#include "node/operations/path_keys.h"
#include "node/projects/catalog_limits.h"
#include "node/projects/snapshot_changes.h"

namespace diskbound {

Result<ProjectEntry> GetProjectEntry(const Node& node, const Catalog& catalog, InodeId root) {
  if (const ProjectEntry* const entry = catalog.FindProject(root)) {
    return *entry;
  }
  if (root == node.volume.GetSuperblock().GetRootInode()) {
    return ProjectEntry{.root = root};
  }
  return MakeError(EINVAL, "not the root of a project; `diskbound project create` makes it one");
}

project_protocol::SnapshotInfo MakeSnapshotInfo(const SnapshotEntry& entry) {
  return {.name = entry.name,
          .id = entry.id,
          .epoch = entry.epoch,
          .creation_time = entry.creation_time,
          .origin = entry.origin,
          .is_held = entry.is_held,
          .is_send_base = entry.is_send_base};
}

Status CheckProjectAdministrator(const Credentials& caller, std::string_view action) {
  return IsAdministrator(caller)
             ? Status()
             : MakeError(EPERM, "only root may {}{}", action,
                         caller.uid == 0 ? ", and it needs CAP_SYS_ADMIN on the host" : "");
}

Task<Status> EditProjectEntry(Node& node, Session& session, InodeId root,
                              absl::FunctionRef<void(ProjectEntry&)> edit, Visibility visibility) {
  co_return co_await ChangeCatalog(
      session, node.catalog,
      [&](Transaction& /*transaction*/, const Catalog& catalog,
          CatalogEditor& editor) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(ProjectEntry entry, GetProjectEntry(node, catalog, root));
        edit(entry);
        const ProjectEntry* const stored = catalog.FindProject(root);
        if (stored != nullptr && *stored == entry) {
          co_return Status();
        }
        CO_RETURN_IF_ERROR(CheckCatalogLimits(node.volume.GetSuperblock(), catalog, entry));
        co_return co_await editor.PutProject(entry);
      },
      visibility);
}

Task<Result<std::pair<ProjectEntry, std::string>>> FindEnclosingProject(Node& node,
                                                                        Session& session,
                                                                        const Credentials& caller,
                                                                        const Catalog& catalog,
                                                                        InodeId directory) {
  for (std::string path; path.size() < PATH_MAX; path += path.empty() ? ".." : "/..") {
    const Result<Inode> inode = co_await session.GetRunner().ReadInode(directory);
    CO_RETURN_IF_ERROR(CheckDirectory(caller, inode, X_OK));
    if (Result<ProjectEntry> entry = GetProjectEntry(node, catalog, directory)) {
      co_return std::pair(std::move(*entry), std::move(path));
    }
    directory = inode->parent;
  }
  co_return MakeError(ENAMETOOLONG);
}

Task<Status> CheckProjectOwner(Session& session, const Credentials& caller, InodeId root) {
  CO_ASSIGN_OR_RETURN(const Inode inode, co_await session.GetRunner().ReadInode(root));
  if (!IsOwnerOrCapable(caller, inode)) {
    co_return MakeError(EPERM, "only root and the directory's owner may change its snapshots");
  }
  co_return Status();
}

Task<Result<std::optional<std::string>>> FindRelativePath(Node& node, Session& session,
                                                          const Credentials& caller,
                                                          InodeId ancestor, InodeId id,
                                                          std::string hint) {
  std::vector<std::pair<InodeId, InodeId>> links;
  std::set<InodeId> visited;
  CO_ASSIGN_OR_RETURN(Inode inode, co_await session.GetRunner().ReadInode(id));
  while (id != ancestor) {
    // The volume's root is its own parent.
    if (!visited.insert(id).second || inode.link_count == 0) {
      co_return std::nullopt;
    }
    links.emplace_back(inode.parent, id);
    id = inode.parent;
    CO_ASSIGN_OR_RETURN(inode, co_await session.GetRunner().ReadInode(id));
    const Status permission = CheckPermission(caller, inode, R_OK | X_OK);
    if (HasErrorCode(permission, EACCES)) {
      co_return std::nullopt;
    }
    CO_RETURN_IF_ERROR(permission);
  }
  const std::vector<std::string> hinted_names = absl::StrSplit(hint, '/', absl::SkipEmpty());
  std::vector<std::string> names;
  for (const auto& [parent, child] : links) {
    std::optional<EntryName> hinted_entry;
    if (names.size() < hinted_names.size()) {
      hinted_entry = EntryName{parent, hinted_names[hinted_names.size() - 1 - names.size()]};
    }
    CO_ASSIGN_OR_RETURN(EntryName entry, co_await SearchParent(node, session, child, hinted_entry));
    names.push_back(std::move(entry.name));
  }
  co_return absl::StrJoin(names.rbegin(), names.rend(), "/");
}

}  // namespace diskbound
