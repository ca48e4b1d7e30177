// CreateProject, DeleteProject and ListProjects.
#include "node/api/projects.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/concurrency.h"
#include "node/inode/permissions.h"
#include "node/operations/call.h"
#include "node/operations/project_root.h"
#include "node/operations/quota_checks.h"
#include "node/projects/catalog_limits.h"
#include "node/projects/snapshot_changes.h"
#include "node/quota/usage_reader.h"
#include "node/versions/retention_list.h"

namespace diskbound {
namespace {

using project_protocol::ListRequest;
using project_protocol::ProjectInfo;
using project_protocol::ProjectList;
using project_protocol::UsageState;

constexpr size_t kMaxListReadCount = 64;

Task<Status> WaitForSnapshotErasure(Session& session) {
  co_await session.GetChannel().Sleep(session.GetVolume().GetTiming().heartbeat_interval);
  co_return Status();
}

bool IsIdReserved(const EpochRecord& record, ProjectId id) {
  static_assert(sizeof(EpochRecord::reserved_project_bits) * 8 == kMaxProjectCount);
  return (record.reserved_project_bits.at(id / 8) >> id % 8 & 1) != 0;
}

Task<Status> SetIdReserved(Session& session, ProjectId id, bool is_reserved) {
  const auto edit = [&](EpochRecord& record) {
    if (IsIdReserved(record, id) == is_reserved) {
      return false;
    }
    record.reserved_project_bits.at(id / 8) ^= 1 << id % 8;
    return true;
  };
  const Result<EpochRecord> record = co_await session.GetRunner().GetEpochGate().EditRecord(edit);
  // A deletion must work on a damaged or full LUN.
  co_return record || IsDamage(record) || HasErrorCode(record, ENOSPC)
      ? Status()
      : tl::unexpected(record.error());
}

// An id that stays reserved is only chosen last.
Task<> ReleaseId(Session& session, ProjectId id) {
  std::ignore = co_await SetIdReserved(session, id, /*is_reserved=*/false);
}

// Prefers an id that no file stores. Makes `transaction` repeat if each unused id still has
// snapshots that are being erased.
Task<Result<ProjectId>> ChooseProjectId(Session& session, Transaction& transaction,
                                        const Catalog& catalog) {
  // A deletion that `catalog` shows has changed the record before.
  const Result<EpochRecord> record = co_await session.GetRunner().GetEpochGate().ReadRecord();
  if (!record && !IsDamage(record)) {
    co_return tl::unexpected(record.error());
  }
  bool has_unused_id = false;
  std::optional<ProjectId> reserved_id;
  for (ProjectId id = kVolumeProject + 1; id < kMaxProjectCount; ++id) {
    if (catalog.FindProject(id) != nullptr) {
      continue;
    }
    if (std::ranges::count(catalog.GetSnapshots(), id, &SnapshotEntry::project) > 0) {
      has_unused_id = true;
    } else if (record && IsIdReserved(*record, id)) {
      reserved_id = id;
    } else {
      co_return id;
    }
  }
  if (reserved_id) {
    co_return *reserved_id;
  }
  if (has_unused_id) {
    transaction.GetRecalls().tasks.push_back(WaitForSnapshotErasure(session));
    co_return MakeError(ErrorKind::kUnavailable);
  }
  co_return MakeError(ENOSPC, "the volume has {} projects, which is the limit", kMaxProjectCount);
}

// Makes the directory `id` the root of `project` or, with kVolumeProject, of none.
Task<Status> SetRootProject(Session& session, Transaction& transaction, InodeId id,
                            ProjectId project) {
  CO_ASSIGN_OR_RETURN(Inode inode, co_await transaction.Read<Inode>(id.GetAddress()));
  if (!S_ISDIR(inode.mode) || inode.link_count == 0) {
    co_return MakeError(S_ISDIR(inode.mode) ? ENOENT : ENOTDIR);
  }
  CO_RETURN_IF_ERROR(co_await session.GetCoverage().PreserveMembership(id, inode));
  inode.project = project;
  transaction.Write(id.GetAddress(), inode);
  co_return Status();
}

// Returns the project around `directory`, or nothing for the volume's root.
Task<Result<std::optional<ProjectEntry>>> FindOuterProject(Node& node, Session& session,
                                                           InodeId directory) {
  CO_ASSIGN_OR_RETURN(const Inode inode, co_await session.GetRunner().ReadInode(directory));
  if (inode.parent == directory || inode.link_count == 0) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await node.catalog.Read());
  const Credentials root;
  CO_ASSIGN_OR_RETURN(const auto enclosing,
                      co_await FindEnclosingProject(node, session, root, *catalog, inode.parent));
  co_return enclosing.first;
}

Task<Status> UpdateOuterProject(Node& node, Session& session, InodeId directory, uint32_t epoch,
                                std::optional<ProjectId> deleted_id) {
  // The cut makes every node forget what it knows of `directory`.
  CO_RETURN_IF_ERROR(co_await session.GetRunner().GetEpochGate().EndEpoch(epoch));
  CO_ASSIGN_OR_RETURN(const auto outer, co_await FindOuterProject(node, session, directory));
  if (outer && outer->HasUsage()) {
    co_await node.recounter.StartRecount(session, outer->root);
    if (deleted_id) {
      co_await ReleaseId(session, *deleted_id);
    }
  } else if (outer && deleted_id) {
    // No recount replaces the id of the deleted project in its files, and a new project reuses it.
    co_await TransferStoredProjects(
        node, session, directory, [&session, id = *deleted_id] { return ReleaseId(session, id); });
  }
  co_return Status();
}

// The files of `directory` have left or joined the project around it in `epoch`, after
// Quotas::PrepareCommit had requested its recount.
Task<> FinishProjectChange(Node& node, Session& session, InodeId directory, uint32_t epoch,
                           std::optional<ProjectId> deleted_id) {
  if (const Status status =
          co_await UpdateOuterProject(node, session, directory, epoch, deleted_id);
      !status) {
    spdlog::warn("cannot yet recount the project around directory {}: {}", directory.block,
                 status.error().ToString());
  }
}

Task<Status> AddProject(Node& node, Session& session, const Credentials& caller,
                        InodeId directory) {
  CO_RETURN_IF_ERROR(CheckProjectAdministrator(caller, "create a project"));
  const InodeId volume_root = node.volume.GetSuperblock().GetRootInode();
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> path,
                      co_await FindRelativePath(node, session, caller, volume_root, directory, ""));
  ProjectEntry entry = {.root = directory};
  if (path && path->size() <= kMaxNameSize) {
    entry.path_hint = *path;
  }
  CO_RETURN_IF_ERROR(co_await ChangeCatalog(
      session, node.catalog,
      [&](Transaction& transaction, const Catalog& catalog, CatalogEditor& editor) -> Task<Status> {
        if (catalog.FindProject(directory) != nullptr) {
          co_return MakeError(EEXIST, "already the root of a project");
        }
        if (directory != volume_root) {
          CO_ASSIGN_OR_RETURN(entry.id, co_await ChooseProjectId(session, transaction, catalog));
          CO_RETURN_IF_ERROR(co_await SetRootProject(session, transaction, directory, entry.id));
        }
        entry.requested_count_epoch = transaction.GetEpoch() + 1;
        CO_RETURN_IF_ERROR(CheckCatalogLimits(node.volume.GetSuperblock(), catalog, entry));
        co_return co_await editor.PutProject(entry);
      }));
  co_await node.recounter.StartRecount(session, directory);
  co_await FinishProjectChange(node, session, directory, entry.requested_count_epoch - 1,
                               /*deleted_id=*/std::nullopt);
  co_return Status();
}

