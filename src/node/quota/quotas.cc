#include "node/quota/quotas.h"

#include <set>

#include "base/coverage.h"

namespace diskbound {
namespace {

struct InodeChange {
  InodeId id;
  // Without links for a new inode or another record.
  Inode before;
  Inode after;
};

bool MayChangeUsage(const InodeChange& change) {
  const auto& [id, before, after] = change;
  const Usage usage = GetChargedUsage(id, before);
  return usage != GetChargedUsage(id, after) ||
         (usage != Usage() && (before.parent != after.parent || before.project != after.project ||
                               HasStoredProject(before) != HasStoredProject(after)));
}

// Whether a user has created, linked or moved the inode. An unlink or a recount is never refused.
bool EntersDirectory(const InodeChange& change) {
  const auto& [id, before, after] = change;
  return after.link_count > before.link_count ||
         (after.link_count == before.link_count && before.parent != after.parent);
}

std::vector<InodeChange> ListUsageChanges(const Transaction& transaction) {
  std::vector<InodeChange> changes;
  transaction.VisitRecords([&](const RecordChange& record) {
    if (!record.changed || (!record.original->Is<Inode>() && !record.changed->Is<Inode>())) {
      return;
    }
    const RecordAddress address = record.original->address;
    InodeChange change = {{GetContainingBlock(address.sector), address.allocation_id},
                          DecodeBody<Inode>(record.GetOldBody()).value_or(Inode()),
                          DecodeBody<Inode>(record.GetNewBody()).value_or(Inode())};
    if (MayChangeUsage(change)) {
      changes.push_back(std::move(change));
    }
  });
  return changes;
}

// As ProjectResolver::FindEnclosingProject.
Task<Result<std::optional<ProjectId>>> ResolveProject(Session& session, InodeId directory) {
  const CatalogPointer catalog = session.GetCoverage().GetCatalog();
  if (!catalog || catalog->GetProjects().empty()) {
    co_return catalog ? kVolumeProject : kAllProjects;
  }
  co_return co_await session.GetCoverage().FindEnclosingProject(directory);
}

// What one attempt does to the projects.
class UsagePlan {
 public:
  UsagePlan(Session& session, Transaction& transaction)
      : changes(std::move(transaction.GetAllocationLog().moved_usage)),
        session_(session),
        transaction_(transaction) {}

  Task<Status> AddChange(const InodeChange& change) {
    const auto& [id, before, after] = change;
    CO_ASSIGN_OR_RETURN(const auto source, co_await FindProject(id, before));
    CO_ASSIGN_OR_RETURN(const auto target, co_await FindProject(id, after));
    // What is below a directory changes its project too, while other nodes may change it.
    const bool moves_tree = S_ISDIR(before.mode) && before.link_count > 0 && source != target &&
                            (after.link_count > 0 || after.is_removed_tree);
    for (const std::optional<ProjectId> project : {source, target}) {
      if (project == kAllProjects || (project && moves_tree)) {
        inexact_projects.insert(*project);
      }
    }
    if (source && HasStoredProject(before)) {
      CO_RETURN_IF_ERROR(co_await CheckStoredProject(*source, target != source));
    }
    // The project may have lost its last link, and must not stay charged for the others.
    if (source && after.link_count > 1 && after.link_count < before.link_count &&
        HasQuota(session_, source)) {
      inexact_projects.insert(*source);
      unlinked_projects.insert(*source);
    }
    // The recount that follows the removal of a tree omits the files that have no link outside it.
    if (source && (target || !transaction_.GetRemovedTree())) {
      changes[*source] += -GetChargedUsage(id, before);
    }
    if (target) {
      changes[*target] += GetChargedUsage(id, after);
    }
    if (target && EntersDirectory(change) && !transaction_.GetRemovedTree()) {
      entered_projects.insert(*target);
    }
    co_return Status();
  }

  UsageChanges changes;
  std::set<ProjectId> entered_projects;
  // May contain kAllProjects.
  std::set<ProjectId> inexact_projects;
  // Those with a quota that may have lost their last link to a file that stays charged to them.
  std::set<ProjectId> unlinked_projects;

