#include "node/quota/recounter.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "node/projects/snapshot_changes.h"
#include "node/quota/count_space.h"
#include "node/quota/usage_reader.h"
#include "node/versions/epoch_reader.h"
#include "node/versions/retention_list.h"

namespace diskbound {
namespace {

// ProjectEntry::requested_count_epoch after a complete count that has satisfied its request.
// Release 0.4.0 left the request, whose value is this only in epoch 0.
constexpr uint32_t kSatisfiedRequestEpoch = 1;
// For how long a count that meets damage is repeated.
constexpr int kRetryLeasePeriodCount = 3;

// The snapshot of a count retains deleted files and copies of records, which may be all that fills
// the volume.
Status CheckSpaceForCount(Session& session) {
  return session.GetAllocator().ExpectsSpace(1) ? Status() : MakeError(ENOSPC);
}

// Like CheckSpaceForCount, but also fails if `snapshot` retains a significant number of blocks
// while only root's reserve is left. Does that check only from `next_check_time` on, and advances
// it.
Task<Status> CheckRetainedSpace(Session& session, const SnapshotEntry& snapshot,
                                Instant& next_check_time) {
  CO_RETURN_IF_ERROR(CheckSpaceForCount(session));
  const Instant now = session.GetVolume().GetRuntime().Now();
  if (now < next_check_time) {
    co_return Status();
  }
  next_check_time = now + session.GetVolume().GetTiming().heartbeat_interval;
  if (!IsOnlyRootReserveLeft(session)) {
    co_return Status();
  }
  const Result<uint64_t> retained_count =
      co_await ReadRetainedBlockCount(session.GetReader(), snapshot.retention);
  co_return retained_count.value_or(0) >= kMinReleasedBlockCount ? MakeError(ENOSPC) : Status();
}

// Whether each recount of `project` takes `file` from the project that it stores. That requests the
// other project's recount, which must not take the file back.
bool MayTakeFile(const Catalog& catalog, const ProjectEntry& project,
                 const StoredProjectFile& file) {
  const ProjectEntry* const stored = catalog.FindProject(file.project);
  return file.outside_link_count == 0 || stored == nullptr || !stored->HasUsage() ||
         (project.HasLimit() && !stored->HasLimit());
}

// Deletes the snapshot that is being counted for the project at `root`, unless that is its first
// count. The walk of that snapshot then fails with EAGAIN.
Task<Status> CancelRepeatedCount(Session& session, CatalogReader& reader, InodeId root) {
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await reader.Read());
  const ProjectEntry* const project = catalog->FindProject(root);
  if (project == nullptr || project->count_epoch == 0) {
    co_return Status();
  }
  const SnapshotEntry* const snapshot = catalog->FindSnapshot(project->id, kRecountSnapshotName);
  if (snapshot == nullptr || snapshot->state != SnapshotState::kComplete) {
    co_return Status();
  }
  co_return co_await DeleteUnchangedSnapshot(session, reader, *snapshot);
}

}  // namespace

void Recounter::StartSession(Session& session) {
  session.GetChannel().GetTasks().Spawn(ServeRequests(session));
}

Task<> Recounter::ServeRequests(Session& session) {
  EpochGate& gate = session.GetRunner().GetEpochGate();
  if (!first_epoch_ && co_await gate.WaitUntilOpen()) {
    first_epoch_ = gate.GetEpoch();
  }
  while (co_await session.GetMembership().WaitForHeartbeat()) {
    co_await requests_.StoreDeferredRequests(session);
    const CatalogPointer catalog = session.GetCoverage().GetCatalog();
    if (catalog) {
      requests_.CheckWatchedUsages(*catalog);
    }
    for (const ProjectId id : requests_.TakeSettledRequests(gate.GetEpoch())) {
      if (const ProjectEntry* const project = catalog ? catalog->FindProject(id) : nullptr) {
        SpawnRun(session, project->root);
      }
    }
  }
}