size_t CountSnapshots(const Catalog& catalog, ProjectId project) {
  return std::ranges::count_if(catalog.GetSnapshots(), [&](const SnapshotEntry& entry) {
    return entry.project == project && entry.IsVisible();
  });
}

Task<Status> RemoveProject(Node& node, Session& session, const Credentials& caller, InodeId root) {
  CO_RETURN_IF_ERROR(CheckProjectAdministrator(caller, "delete a project"));
  bool is_removed = false;
  uint32_t epoch = 0;
  ProjectId id = kVolumeProject;
  const auto remove = [&](Transaction& transaction, const Catalog& catalog,
                          CatalogEditor& editor) -> Task<Status> {
    is_removed = false;
    const ProjectEntry* const entry = catalog.FindProject(root);
    if (entry == nullptr) {
      co_return MakeError(EINVAL, "not the root of a project that has been created");
    }
    if (const size_t count = CountSnapshots(catalog, entry->id); count > 0) {
      co_return MakeError(ENOTEMPTY, "the project has {} snapshots; delete them first", count);
    }
    for (const SnapshotEntry& snapshot : catalog.GetSnapshots()) {
      if (snapshot.project == entry->id && snapshot.state != SnapshotState::kDeleting) {
        co_return co_await MarkSnapshotAsDeleting(transaction, editor, snapshot);
      }
    }
    id = entry->id;
    if (id != kVolumeProject) {
      CO_RETURN_IF_ERROR(co_await SetRootProject(session, transaction, root, kVolumeProject));
      CO_RETURN_IF_ERROR(co_await SetIdReserved(session, id, /*is_reserved=*/true));
    }
    is_removed = true;
    epoch = transaction.GetEpoch();
    co_return co_await editor.EraseProject(entry->id);
  };
  while (!is_removed) {
    CO_RETURN_IF_ERROR(co_await ChangeCatalog(session, node.catalog, remove));
  }
  co_await FinishProjectChange(node, session, root, epoch, id);
  co_return Status();
}

