#include "node/quota/usage_ledger.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "node/projects/snapshot_changes.h"

namespace diskbound {
namespace {

constexpr size_t kMaxDeltaCount = std::tuple_size_v<decltype(Journal::usage_deltas)>;

Usage GetMagnitude(Usage usage) {
  return {std::abs(usage.block_count), std::abs(usage.inode_count)};
}

}  // namespace

UsageLedger::Account& UsageLedger::GetAccount(ProjectId project) {
  return accounts_.try_emplace(project, session_.GetVolume().GetRuntime()).first->second;
}

Usage UsageLedger::GetOwnDelta(ProjectId project) const {
  return GetUsageDelta(session_.GetRunner().GetJournal().GetJournal(), project);
}

std::vector<ProjectId> UsageLedger::ListJournalProjects() const {
  std::vector<ProjectId> projects;
  for (const auto& [project, account] : accounts_) {
    if (account.pending_count > 0 || GetOwnDelta(project) != Usage()) {
      projects.push_back(project);
    }
  }
  return projects;
}

bool UsageLedger::FitsInJournal(ProjectId project, Usage change) {
  const Account& account = GetAccount(project);
  const Usage delta = GetOwnDelta(project);
  const Usage bound = GetMagnitude(delta) + account.pending_magnitude + GetMagnitude(change);
  return bound.block_count <= INT32_MAX / 2 && bound.inode_count <= INT16_MAX / 2 &&
         (account.pending_count > 0 || delta != Usage() ||
          ListJournalProjects().size() < delta_capacity_);
}

void UsageLedger::AddDelta(Transaction& transaction, ProjectId project, Usage change) {
  Account& account = GetAccount(project);
  ++account.pending_count;
  account.pending_magnitude += GetMagnitude(change);
  transaction.GetAllocationLog().usage_deltas.push_back({project,
                                                         static_cast<int16_t>(change.inode_count),
                                                         static_cast<int32_t>(change.block_count)});
  transaction.OnEnd([&account, change](Transaction::AttemptResult /*result*/) {
    --account.pending_count;
    account.pending_magnitude += -GetMagnitude(change);
  });
}

Task<Status> UsageLedger::RecordChanges(Transaction& transaction, const Catalog& catalog,
                                        UsageChanges changes) {
  bool lacks_room = false;
  // In the order of the projects, so that the waits for their mutexes form no cycle.
  for (const auto& [project, change] : changes) {
    const uint32_t mark_epoch = catalog.GetMarkEpoch(project, transaction.GetEpoch());
    if (mark_epoch == 0 || change == Usage()) {
      continue;
    }
    Account& account = GetAccount(project);
    account.last_use_time = session_.GetVolume().GetRuntime().Now();
    if (account.mark_epoch >= mark_epoch && FitsInJournal(project, change)) {
      AddDelta(transaction, project, change);
      continue;
    }
    lacks_room = lacks_room || (GetOwnDelta(project) == Usage() &&
                                ListJournalProjects().size() >= delta_capacity_);
    CO_RETURN_IF_ERROR(co_await WriteCounter(transaction, project, mark_epoch, change));
  }
  if (lacks_room && delta_capacity_ == kMaxDeltaCount) {
    co_return co_await EvictIdleProject(transaction, catalog);
  }
  if (lacks_room && !std::exchange(is_adding_capacity_, true)) {
    session_.GetChannel().GetTasks().Spawn(AddDeltaCapacity());
  }
  co_return Status();
}

Task<Result<std::pair<RecordAddress, UsageRecord>>> UsageLedger::ReadRecord(
    Transaction& transaction, ProjectId project) {
  // Otherwise two attempts could move the same delta.
  transaction.Hold(co_await GetAccount(project).mutex.Acquire());
  const auto block =
      blocks_.find(GetUsageBlockKey(session_.GetMembership().GetSlotIndex(), project));
  const RecordAddress address =
      block != blocks_.end() ? GetUsageAddress(block->second, project) : RecordAddress();
  Result<UsageRecord> record = MakeError(ESTALE);
  if (block != blocks_.end()) {
    record = co_await transaction.Read<UsageRecord>(address);
  }
  if (HasErrorCode(record, ESTALE) || IsDamage(record)) {
    transaction.GetRecalls().tasks.push_back(LoadUsageBlock(project));
    co_return MakeError(ErrorKind::kUnavailable);
  }
  CO_RETURN_IF_ERROR(record);
  co_return std::pair(address, *record);
}

Task<Status> UsageLedger::StoreUnchargedCount(ProjectId project, int64_t block_count) {
  const auto store_count = [&](Transaction& transaction) -> Task<Status> {
    if (session_.GetVolume().GetRuntime().Now() < retry_times_[project]) {
      co_return MakeError(EIO, "the counter of project {} is unusable", project);
    }
    CO_ASSIGN_OR_RETURN(auto stored, co_await ReadRecord(transaction, project));
    auto& [address, record] = stored;
    if (std::exchange(record.reporter, session_.GetIncarnation()) != session_.GetIncarnation()) {
      record.uncharged_block_counts = {};
    }
    record.uncharged_block_counts.at(UsageRecord::GetIndex(project)) =
        std::clamp<int64_t>(block_count, 0, UINT32_MAX);
    transaction.Write(address, record);
    co_return Status();
  };
  co_return co_await session_.Run(store_count, Visibility::kInternal);
}

Task<Status> UsageLedger::WriteCounter(Transaction& transaction, ProjectId project,
                                       uint32_t mark_epoch, Usage change) {
  if (session_.GetVolume().GetRuntime().Now() < retry_times_[project]) {
    CountBranch("quota.change_dropped");
    co_return co_await requests_.RequireRequest(session_, transaction, project);
  }
  Account& account = GetAccount(project);
  CO_ASSIGN_OR_RETURN(auto stored, co_await ReadRecord(transaction, project));
  auto& [address, record] = stored;
  UsageCounter& counter = record.GetCounter(project);
  const bool is_own = counter.owner == session_.GetIncarnation();
  if (!is_own && counter.owner != kNoIncarnation) {
    // The journal of the slot's previous owner is closed.
    const auto journal = co_await session_.GetReader().ReadJournal(counter.owner);
    if (IsDamage(journal)) {
      CountBranch("quota.change_dropped");
      CO_RETURN_IF_ERROR(co_await requests_.RequireRequest(session_, transaction, project));
    } else {
      CO_RETURN_IF_ERROR(journal);
      counter.total += GetUsageDelta(journal->value, project);
    }
  }
  counter.owner = session_.GetIncarnation();
  // Unless the counter was this incarnation's, the delta belongs to a deleted project.
  const Usage delta = GetOwnDelta(project);
  counter.total += is_own ? delta : Usage();
  if (counter.mark_epoch < mark_epoch) {
    // The reply to a commit of the previous epoch may not have arrived.
    if (account.pending_count > 0) {
      co_return MakeError(ErrorKind::kConflict);
    }
    CountBranch("quota.counter_marked");
    counter.mark_epoch = mark_epoch;
    counter.marked_total = counter.total;
  }
  counter.total += change;
  if (delta != Usage()) {
    AddDelta(transaction, project, -delta);
  }
  transaction.Write(address, record);
  transaction.SetRefusalHandler(address, [this, project] {
    const Volume& volume = session_.GetVolume();
    retry_times_[project] = volume.GetRuntime().Now() + volume.GetTiming().lease_period;
  });
  transaction.OnEnd([&account, epoch = counter.mark_epoch](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      account.mark_epoch = epoch;
    }
  });
  co_return Status();
}

