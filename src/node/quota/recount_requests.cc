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

Status RecountRequests::RequireRequest(Session& session, Transaction& transaction,
                                       ProjectId project) {
  // It was read in the transaction's epoch or later, so it shows each earlier CloseRecountRequest.
  const CatalogPointer catalog = session.GetCoverage().GetCatalog();
  const ProjectEntry* const entry = catalog ? catalog->FindProject(project) : nullptr;
  if (catalog && (entry == nullptr || !entry->HasUsage() ||
                  entry->requested_count_epoch > transaction.GetEpoch())) {
    return {};
  }
  // A transaction that frees space must not wait for the blocks of a page.
  if (!catalog || volume_.GetRuntime().Now() < retry_time_ ||
      !session.GetAllocator().ExpectsSpace(
          std::tuple_size_v<decltype(CatalogPagePointer::blocks)>)) {
    DeferRequestOnCommit(transaction, project);
    return {};
  }
  transaction.GetRecalls().tasks.push_back(StoreRequiredRequest(session, project));
  return MakeError(ErrorKind::kUnavailable);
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

void RecountRequests::DeferRequestOnCommit(Transaction& transaction, ProjectId project) {
  transaction.OnEnd([this, project](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      DeferRequest(project);
    }
  });
}

void RecountRequests::DeferRequest(ProjectId project, Duration delay) {
  CountBranch("quota.request_deferred");
  const Instant time = volume_.GetRuntime().Now() + delay;
  Instant& deferred_time = deferred_times_.try_emplace(project, time).first->second;
  deferred_time = std::min(deferred_time, time);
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
