// CreateSnapshot, DeleteSnapshot, SetHold and SetSchedule.
#include "node/api/projects.h"
#include "node/operations/call.h"
#include "node/operations/path_operations.h"
#include "node/operations/project_root.h"
#include "node/projects/catalog_limits.h"
#include "node/projects/snapshot_changes.h"
#include "node/projects/snapshot_maintenance.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

using project_protocol::HoldKind;
using project_protocol::HoldRequest;
using project_protocol::Schedule;
using project_protocol::SnapshotInfo;
using project_protocol::SnapshotRequest;

Status CheckSnapshotName(const std::string& name) {
  if (!CheckName(name) || name.find('@') != std::string::npos) {
    return MakeError(EINVAL,
                     "{:?} is no name for a snapshot; expected 1 to {} bytes without \"/\" and "
                     "\"@\", other than \".\" and \"..\"",
                     name, kMaxNameSize);
  }
  return {};
}

// Fails if an entry of `root` would hide its snapshots.
Task<Status> CheckSnapshotDirectoryIsFree(Node& node, Session& session, InodeId root) {
  const Credentials administrator;
  const EntryName name = {root, std::string(kSnapshotDirectoryName)};
  const Result<Attributes> found = co_await LookUpEntry(node, session, administrator, name);
  if (found) {
    co_return MakeError(EEXIST, "its entry {:?} would hide the snapshots; rename that", name.name);
  }
  co_return found.error().code == ENOENT ? Status() : tl::unexpected(found.error());
}