void Recounter::RepeatUnreliableCount(const ProjectEntry& project) {
  constexpr Duration kMaxRetryDelay = std::chrono::hours(24);
  if (!project.HasUsage() || project.NeedsRecount()) {
    return;
  }
  const bool predates_mount = project.count_epoch <= first_epoch_.value_or(0);
  // Release 0.4.0 satisfied a request of epoch 0 in one of the first two epochs.
  if (project.requested_count_epoch == kSatisfiedRequestEpoch &&
      !(predates_mount && project.count_epoch <= 2)) {
    retries_.erase(project.id);
  } else if (predates_mount) {
    CountBranch("quota.old_count_repeated");
    // Release 0.4.0 can leave a file charged to a project that has no link to it.
    uint32_t& started_epoch = started_epochs_[project.root];
    started_epoch = std::max(started_epoch, project.count_epoch + 1);
    requests_.DeferRequest(project.id);
  } else if (Retry& retry = retries_[project.id];
             std::exchange(retry.count_epoch, project.count_epoch) != project.count_epoch) {
    CountBranch("quota.incomplete_count_repeated");
    const Duration timeout = volume_.GetSuperblock().lease_period * kRetryLeasePeriodCount;
    retry.delay = std::min(2 * std::max(retry.delay, timeout), kMaxRetryDelay);
    requests_.DeferRequest(project.id, retry.delay);
  }
}

Task<Status> Recounter::RequestRecount(Session& session, InodeId root, bool only_if_counted) {
  bool is_requested = false;
  CO_RETURN_IF_ERROR(co_await ChangeCatalog(
      session, catalog_,
      [&](Transaction& transaction, const Catalog& catalog, CatalogEditor& editor) -> Task<Status> {
        const ProjectEntry* const stored = catalog.FindProject(root);
        is_requested = stored != nullptr && (stored->HasUsage() || !only_if_counted);
        if (!is_requested) {
          co_return Status();
        }
        ProjectEntry entry = *stored;
        entry.requested_count_epoch = transaction.GetEpoch() + 1;
        co_return entry == *stored ? Status() : co_await editor.PutProject(std::move(entry));
      },
      Visibility::kInternal));
  if (is_requested && only_if_counted) {
    SpawnRun(session, root);
  } else if (is_requested) {
    // A peer would serve this request after its current count, without taking every file.
    if (!runs_.contains(root)) {
      std::ignore = co_await CancelRepeatedCount(session, catalog_, root);
    }
    co_await StartRecount(session, root);
  }
  co_return Status();
}

std::shared_ptr<Recounter::Run> Recounter::SpawnRun(Session& session, InodeId root) {
  if (const auto running = runs_.find(root); running != runs_.end()) {
    running->second->has_new_request = true;
    return running->second;
  }
  const auto run = runs_[root] = std::make_shared<Run>(volume_.GetRuntime());
  session.GetChannel().GetTasks().Spawn(RunUntilCounted(session, root, run));
  return run;
}

Task<> Recounter::StartRecount(Session& session, InodeId root) {
  started_epochs_[root] = session.GetRunner().GetEpochGate().GetEpoch() + 1;
  const std::shared_ptr<Run> run = SpawnRun(session, root);
  co_await run->finished.WaitFor(volume_.GetTiming().heartbeat_interval / 2);
}

Task<> Recounter::AdoptRecounts(Session& session, const Catalog& catalog) {
  const Instant now = volume_.GetRuntime().Now();
  std::map<InodeId, Instant> adoption_times;
  for (const ProjectEntry& project : catalog.GetProjects()) {
    RepeatUnreliableCount(project);
    if (!project.NeedsRecount() &&
        catalog.FindSnapshot(project.id, kRecountSnapshotName) == nullptr) {
      continue;
    }
    const Instant next_time = now + volume_.GetTiming().lease_period;
    Instant time = adoption_times_.try_emplace(project.root, next_time).first->second;
    if (now >= time) {
      CountBranch("quota.recount_adopted");
      SpawnRun(session, project.root)->owns_snapshot = true;
      time = next_time;
    }
    adoption_times.emplace(project.root, time);
  }
  adoption_times_ = std::move(adoption_times);
  // The node of a count may have failed.
  if (!adoption_times_.empty() && IsOnlyRootReserveLeft(session)) {
    co_await ReleaseCountSnapshots(session, /*missing_block_count=*/0);
  }
  if (std::ranges::any_of(catalog.GetProjects(), &ProjectEntry::HasUsage)) {
    co_await requests_.AdoptPendingRequests(session);
  }
}

