#include "node/quota/recount_requests.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "node/projects/snapshot_changes.h"

namespace diskbound {
namespace {

// A node of release 0.4.0 closes no request, and so repeats its count up to this many times.
constexpr uint32_t kOpenRequestEpochCount = 32;

// Gets the project's requested_count_epoch and the transaction's epoch, and returns the new value.
using RequestEdit = absl::FunctionRef<uint32_t(uint32_t requested_epoch, uint32_t epoch)>;

// Does nothing for a project whose usage is not kept.
Task<Status> EditRequest(Session& session, ProjectId project, RequestEdit edit) {
  co_return co_await ChangeCatalog(
      session, session.GetCoverage().GetCatalogReader(),
      [&](Transaction& transaction, const Catalog& catalog, CatalogEditor& editor) -> Task<Status> {
        const ProjectEntry* const stored = catalog.FindProject(project);
        if (stored == nullptr || !stored->HasUsage()) {
          co_return Status();
        }
        ProjectEntry entry = *stored;
        entry.requested_count_epoch = edit(entry.requested_count_epoch, transaction.GetEpoch());
        co_return entry == *stored ? Status() : co_await editor.PutProject(std::move(entry));
      },
      Visibility::kInternal);
}

// Adds a request that covers the transactions of `epoch`. Returns whether `recounts` has changed.
bool AddPendingRequest(PendingRecounts& recounts, ProjectId project, uint32_t epoch) {
  static_assert(sizeof(PendingRecounts::project_bits) * 8 == kMaxProjectCount);
  const PendingRecounts previous = recounts;
  recounts.requested_count_epoch = std::max(recounts.requested_count_epoch, epoch + 1);
  if (project == kAllProjects) {
    recounts.project_bits.fill(UINT8_MAX);
  } else {
    recounts.project_bits.at(project / 8) |= 1 << project % 8;
  }
  return recounts != previous;
}

}  // namespace

Task<Status> CloseRecountRequest(Session& session, ProjectId project) {
  const auto close_request = [](uint32_t requested_epoch, uint32_t epoch) {
    return std::min(requested_epoch, epoch + 1);
  };
  co_return co_await EditRequest(session, project, close_request);
}

Task<Status> RecountRequests::StoreOpenRequest(Session& session, ProjectId project) {
  CountBranch("quota.recount_requested");
  const auto open_request = [](uint32_t requested_epoch, uint32_t epoch) {
    return requested_epoch > epoch ? requested_epoch : epoch + kOpenRequestEpochCount;
  };
  CO_RETURN_IF_ERROR(co_await EditRequest(session, project, open_request));
  opened_projects_.insert(project);
  observed_epoch_.reset();
  CO_RETURN_IF_ERROR(co_await session.GetCoverage().Refresh());
  co_return Status();
}

std::set<ProjectId> RecountRequests::TakeSettledRequests(uint32_t epoch) {
  return std::exchange(observed_epoch_, epoch) == epoch ? std::exchange(opened_projects_, {})
                                                        : std::set<ProjectId>();
}

Task<Status> RecountRequests::RequireRequest(Session& session, Transaction& transaction,
                                             ProjectId project) {
  // It was read in the transaction's epoch or later, so it shows each earlier CloseRecountRequest.
  const CatalogPointer catalog = session.GetCoverage().GetCatalog();
  const ProjectEntry* const entry = catalog ? catalog->FindProject(project) : nullptr;
  if (catalog && (entry == nullptr || !entry->HasUsage() ||
                  entry->requested_count_epoch > transaction.GetEpoch())) {
    co_return Status();
  }
  // A transaction that frees space must not wait for the blocks of a page.
  if (!catalog || volume_.GetRuntime().Now() < retry_time_ ||
      !session.GetAllocator().ExpectsSpace(
          std::tuple_size_v<decltype(CatalogPagePointer::blocks)>)) {
    co_return co_await RequirePendingRequest(session, transaction, project);
  }
  transaction.GetRecalls().tasks.push_back(StoreRequiredRequest(session, project));
  co_return MakeError(ErrorKind::kUnavailable);
}

Task<Status> RecountRequests::StoreRequiredRequest(Session& session, ProjectId project) {
  const Status status = co_await StoreOpenRequest(session, project);
  if (!IsOutOfBlocks(status)) {
    co_return status;
  }
  spdlog::warn("cannot yet request a recount of project {}: {}", project,
               status.error().ToString());
  retry_time_ = volume_.GetRuntime().Now() + volume_.GetTiming().lease_period;
  co_return Status();
}

Task<Status> RecountRequests::RequirePendingRequest(Session& session, Transaction& transaction,
                                                    ProjectId project) {
  transaction.OnEnd([this, project](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      DeferRequest(project);
    }
  });
  const auto add_request = [&](EpochRecord& record) {
    return AddPendingRequest(record.pending_recounts, project, transaction.GetEpoch());
  };
  if (EpochRecord known = {.pending_recounts = stored_recounts_}; !add_request(known)) {
    co_return Status();
  }
  // The usual cause of an unknown project is a stale record, which must not recount all projects.
  if (project == kAllProjects) {
    const Status status = co_await transaction.ValidateAll();
    CO_RETURN_IF_ERROR(IsDamage(status) ? Status() : status);
  }
  CountBranch("quota.pending_request_stored");
  const Result<EpochRecord> record =
      co_await session.GetRunner().GetEpochGate().EditRecord(add_request);
  // A deletion must work on a damaged or full LUN.
  if (IsDamage(record) || HasErrorCode(record, ENOSPC)) {
    CountBranch("quota.pending_request_refused");
    co_return Status();
  }
  CO_RETURN_IF_ERROR(record);
  stored_recounts_ = record->pending_recounts;
  co_return Status();
}