 private:
  // Returns nothing if `inode` is not charged.
  Task<Result<std::optional<ProjectId>>> FindProject(InodeId id, const Inode& inode) {
    if (GetChargedUsage(id, inode) == Usage()) {
      co_return std::nullopt;
    }
    if (HasStoredProject(inode)) {
      co_return inode.project;
    }
    co_return co_await ResolveProject(session_, inode.parent);
  }

  // For a change of a file that stores `project`, whose last count has omitted the file if it had
  // no link there. A changed entry in a removed tree is a sign of that. With `leaves_project`, so
  // is the lack of a changed entry in `project`.
  Task<Status> CheckStoredProject(ProjectId project, bool leaves_project) {
    std::set<InodeId> directories;
    transaction_.VisitRecords([&](const RecordChange& record) {
      if (record.directory != InodeId()) {
        directories.insert(record.directory);
      }
    });
    std::set<std::optional<ProjectId>> projects;
    for (const InodeId directory : directories) {
      CO_ASSIGN_OR_RETURN(const auto enclosing, co_await ResolveProject(session_, directory));
      projects.insert(enclosing);
    }
    if (transaction_.GetRemovedTree() || projects.contains(std::nullopt) ||
        (leaves_project && !projects.empty() && !projects.contains(project))) {
      inexact_projects.insert(project);
    }
    co_return Status();
  }