Task<Result<SnapshotInfo>> AddSnapshot(Node& node, Session& session, const Credentials& caller,
                                       InodeId root, const SnapshotRequest& request) {
  CO_RETURN_IF_ERROR(CheckSnapshotName(request.name));
  CO_RETURN_IF_ERROR(co_await CheckProjectOwner(session, caller, root));
  CO_RETURN_IF_ERROR(co_await CheckSnapshotDirectoryIsFree(node, session, root));
  CO_RETURN_IF_ERROR(
      co_await EditProjectEntry(node, session, root, [](ProjectEntry&) {}, Visibility::kInternal));
  const SnapshotEntry fields = {.id = request.id, .name = request.name};
  // A refusal can be brief, but each cut stops the commits of all nodes.
  constexpr int kMaxDamagedCutCount = 3;
  int damaged_cut_count = 0;
  for (Backoff backoff(node.volume);;) {
    CO_ASSIGN_OR_RETURN(const SnapshotEntry entry,
                        co_await BeginSnapshot(session, node.catalog, root, fields));
    const Status status = co_await CompleteSnapshot(session, node.catalog, entry);
    if (IsDamage(status) ? ++damaged_cut_count == kMaxDamagedCutCount
                         : !HasErrorCode(status, EAGAIN)) {
      co_return status.map([&] { return MakeSnapshotInfo(entry); });
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

Result<SnapshotEntry> GetCompleteSnapshot(const Node& node, const Catalog& catalog, InodeId root,
                                          const std::string& name) {
  ASSIGN_OR_RETURN(const ProjectEntry project, GetProjectEntry(node, catalog, root));
  const SnapshotEntry* const entry = catalog.FindSnapshot(project.id, name);
  if (entry == nullptr || !entry->IsVisible()) {
    return MakeError(ENOENT, "the project has no snapshot {:?}", name);
  }
  return *entry;
}

Task<Status> RemoveSnapshot(Node& node, Session& session, const Credentials& caller, InodeId root,
                            const SnapshotRequest& request) {
  CO_RETURN_IF_ERROR(co_await CheckProjectOwner(session, caller, root));
  CO_RETURN_IF_ERROR(co_await ChangeCatalog(
      session, node.catalog,
      [&](Transaction& transaction, const Catalog& catalog, CatalogEditor& editor) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(SnapshotEntry entry,
                            GetCompleteSnapshot(node, catalog, root, request.name));
        if (request.id != 0 && request.id != entry.id) {
          co_return MakeError(ENOENT, "the snapshot {:?} has been replaced", entry.name);
        }
        if (entry.is_held || entry.is_send_base) {
          co_return MakeError(EBUSY,
                              "the snapshot {:?} is {}; `diskbound snapshot release` ends that",
                              entry.name, entry.is_held ? "held" : "held as the base of a backup");
        }
        CO_RETURN_IF_ERROR(co_await SkipScheduledPeriod(session, entry));
        co_return co_await MarkSnapshotAsDeleting(transaction, editor, std::move(entry));
      }));
  // Otherwise this node would copy records for the snapshot until its next periodic read.
  std::ignore = co_await session.GetCoverage().Refresh();
  co_return Status();
}

Task<Status> ChangeHold(Node& node, Session& session, const Credentials& caller, InodeId root,
                        const HoldRequest& request) {
  CO_RETURN_IF_ERROR(co_await CheckProjectOwner(session, caller, root));
  co_return co_await ChangeCatalog(
      session, node.catalog,
      [&](Transaction& /*transaction*/, const Catalog& catalog,
          CatalogEditor& editor) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(SnapshotEntry entry,
                            GetCompleteSnapshot(node, catalog, root, request.name));
        bool& is_held = request.kind == HoldKind::kUser ? entry.is_held : entry.is_send_base;
        if (std::exchange(is_held, request.is_held) == request.is_held) {
          co_return Status();
        }
        if (request.is_held && request.kind == HoldKind::kUser) {
          CO_RETURN_IF_ERROR(CheckCatalogLimits(node.volume.GetSuperblock(), catalog, entry));
        }
        co_return co_await editor.PutSnapshot(std::move(entry));
      });
}

Task<Status> ChangeSchedule(Node& node, Session& session, const Credentials& caller, InodeId root,
                            Schedule schedule) {
  if (GetPeakSnapshotCount(schedule.keep_hourly) + GetPeakSnapshotCount(schedule.keep_daily) >
      kMaxSnapshotEpochCount) {
    co_return MakeError(EINVAL, "a schedule can keep {} snapshots in all; got {} and {}",
                        kMaxSnapshotEpochCount - 2, schedule.keep_hourly, schedule.keep_daily);
  }
  CO_RETURN_IF_ERROR(co_await CheckProjectOwner(session, caller, root));
  CO_RETURN_IF_ERROR(co_await CheckSnapshotDirectoryIsFree(node, session, root));
  // A new schedule starts with the current period, and its project may have reused an id.
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await node.catalog.Read());
  if (const ProjectEntry* const project = catalog->FindProject(root)) {
    if (project->keep_hourly == 0) {
      CO_RETURN_IF_ERROR(
          co_await ResetScheduledPeriod(session, project->id, SnapshotOrigin::kHourly));
    }
    if (project->keep_daily == 0) {
      CO_RETURN_IF_ERROR(
          co_await ResetScheduledPeriod(session, project->id, SnapshotOrigin::kDaily));
    }
  }
  const auto edit = [&](ProjectEntry& entry) {
    entry.keep_hourly = schedule.keep_hourly;
    entry.keep_daily = schedule.keep_daily;
  };
  co_return co_await EditProjectEntry(node, session, root, edit, Visibility::kVisible);
}

}  // namespace

Task<Result<SnapshotInfo>> Projects::CreateSnapshot(const Credentials& caller, InodeId root,
                                                    SnapshotRequest request) {
  return RunCall<AddSnapshot>(node_, CallType::kFileChange, caller, root, std::move(request));
}

Task<Status> Projects::DeleteSnapshot(const Credentials& caller, InodeId root,
                                      SnapshotRequest request) {
  return RunCall<RemoveSnapshot>(node_, CallType::kFileChange, caller, root, std::move(request));
}

Task<Status> Projects::SetHold(const Credentials& caller, InodeId root, HoldRequest request) {
  return RunCall<ChangeHold>(node_, CallType::kFileChange, caller, root, std::move(request));
}

Task<Status> Projects::SetSchedule(const Credentials& caller, InodeId root, Schedule schedule) {
  return RunCall<ChangeSchedule>(node_, CallType::kFileChange, caller, root, schedule);
}

}  // namespace diskbound