Task<Result<ProjectInfo>> DescribeProject(Node& node, const Catalog& catalog, ProjectEntry project,
                                          std::string path, ListRequest request) {
  ProjectInfo info = {.path = std::move(path),
                      .schedule = {project.keep_hourly, project.keep_daily},
                      .snapshot_count = static_cast<uint16_t>(CountSnapshots(catalog, project.id))};
  if (project.HasUsage()) {
    info.usage_state = project.NeedsRecount() ? UsageState::kCounting : UsageState::kCounted;
    info.max_bytes = project.max_bytes;
    info.max_files = project.max_files;
    info.counted_file_count = node.recounter.GetProgress(project.root);
    const SnapshotEntry* const snapshot = catalog.FindSnapshot(project.id, kRecountSnapshotName);
    info.count_epoch = project.count_epoch;
    info.started_count_epoch =
        std::max(project.count_epoch, snapshot != nullptr ? snapshot->epoch + 1 : 0);
  }
  if (request.includes_usage && project.count_epoch != 0) {
    CO_ASSIGN_OR_RETURN(const Usage usage,
                        co_await ReadProjectUsage(node.reader, catalog, project));
    info.used_bytes = usage.block_count * kBlockSize;
    info.used_files = usage.inode_count;
  }
  std::vector<SnapshotEntry> entries;
  for (const SnapshotEntry& entry : catalog.GetSnapshots()) {
    if (request.includes_snapshots && entry.project == project.id && entry.IsVisible()) {
      entries.push_back(entry);
      info.snapshots.push_back(MakeSnapshotInfo(entry));
    }
  }
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      entries, kMaxListReadCount, [&](const SnapshotEntry& entry) -> Task<Status> {
        const auto count = co_await ReadRetainedBlockCount(node.reader, entry.retention);
        info.snapshots[&entry - entries.data()].retained_block_count = count.value_or(0);
        // The snapshot stays listed if only its size is unknown.
        co_return count || IsDamage(count) || HasErrorCode(count, ESTALE)
            ? Status()
            : tl::unexpected(count.error());
      }));
  co_return info;
}

Task<Result<ProjectList>> ReadProjectList(Node& node, Session& session, const Credentials& caller,
                                          InodeId directory, ListRequest request) {
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await node.catalog.Read());
  ProjectList list = {.volume_uuid = node.volume.GetSuperblock().uuid};
  CO_ASSIGN_OR_RETURN(const auto enclosing,
                      co_await FindEnclosingProject(node, session, caller, *catalog, directory));
  CO_ASSIGN_OR_RETURN(
      list.projects.emplace_back(),
      co_await DescribeProject(node, *catalog, enclosing.first, enclosing.second, request));
  const auto add_if_below = [&](const ProjectEntry& project) -> Task<Status> {
    if (project.id == enclosing.first.id) {
      co_return Status();
    }
    auto path = co_await FindRelativePath(node, session, caller, directory, project.root,
                                          project.path_hint);
    // The project has been deleted and its root removed.
    if (HasErrorCode(path, ESTALE) || HasErrorCode(path, ENOENT) || (path && !*path)) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(path);
    // Like `.snapshots`, the names of the snapshots require the permission to search the root.
    const Status permission =
        CheckDirectory(caller, co_await session.GetRunner().ReadInode(project.root), X_OK);
    if (!HasErrorCode(permission, EACCES)) {
      CO_RETURN_IF_ERROR(permission);
    }
    ListRequest permitted = request;
    permitted.includes_snapshots = request.includes_snapshots && permission.has_value();
    CO_ASSIGN_OR_RETURN(ProjectInfo info,
                        co_await DescribeProject(node, *catalog, project,
                                                 (*path)->substr(0, UINT16_MAX), permitted));
    list.projects.push_back(std::move(info));
    co_return Status();
  };
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(catalog->GetProjects(), kMaxListReadCount, add_if_below));
  std::ranges::sort(std::span(list.projects).subspan(1), {}, &ProjectInfo::path);
  co_return list;
}

}  // namespace

Task<Status> Projects::CreateProject(const Credentials& caller, InodeId directory) {
  return RunCall<AddProject>(node_, CallType::kFileChange, caller, directory);
}

Task<Status> Projects::DeleteProject(const Credentials& caller, InodeId root) {
  return RunCall<RemoveProject>(node_, CallType::kFileChange, caller, root);
}

Task<Result<ProjectList>> Projects::ListProjects(const Credentials& caller, InodeId directory,
                                                 ListRequest request) {
  return RunCall<ReadProjectList>(node_, CallType::kQuery, caller, directory, request);
}

}  // namespace diskbound
