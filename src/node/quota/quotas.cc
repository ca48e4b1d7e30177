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

// Whether a user has created the inode or moved it. An unlink or a recount must not be refused.
bool EntersDirectory(const InodeChange& change) {
  return change.after.link_count == 1 &&
         (change.before.link_count == 0 ||
          (change.before.link_count == 1 && change.before.parent != change.after.parent));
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

// Adds the usage of `inode`, or subtracts it. Returns its project.
Task<Result<std::optional<ProjectId>>> ChargeInode(Session& session, InodeId id, const Inode& inode,
                                                   bool subtracts, UsageChanges& changes) {
  const Usage usage = GetChargedUsage(id, inode);
  if (usage == Usage()) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const auto project, co_await FindChargedProject(session, inode));
  if (project) {
    changes[*project] += subtracts ? -usage : usage;
  }
  co_return project;
}

}  // namespace

Task<Result<std::optional<ProjectId>>> FindChargedProject(Session& session, InodeId directory) {
  const CatalogPointer catalog = session.GetCoverage().GetCatalog();
  if (!catalog || catalog->GetProjects().empty()) {
    co_return catalog ? std::optional(kVolumeProject) : std::nullopt;
  }
  co_return co_await session.GetCoverage().FindEnclosingProject(directory);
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

Quotas::SessionState& Quotas::GetState(Session& session) {
  return states_.try_emplace(&session, session).first->second;
}

Task<Status> Quotas::PrepareCommit(Session& session, Transaction& transaction) {
  const CatalogPointer catalog = session.GetCoverage().GetCatalog();
  // The catalog is damaged.
  if (!catalog) {
    CountBranch("quota.change_dropped");
    co_return Status();
  }
  if (!transaction.IsCharged() ||
      std::ranges::none_of(catalog->GetProjects(), &ProjectEntry::HasUsage)) {
    co_return Status();
  }
  UsageChanges changes = std::move(transaction.GetAllocationLog().moved_usage);
  std::set<ProjectId> entered_projects;
  for (const InodeChange& change : ListUsageChanges(transaction)) {
    CO_ASSIGN_OR_RETURN(const auto project, co_await ChargeInode(session, change.id, change.after,
                                                                 /*subtracts=*/false, changes));
    // The recount that follows the removal of a tree omits the files that have no link outside it.
    if (transaction.GetRemovedTree() && !project) {
      continue;
    }
    CO_RETURN_IF_ERROR(
        co_await ChargeInode(session, change.id, change.before, /*subtracts=*/true, changes));
    if (project && EntersDirectory(change)) {
      entered_projects.insert(*project);
    }
  }
  if (changes.empty()) {
    co_return Status();
  }
  SessionState& state = GetState(session);
  std::vector<QuotaGate::Admission> admissions;
  for (const ProjectId project : entered_projects) {
    if (const Usage change = changes[project];
        HasQuota(session, project) && (change.block_count > 0 || change.inode_count > 0)) {
      const QuotaGate::BufferedWrites writes = {std::bind_front(count_buffered_blocks_, project)};
      CO_ASSIGN_OR_RETURN(admissions.emplace_back(),
                          co_await state.gate.AdmitChange(project, change, writes));
    }
  }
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

Task<Result<QuotaGate::Admission>> Quotas::AdmitWrite(Session& session, ProjectId project,
                                                      int64_t block_count,
                                                      int64_t uncharged_block_count,
                                                      std::function<Task<Status>()> commit_writes) {
  return GetState(session).gate.AdmitChange(
      project, {block_count},
      {std::bind_front(count_buffered_blocks_, project), std::move(commit_writes)},
      uncharged_block_count);
}

}  // namespace diskbound