Task<> RecountRequests::AdoptPendingRequests(Session& session) {
  EpochGate& gate = session.GetRunner().GetEpochGate();
  const Result<EpochRecord> record = co_await gate.ReadRecord();
  if (!record || record->pending_recounts == PendingRecounts()) {
    co_return;
  }
  const PendingRecounts& pending = record->pending_recounts;
  // After the record, so that the first count of a project that it lacks satisfies the request.
  const Result<CatalogPointer> catalog = co_await session.GetCoverage().GetCatalogReader().Read();
  if (!catalog) {
    co_return;
  }
  bool has_all_requests = true;
  for (const ProjectEntry& project : (*catalog)->GetProjects()) {
    if (project.HasUsage() && pending.Contains(project.id) &&
        std::max(project.count_epoch, project.requested_count_epoch) <
            pending.requested_count_epoch) {
      CountBranch("quota.pending_request_adopted");
      DeferRequest(project.id);
      has_all_requests = false;
    }
  }
  if (has_all_requests) {
    std::ignore = co_await gate.EditRecord([&](EpochRecord& current) {
      return std::exchange(current.pending_recounts, {}) == pending;
    });
  }
}

void RecountRequests::DeferRequest(ProjectId project, Duration delay) {
  CountBranch("quota.request_deferred");
  const Instant time = volume_.GetRuntime().Now() + delay;
  Instant& deferred_time = deferred_times_.try_emplace(project, time).first->second;
  deferred_time = std::min(deferred_time, time);
}

void RecountRequests::WatchUsageOnCommit(Transaction& transaction, const ProjectEntry& project) {
  const WatchedUsage watched = {project.base_usage, transaction.GetEpoch()};
  transaction.OnEnd([this, id = project.id, watched](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      uint32_t& epoch = watched_usages_.try_emplace(id, watched).first->second.epoch;
      epoch = std::max(epoch, watched.epoch);
    }
  });
}

void RecountRequests::CheckWatchedUsages(const Catalog& catalog) {
  for (auto entry = watched_usages_.begin(); entry != watched_usages_.end();) {
    auto& [id, watched] = *entry;
    const ProjectEntry* const project = catalog.FindProject(id);
    if (project != nullptr &&
        std::exchange(watched.base_usage, project->base_usage) != project->base_usage) {
      CountBranch("quota.omitted_files_searched");
      for (const ProjectEntry& other : catalog.GetProjects()) {
        if (other.id != id && other.HasUsage()) {
          DeferRequest(other.id);
        }
      }
    }
    const bool is_finished = project == nullptr || project->count_epoch > watched.epoch;
    entry = is_finished ? watched_usages_.erase(entry) : std::next(entry);
  }
}

Task<> RecountRequests::ExpandDeferredRequest(Session& session) {
  const Result<CatalogPointer> catalog = co_await session.GetCoverage().GetCatalogReader().Read();
  if (catalog && deferred_times_.erase(kAllProjects) > 0) {
    for (const ProjectEntry& project : (*catalog)->GetProjects()) {
      DeferRequest(project.id);
    }
  }
}

Task<> RecountRequests::StoreDeferredRequests(Session& session) {
  if (deferred_times_.contains(kAllProjects)) {
    co_await ExpandDeferredRequest(session);
  }
  for (const auto& [project, time] : std::map(deferred_times_)) {
    if (project == kAllProjects || time > volume_.GetRuntime().Now()) {
      continue;
    }
    // Before the transaction, whose epoch may precede that of a request that arrives meanwhile.
    deferred_times_.erase(project);
    if (!co_await StoreOpenRequest(session, project)) {
      DeferRequest(project);
      break;
    }
  }
}

}  // namespace diskbound