Task<Status> UsageLedger::EvictIdleProject(Transaction& transaction, const Catalog& catalog) {
  const Volume& volume = session_.GetVolume();
  for (const ProjectId project : ListJournalProjects()) {
    Account& account = GetAccount(project);
    if (account.pending_count > 0 || !account.mutex.IsAvailable() ||
        volume.GetRuntime().Now() - account.last_use_time < volume.GetTiming().heartbeat_interval) {
      continue;
    }
    CountBranch("quota.delta_evicted");
    if (const uint32_t mark_epoch = catalog.GetMarkEpoch(project, transaction.GetEpoch())) {
      co_return co_await WriteCounter(transaction, project, mark_epoch, Usage());
    }
    AddDelta(transaction, project, -GetOwnDelta(project));
    break;
  }
  co_return Status();
}

Task<> UsageLedger::AddDeltaCapacity() {
  if (co_await session_.GetAllocator().LimitConsumedRuns(Journal::kMaxConsumedRunCount -
                                                         delta_capacity_ - 1)) {
    ++delta_capacity_;
  }
  is_adding_capacity_ = false;
}

Task<Status> UsageLedger::LoadUsageBlock(ProjectId project) {
  UsageBlockEntry entry = {GetUsageBlockKey(session_.GetMembership().GetSlotIndex(), project)};
  const auto find_or_create = [&](Transaction& transaction, const Catalog& catalog,
                                  CatalogEditor& editor) -> Task<Status> {
    const std::vector<UsageBlockEntry>& entries = catalog.GetUsageBlocks();
    if (const auto found = std::ranges::find(entries, entry.key, &UsageBlockEntry::key);
        found != entries.end()) {
      entry = *found;
      CO_RETURN_IF_ERROR(
          co_await transaction.Read<UsageRecord>(GetUsageAddress(entry.block, project)));
      co_return Status();
    }
    // An unlink on a full volume may be the slot's first change.
    CO_ASSIGN_OR_RETURN(entry.block, co_await session_.GetAllocator().AllocateRecordBlock(
                                         transaction, ReserveAccess::kVolumeReserve));
    transaction.WriteRecords(entry.block, std::vector(kSectorsPerBlock, EncodeBody(UsageRecord())));
    co_return co_await editor.PutUsageBlock(entry);
  };
  const Status status = co_await ChangeCatalog(session_, session_.GetCoverage().GetCatalogReader(),
                                               find_or_create, Visibility::kInternal);
  if (IsOutOfBlocks(status) || HasErrorCode(status, ESTALE)) {
    spdlog::warn("cannot count the changes of project {}, which will be recounted: {}", project,
                 status.error().ToString());
    const Volume& volume = session_.GetVolume();
    retry_times_[project] = volume.GetRuntime().Now() + volume.GetTiming().lease_period;
    co_return Status();
  }
  co_return status.map([&] { blocks_[entry.key] = entry.block; });
}

Task<> FreeUnusedUsageBlocks(Session& session, const Catalog& catalog) {
  const auto is_counting = [](const Catalog& current) {
    return std::ranges::any_of(current.GetProjects(), &ProjectEntry::HasUsage);
  };
  const auto free_first = [&](Transaction& transaction, const Catalog& current,
                              CatalogEditor& editor) -> Task<Status> {
    if (is_counting(current) || current.GetUsageBlocks().empty()) {
      co_return Status();
    }
    const UsageBlockEntry entry = current.GetUsageBlocks().front();
    for (size_t index = 0; index < kSectorsPerBlock; ++index) {
      CO_RETURN_IF_ERROR(co_await transaction.Read<UsageRecord>(entry.block.GetAddress(index)));
      transaction.Write(entry.block.GetAddress(index), Tombstone());
    }
    co_return co_await editor.EraseUsageBlock(entry);
  };
  for (size_t count = is_counting(catalog) ? 0 : catalog.GetUsageBlocks().size(); count > 0;
       --count) {
    if (!co_await ChangeCatalog(session, session.GetCoverage().GetCatalogReader(), free_first,
                                Visibility::kInternal)) {
      co_return;
    }
  }
}

}  // namespace diskbound
