// What the administrative operations on projects share.
#pragma once

#include "node/api/types.h"
#include "node/operations/node.h"
#include "protocol/project_protocol.h"

namespace diskbound {

// Returns the entry of the project whose root is `root`, or fails with EINVAL. That of the volume's
// own project may be missing from `catalog`.
Result<ProjectEntry> GetProjectEntry(const Node& node, const Catalog& catalog, InodeId root);

project_protocol::SnapshotInfo MakeSnapshotInfo(const SnapshotEntry& entry);

// Applies `edit` to the entry of the project, which it first adds for the volume's own.
Task<Status> EditProjectEntry(Node& node, Session& session, InodeId root,
                              absl::FunctionRef<void(ProjectEntry&)> edit, Visibility visibility);

// Returns the project that contains `directory`, and the path to its root.
Task<Result<std::pair<ProjectEntry, std::string>>> FindEnclosingProject(Node& node,
                                                                        Session& session,
                                                                        const Credentials& caller,
                                                                        const Catalog& catalog,
                                                                        InodeId directory);

Status CheckProjectAdministrator(const Credentials& caller, std::string_view action);
// Fails with EPERM unless `caller` is root or owns the directory `root`.
Task<Status> CheckProjectOwner(Session& session, const Credentials& caller, InodeId root);

// Returns the path from `ancestor` to the directory `id`, or nothing if it is not below `ancestor`
// or `caller` cannot list and search each directory above it. `hint` may be its path from the
// volume's root.
Task<Result<std::optional<std::string>>> FindRelativePath(Node& node, Session& session,
                                                          const Credentials& caller,
                                                          InodeId ancestor, InodeId id,
                                                          std::string hint);

}  // namespace diskbound