uint64_t Recounter::GetProgress(InodeId root) const {
  const auto running = runs_.find(root);
  return running != runs_.end() ? running->second->count.usage.inode_count : 0;
}

Task<> Recounter::RunUntilCounted(Session& session, InodeId root, std::shared_ptr<Run> run) {
  Result<bool> is_done = false;
  while (is_done && (!*is_done || run->has_new_request)) {
    is_done = co_await RunStep(session, root, *run);
  }
  // EAGAIN and EEXIST: another node is counting. AdoptRecounts repeats the attempt.
  if (!is_done && !session.IsRevoked() && !HasErrorCode(is_done, EAGAIN) &&
      !HasErrorCode(is_done, EEXIST)) {
    spdlog::warn("cannot count the project at inode {}: {}", root.block,
                 is_done.error().ToString());
  }
  runs_.erase(root);
  run->finished.Set();
}

Task<Result<bool>> Recounter::RunStep(Session& session, InodeId root, Run& run) {
  const bool has_new_request = std::exchange(run.has_new_request, false);
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await catalog_.Read());
  const ProjectEntry* const project = catalog->FindProject(root);
  if (project == nullptr) {
    started_epochs_.erase(root);
    co_return true;
  }
  const bool is_request_open =
      project->requested_count_epoch > session.GetRunner().GetEpochGate().GetEpoch() + 1;
  const SnapshotEntry* const snapshot = catalog->FindSnapshot(project->id, kRecountSnapshotName);
  if (snapshot != nullptr && snapshot->state == SnapshotState::kComplete) {
    // The node that walks it then finds the request, so the walks do not grow with the nodes.
    if (!run.owns_snapshot && snapshot->epoch >= project->count_epoch) {
      CountBranch("quota.recount_left_to_peer");
      if (is_request_open && has_new_request) {
        CO_RETURN_IF_ERROR(co_await CloseRecountRequest(session, project->id));
      }
      co_return true;
    }
    run.has_new_request = run.has_new_request || has_new_request;
    if (snapshot->epoch < project->count_epoch) {
      CO_RETURN_IF_ERROR(co_await DeleteUnchangedSnapshot(session, catalog_, *snapshot));
      co_return false;
    }
    const Status status = co_await CountSnapshot(session, *project, *snapshot, run);
    if (HasErrorCode(status, ENOSPC) || (!status && !CheckSpaceForCount(session))) {
      CountBranch("quota.recount_cancelled");
      CO_RETURN_IF_ERROR(co_await DeleteUnchangedSnapshot(session, catalog_, *snapshot));
    }
    co_return status.map([] { return false; });
  }
  if (!project->NeedsRecount() || (is_request_open && !has_new_request)) {
    co_return true;
  }
  if (is_request_open) {
    CO_RETURN_IF_ERROR(co_await CloseRecountRequest(session, project->id));
  }
  const SnapshotEntry request = {.origin = SnapshotOrigin::kRecount,
                                 .name = std::string(kRecountSnapshotName)};
  CO_ASSIGN_OR_RETURN(const SnapshotEntry entry,
                      co_await BeginSnapshot(session, catalog_, root, request));
  run.owns_snapshot = true;
  CO_RETURN_IF_ERROR(co_await CompleteSnapshot(session, catalog_, entry));
  co_return false;
}