  Session& session_;
  Transaction& transaction_;
};

}  // namespace

Task<Result<std::optional<ProjectId>>> FindChargedProject(Session& session, InodeId directory) {
  CO_ASSIGN_OR_RETURN(const auto project, co_await ResolveProject(session, directory));
  co_return project == kAllProjects ? std::nullopt : project;
}

Task<Result<std::optional<ProjectId>>> FindChargedProject(Session& session, const Inode& inode) {
  if (HasStoredProject(inode)) {
    co_return inode.project;
  }
  co_return co_await FindChargedProject(session, inode.parent);
}

bool HasQuota(Session& session, std::optional<ProjectId> project) {
  const CatalogPointer catalog = session.GetCoverage().GetCatalog();
  return catalog && std::ranges::any_of(catalog->GetProjects(), [&](const ProjectEntry& entry) {
           return entry.HasLimit() && project.value_or(entry.id) == entry.id;
         });
}

bool HasCountedProject(Session& session) {
  const CatalogPointer catalog = session.GetCoverage().GetCatalog();
  return catalog && std::ranges::any_of(catalog->GetProjects(), &ProjectEntry::HasUsage);
}

Quotas::SessionState& Quotas::GetState(Session& session) {
  return states_.try_emplace(&session, session, requests_).first->second;
}

Task<Status> Quotas::PrepareCommit(Session& session, Transaction& transaction) {
  const CatalogPointer catalog = session.GetCoverage().GetCatalog();
  // The catalog is damaged.
  if (!catalog) {
    if (!ListUsageChanges(transaction).empty()) {
      co_return co_await requests_.RequirePendingRequest(session, transaction, kAllProjects);
    }
    co_return Status();
  }
  if (!transaction.IsCharged() || !HasCountedProject(session)) {
    co_return Status();
  }
  UsagePlan plan(session, transaction);
  for (const InodeChange& change : ListUsageChanges(transaction)) {
    CO_RETURN_IF_ERROR(co_await plan.AddChange(change));
  }
  std::vector<QuotaGate::Admission> admissions;
  for (const ProjectId project : plan.entered_projects) {
    const auto leaving = leaving_usages_.find({&transaction, project});
    const Usage growth =
        plan.changes[project] + (leaving != leaving_usages_.end() ? -leaving->second : Usage());
    CO_ASSIGN_OR_RETURN(admissions.emplace_back(), co_await AdmitEntry(session, project, growth));
  }
  for (const ProjectId project : plan.inexact_projects) {
    if (project == kAllProjects) {
      CO_RETURN_IF_ERROR(co_await requests_.RequirePendingRequest(session, transaction, project));
    } else {
      CO_RETURN_IF_ERROR(co_await requests_.RequireRequest(session, transaction, project));
    }
  }
  for (const ProjectId project : plan.unlinked_projects) {
    // The removal of a tree changes the usage at its recount in any case.
    if (const ProjectEntry* const entry = catalog->FindProject(project);
        entry != nullptr && entry->count_epoch != 0 && !transaction.GetRemovedTree()) {
      requests_.WatchUsageOnCommit(transaction, *entry);
    }
  }
  UsageChanges& changes = plan.changes;
  if (changes.empty()) {
    co_return Status();
  }
  SessionState& state = GetState(session);
  transaction.OnEnd([&gate = state.gate, changes, admissions = std::move(admissions)](
                        Transaction::AttemptResult result) mutable {
    admissions.clear();
    for (const auto& [project, change] : changes) {
      gate.RecordCommit(project,
                        result == Transaction::AttemptResult::kCommitted ? change : Usage());
    }
  });
  co_return co_await state.ledger.RecordChanges(transaction, *catalog, std::move(changes));
}

void Quotas::AddLeavingUsage(Transaction& transaction, ProjectId project, Usage usage) {
  const std::pair key(&transaction, project);
  leaving_usages_[key] += usage;
  transaction.OnEnd([this, key](Transaction::AttemptResult) { leaving_usages_.erase(key); });
}

Task<Result<QuotaGate::Admission>> Quotas::AdmitEntry(Session& session, ProjectId project,
                                                      Usage growth) {
  if (!HasQuota(session, project) || (growth.block_count <= 0 && growth.inode_count <= 0)) {
    co_return nullptr;
  }
  const QuotaGate::BufferedWrites writes = {std::bind_front(count_buffered_blocks_, project)};
  co_return co_await GetState(session).gate.AdmitChange(project, growth, writes);
}

Task<Result<QuotaGate::Admission>> Quotas::AdmitWrite(
    Session& session, ProjectId project, int64_t block_count,
    std::optional<int64_t> uncharged_block_count,
    std::function<Task<Result<bool>>()> commit_writes) {
  return GetState(session).gate.AdmitChange(
      project, {block_count},
      {std::bind_front(count_buffered_blocks_, project), std::move(commit_writes)},
      uncharged_block_count);
}

Task<> Quotas::ReportUnchargedBlocks(Session& session, ProjectId project,
                                     std::function<int64_t()> count_blocks,
                                     std::function<Task<>()> refresh_count) {
  SessionState& state = GetState(session);
  UnchargedReport& report =
      state.reports.try_emplace(project, session.GetVolume().GetRuntime()).first->second;
  const auto needs_report = [&] {
    return count_blocks() - report.block_count > state.gate.GetBlockAllowance(project);
  };
  if (!needs_report()) {
    co_return;
  }
  const Semaphore::Permit permit = co_await report.mutex.Acquire();
  if (!needs_report()) {
    co_return;
  }
  CountBranch("quota.uncharged_blocks_reported");
  report.block_count = count_blocks();
  // An unusable counter fails no write.
  std::ignore = co_await state.ledger.StoreUnchargedCount(project, report.block_count);
  state.gate.ExpireReports(project);
  if (!std::exchange(report.has_task, true)) {
    session.GetChannel().GetTasks().Spawn(
        LowerReport(session, project, std::move(count_blocks), std::move(refresh_count)));
  }
}

Task<> Quotas::LowerReport(Session& session, ProjectId project,
                           std::function<int64_t()> count_blocks,
                           std::function<Task<>()> refresh_count) {
  SessionState& state = GetState(session);
  UnchargedReport& report = state.reports.at(project);
  while (report.block_count > 0 && co_await session.GetMembership().WaitForHeartbeat()) {
    co_await refresh_count();
    const Semaphore::Permit permit = co_await report.mutex.Acquire();
    if (const int64_t count = count_blocks(); count < report.block_count) {
      // A write that is admitted during the commit must not rely on the previous count.
      const int64_t previous_count = std::exchange(report.block_count, count);
      // Without a counted project, the store would create a usage block that nothing needs.
      if (HasCountedProject(session) &&
          !co_await state.ledger.StoreUnchargedCount(project, count)) {
        report.block_count = previous_count;
      }
    }
  }
  report.has_task = false;
}

}  // namespace diskbound
