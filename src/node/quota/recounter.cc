#include "node/quota/recounter.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "node/projects/snapshot_changes.h"
#include "node/quota/usage_reader.h"
#include "node/versions/epoch_reader.h"

namespace diskbound {
namespace {

// For a count of `snapshot` that has skipped `damage`. A medium error can be transient, so this
// fails, and AdoptRecounts repeats the count, until the snapshot is three lease periods old.
Status AcceptIncompleteCount(const Volume& volume, const SnapshotEntry& snapshot,
                             const Error& damage) {
  constexpr int kRetryLeasePeriodCount = 3;
  const Duration age(volume.GetRuntime().GetWallTime() - snapshot.creation_time);
  if (std::chrono::abs(age) < volume.GetSuperblock().lease_period * kRetryLeasePeriodCount) {
    CountBranch("quota.recount_postponed");
    return tl::unexpected(damage);
  }
  CountBranch("quota.change_dropped");
  spdlog::warn("the usage of project {} omits damaged records, and will need `project recount`: {}",
               snapshot.project, damage.ToString());
  return {};
}

}  // namespace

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
  const std::shared_ptr<Run> run = SpawnRun(session, root);
  co_await run->finished.WaitFor(volume_.GetTiming().heartbeat_interval / 2);
}

void Recounter::AdoptRecounts(Session& session, const Catalog& catalog) {
  const Instant now = volume_.GetRuntime().Now();
  std::map<InodeId, Instant> adoption_times;
  for (const ProjectEntry& project : catalog.GetProjects()) {
    if (!project.NeedsRecount() &&
        catalog.FindSnapshot(project.id, kRecountSnapshotName) == nullptr) {
      continue;
    }
    const Instant next_time = now + volume_.GetTiming().lease_period;
    Instant time = adoption_times_.try_emplace(project.root, next_time).first->second;
    if (now >= time) {
      CountBranch("quota.recount_adopted");
      SpawnRun(session, project.root);
      time = next_time;
    }
    adoption_times.emplace(project.root, time);
  }
  adoption_times_ = std::move(adoption_times);
}

uint64_t Recounter::GetProgress(InodeId root) const {
  const auto running = runs_.find(root);
  return running != runs_.end() ? running->second->count.usage.inode_count : 0;
}

Task<> Recounter::RunUntilCounted(Session& session, InodeId root, std::shared_ptr<Run> run) {
  Result<bool> is_done = false;
  while (is_done && (!*is_done || run->has_new_request)) {
    run->has_new_request = false;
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
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await catalog_.Read());
  const ProjectEntry* const project = catalog->FindProject(root);
  if (project == nullptr) {
    co_return true;
  }
  const SnapshotEntry* const snapshot = catalog->FindSnapshot(project->id, kRecountSnapshotName);
  if (snapshot != nullptr && snapshot->state == SnapshotState::kComplete) {
    CO_RETURN_IF_ERROR(co_await (snapshot->epoch < project->count_epoch
                                     ? DeleteUnchangedSnapshot(session, catalog_, *snapshot)
                                     : CountSnapshot(session, root, *snapshot, run)));
    co_return false;
  }
  if (!project->NeedsRecount()) {
    co_return true;
  }
  const SnapshotEntry request = {.origin = SnapshotOrigin::kRecount,
                                 .name = std::string(kRecountSnapshotName)};
  CO_ASSIGN_OR_RETURN(const SnapshotEntry entry,
                      co_await BeginSnapshot(session, catalog_, root, request));
  CO_RETURN_IF_ERROR(co_await CompleteSnapshot(session, catalog_, entry));
  co_return false;
}

Task<Status> Recounter::CountSnapshot(Session& session, InodeId root, SnapshotEntry snapshot,
                                      Run& run) {
  Status damage;
  const TreeSource source = {
      .read_entries = [&](InodeId id) -> Task<Result<std::vector<DirectoryEntry>>> {
        if (session.IsRevoked()) {
          co_return MakeError(ErrorKind::kRevoked);
        }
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
        Result<Inode> inode =
            co_await ReadValueAtEpoch<Inode>(session.GetReader(), id.GetAddress(), snapshot.epoch);
        damage = IsDamage(inode) ? tl::unexpected(inode.error()) : damage;
        co_return inode;
      }};
  // The transfer of a file from another project is a change after the cut.
  const auto charge_file = [&](InodeId id, const Inode& inode) -> Task<Status> {
    if (inode.project != snapshot.project) {
      co_return co_await StoreFileProject(session, id, snapshot.project);
    }
    run.count.usage += GetChargedUsage(id, inode);
    co_return Status();
  };
  run.count = {};
  CO_RETURN_IF_ERROR(co_await CountTree(source, root, UINT64_MAX, charge_file, run.count));
  CO_ASSIGN_OR_RETURN(const CatalogPointer counters, co_await catalog_.Read());
  CO_ASSIGN_OR_RETURN(const Usage changes,
                      co_await SumUsageChanges(session.GetReader(), *counters, snapshot.project,
                                               snapshot.epoch + 1, &damage));
  if (!damage) {
    CO_RETURN_IF_ERROR(AcceptIncompleteCount(volume_, snapshot, damage.error()));
  }
  CountBranch("quota.project_counted");
  co_return co_await ChangeCatalog(
      session, catalog_,
      [&](Transaction& /*transaction*/, const Catalog& catalog,
          CatalogEditor& editor) -> Task<Status> {
        const SnapshotEntry* const current = catalog.FindSnapshot(snapshot.index);
        if (current == nullptr || *current != snapshot) {
          co_return Status();
        }
        const ProjectEntry* const stored = catalog.FindProject(root);
        if (stored == nullptr) {
          co_return Status();
        }
        ProjectEntry entry = *stored;
        entry.base_usage = run.count.usage + -changes;
        entry.count_epoch = snapshot.epoch + 1;
        co_return co_await editor.PutProject(std::move(entry));
      },
      Visibility::kInternal);
}

}  // namespace diskbound