Task<Status> Recounter::CountSnapshot(Session& session, ProjectEntry project,
                                      SnapshotEntry snapshot, Run& run) {
  Status damage;
  Instant next_check_time = volume_.GetRuntime().Now();
  const TreeSource source = {
      .read_entries = [&](InodeId id) -> Task<Result<std::vector<DirectoryEntry>>> {
        if (session.IsRevoked()) {
          co_return MakeError(ErrorKind::kRevoked);
        }
        CO_RETURN_IF_ERROR(co_await CheckRetainedSpace(session, snapshot, next_check_time));
        auto entries = co_await snapshots_.ReadEntries(ToggleSnapshot(id, snapshot));
        if (HasErrorCode(entries, ESTALE)) {
          co_return MakeError(EAGAIN, "the snapshot has been deleted");
        }
        damage = IsDamage(entries) ? tl::unexpected(entries.error()) : damage;
        CO_RETURN_IF_ERROR(entries.map([](const auto&) {}));
        for (DirectoryEntry& entry : *entries) {
          entry.inode = ToggleSnapshot(entry.inode, snapshot);
        }
        co_return entries;
      },
      .read_inode = [&](InodeId id) -> Task<Result<Inode>> {
        CO_RETURN_IF_ERROR(co_await CheckRetainedSpace(session, snapshot, next_check_time));
        Result<Inode> inode = co_await ReadInodeAtEpoch(session.GetReader(), id, snapshot.epoch);
        damage = IsDamage(inode) ? tl::unexpected(inode.error()) : damage;
        co_return inode;
      }};
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await catalog_.Read());
  const auto started = started_epochs_.find(project.root);
  const bool takes_all_files = project.count_epoch == 0 || (started != started_epochs_.end() &&
                                                            project.count_epoch < started->second);
  // The transfer of a file from another project is a change after the cut.
  const auto charge_file = [&](const StoredProjectFile& file) -> Task<Status> {
    if (file.project == project.id) {
      run.count.usage += file.usage;
      co_return Status();
    }
    if (!takes_all_files && !MayTakeFile(*catalog, project, file)) {
      CountBranch("quota.shared_file_left");
      co_return Status();
    }
    const Status status = co_await StoreFileProject(session, requests_, file, project.id);
    damage = IsDamage(status) ? status : damage;
    co_return IsDamage(status) ? Status() : status;
  };
  run.count = {};
  CO_RETURN_IF_ERROR(co_await CountTree(source, project.root, charge_file, run.count));
  CO_ASSIGN_OR_RETURN(const CatalogPointer counters, co_await catalog_.Read());
  CO_ASSIGN_OR_RETURN(const Usage changes,
                      co_await SumUsageChanges(session.GetReader(), *counters, snapshot.project,
                                               snapshot.epoch + 1, &damage));
  if (!damage) {
    CO_RETURN_IF_ERROR(AcceptIncompleteCount(snapshot, damage.error()));
  }
  CountBranch("quota.project_counted");
  co_return co_await StoreCount(session, snapshot, run.count.usage + -changes,
                                /*is_complete=*/damage.has_value());
}

Status Recounter::AcceptIncompleteCount(const SnapshotEntry& snapshot, const Error& damage) {
  const Duration timeout = volume_.GetSuperblock().lease_period * kRetryLeasePeriodCount;
  const Duration age(volume_.GetRuntime().GetWallTime() - snapshot.creation_time);
  if (std::chrono::abs(age) < timeout) {
    CountBranch("quota.recount_postponed");
    return tl::unexpected(damage);
  }
  spdlog::warn("the usage of project {} omits damaged records until a later recount: {}",
               snapshot.project, damage.ToString());
  return {};
}

Task<Status> Recounter::StoreCount(Session& session, SnapshotEntry snapshot, Usage base_usage,
                                   bool is_complete) {
  co_return co_await ChangeCatalog(
      session, catalog_,
      [&](Transaction& /*transaction*/, const Catalog& catalog,
          CatalogEditor& editor) -> Task<Status> {
        const SnapshotEntry* const current = catalog.FindSnapshot(snapshot.index);
        if (current == nullptr || *current != snapshot) {
          co_return Status();
        }
        const ProjectEntry* const stored = catalog.FindProject(snapshot.project);
        if (stored == nullptr) {
          co_return Status();
        }
        ProjectEntry entry = *stored;
        entry.base_usage = base_usage;
        entry.count_epoch = snapshot.epoch + 1;
        if (!is_complete) {
          entry.requested_count_epoch =
              std::max(entry.requested_count_epoch, kSatisfiedRequestEpoch + 1);
        } else if (!entry.NeedsRecount()) {
          entry.requested_count_epoch = kSatisfiedRequestEpoch;
        }
        co_return co_await editor.PutProject(std::move(entry));
      },
      Visibility::kInternal);
}

}  // namespace diskbound
