#include "node/projects/snapshot_maintenance.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <map>

#include "node/projects/snapshot_changes.h"

namespace diskbound {
namespace {

constexpr std::array kScheduledOrigins = {SnapshotOrigin::kHourly, SnapshotOrigin::kDaily};

size_t GetKeepCount(const ProjectEntry& project, SnapshotOrigin origin) {
  return origin == SnapshotOrigin::kHourly ? project.keep_hourly : project.keep_daily;
}

uint32_t GetPeriodNumber(SnapshotOrigin origin, int64_t wall_time) {
  const std::chrono::hours length(origin == SnapshotOrigin::kHourly ? 1 : 24);
  return static_cast<uint32_t>(std::chrono::nanoseconds(wall_time) / length);
}

auto& GetDeletedPeriod(auto& record, SnapshotOrigin origin) {
  static_assert(sizeof(DeletedPeriod::project_bits) * 8 == kMaxProjectCount);
  return origin == SnapshotOrigin::kHourly ? record.deleted_hour : record.deleted_day;
}

Task<Status> SetPeriodDeleted(Session& session, ProjectId project, SnapshotOrigin origin,
                              int64_t wall_time, bool is_deleted) {
  const uint32_t number = GetPeriodNumber(origin, wall_time);
  const auto edit = [&](EpochRecord& record) {
    DeletedPeriod& period = GetDeletedPeriod(record, origin);
    if (period.Contains(number, project) == is_deleted) {
      return false;
    }
    if (period.period_number != number) {
      period = {.period_number = number};
    }
    period.project_bits.at(project / 8) ^= 1 << project % 8;
    return true;
  };
  const Result<EpochRecord> record = co_await session.GetRunner().GetEpochGate().EditRecord(edit);
  // A deletion must work on a damaged or full LUN.
  co_return record || IsDamage(record) || HasErrorCode(record, ENOSPC)
      ? Status()
      : tl::unexpected(record.error());
}

bool HasLowestLiveSlot(const Membership& membership) {
  const SlotTable& table = membership.GetTable();
  for (SlotIndex index(0); index < membership.GetSlotIndex(); ++index) {
    if (table[index].value.state == SlotState::kLive) {
      return false;
    }
  }
  return true;
}

const SnapshotEntry* FindCompleteSnapshot(const Catalog& catalog, const ProjectEntry& project,
                                          const std::string& name) {
  const SnapshotEntry* const entry = catalog.FindSnapshot(project.id, name);
  return entry != nullptr && entry->state == SnapshotState::kComplete ? entry : nullptr;
}

const SnapshotEntry* FindNewestSnapshot(const Catalog& catalog, const ProjectEntry& project,
                                        SnapshotOrigin origin) {
  const SnapshotEntry* newest = nullptr;
  for (const SnapshotEntry& entry : catalog.GetSnapshots()) {
    if (entry.project == project.id && entry.origin == origin &&
        entry.state == SnapshotState::kComplete &&
        (newest == nullptr || entry.epoch > newest->epoch)) {
      newest = &entry;
    }
  }
  return newest;
}

class SnapshotMaintainer {
 public:
  SnapshotMaintainer(Session& session, CatalogReader& reader)
      : session_(session), reader_(reader), runtime_(session.GetVolume().GetRuntime()) {}

  Task<> Run(MaintenanceStep further_step) {
    constexpr uint64_t kHeartbeatsPerIdleRead = 10;
    Coverage& coverage = session_.GetCoverage();
    for (uint64_t count = 1; co_await session_.GetMembership().WaitForHeartbeat(); ++count) {
      const bool has_snapshots =
          coverage.GetCatalog() && !coverage.GetCatalog()->GetSnapshots().empty();
      if (!HasLowestLiveSlot(session_.GetMembership()) ||
          (!has_snapshots && count % kHeartbeatsPerIdleRead != 0) || !co_await coverage.Refresh()) {
        continue;
      }
      if (const CatalogPointer catalog = coverage.GetCatalog()) {
        co_await FinishDeletions(*catalog);
        co_await ExpireSnapshots(*catalog);
        co_await CreateDueSnapshots(*catalog);
        co_await further_step(session_, *catalog);
      }
    }
  }

 private:
  // Failures are repeated after the next heartbeat.
  Task<> FinishDeletions(const Catalog& catalog) {
    const Duration timeout = session_.GetVolume().GetTiming().max_call_time;
    std::map<BlockPointer, Instant> deadlines;
    for (const SnapshotEntry& entry : catalog.GetSnapshots()) {
      if (entry.state == SnapshotState::kDeleting) {
        std::ignore = co_await TryEraseSnapshot(session_, reader_, entry);
      } else if (catalog.FindProject(entry.project) == nullptr) {
        // A repair has dropped the page of its project, so nobody can read or delete it.
        std::ignore = co_await DeleteUnchangedSnapshot(session_, reader_, entry);
      } else if (entry.state == SnapshotState::kIncomplete) {
        const Instant deadline =
            completion_deadlines_.try_emplace(entry.retention, runtime_.Now() + timeout)
                .first->second;
        deadlines.emplace(entry.retention, deadline);
        if (runtime_.Now() >= deadline) {
          std::ignore = co_await DeleteUnchangedSnapshot(session_, reader_, entry);
        }
      }
    }
    completion_deadlines_ = std::move(deadlines);
  }

  // Counts snapshots instead of comparing times, so that a step of the clock cannot delete them.
  Task<> ExpireSnapshots(const Catalog& catalog) {
    std::map<std::pair<ProjectId, SnapshotOrigin>, size_t> newer_counts;
    const std::vector<SnapshotEntry>& snapshots = catalog.GetSnapshots();
    for (auto entry = snapshots.rbegin(); entry != snapshots.rend(); ++entry) {
      const ProjectEntry* const project = catalog.FindProject(entry->project);
      if (project == nullptr || entry->origin == SnapshotOrigin::kManual || !entry->IsVisible()) {
        continue;
      }
      const size_t keep_count = GetKeepCount(*project, entry->origin);
      const size_t newer_count = newer_counts[{entry->project, entry->origin}]++;
      if (keep_count > 0 && newer_count >= keep_count && !entry->is_held && !entry->is_send_base) {
        std::ignore = co_await DeleteUnchangedSnapshot(session_, reader_, *entry);
      }
    }
  }

  // Returns the name of the snapshot that `period` still needs, or the empty string.
  std::string FindDueName(const Catalog& catalog, const ProjectEntry& project,
                          SnapshotOrigin origin, const std::string& period) {
    if (GetKeepCount(project, origin) == 0) {
      return {};
    }
    const SnapshotEntry* const newest = FindNewestSnapshot(catalog, project, origin);
    if (newest != nullptr && newest->name.starts_with(period)) {
      return {};
    }
    const SnapshotEntry* existing = FindCompleteSnapshot(catalog, project, period);
    if (existing == nullptr) {
      return period;
    }
    if (newest == nullptr || newest->epoch <= existing->epoch) {
      return {};
    }
    // Clocks that differ by less than a heartbeat cause no second snapshot.
    if (std::exchange(repeated_periods_[{project.root, origin}], period) != period) {
      return {};
    }
    std::string name;
    for (int number = 2; existing != nullptr; ++number) {
      name = fmt::format("{}-{}", period, number);
      existing = FindCompleteSnapshot(catalog, project, name);
    }
    return name;
  }

  Task<> CreateDueSnapshots(const Catalog& catalog) {
    if (runtime_.Now() < retry_time_) {
      co_return;
    }
    const int64_t now = runtime_.GetWallTime();
    std::vector<std::pair<InodeId, SnapshotEntry>> requests;
    for (const ProjectEntry& project : catalog.GetProjects()) {
      for (const SnapshotOrigin origin : kScheduledOrigins) {
        std::string name = FindDueName(catalog, project, origin, GetScheduledName(origin, now));
        if (!name.empty()) {
          requests.emplace_back(project.root,
                                SnapshotEntry{.origin = origin, .name = std::move(name)});
        }
      }
    }
    if (requests.empty()) {
      co_return;
    }
    // A deletion that `catalog` shows has changed the record before.
    const Result<EpochRecord> record = co_await session_.GetRunner().GetEpochGate().ReadRecord();
    if (!record) {
      ReportFailure(requests.front().second, record.error());
      co_return;
    }
    std::erase_if(requests, [&](const auto& request) {
      const SnapshotOrigin origin = request.second.origin;
      return GetDeletedPeriod(*record, origin)
          .Contains(GetPeriodNumber(origin, now), catalog.FindProject(request.first)->id);
    });
    if (!requests.empty()) {
      co_await CreateScheduledSnapshots(requests);
    }
  }

  // Creates all of `requests` in one epoch, or none. Only the schedules that release 0.4.0 has
  // accepted can exceed the catalog, and then the snapshots that fit are created first.
  Task<> CreateScheduledSnapshots(SnapshotRequests requests) {
    Result<std::vector<SnapshotEntry>> entries =
        co_await BeginSnapshots(session_, reader_, requests);
    const bool has_blocks =
        session_.GetAllocator().ExpectsSpace(requests.size() + 2 * CatalogRoot::kMaxPageCount);
    for (size_t count = requests.size() / 2;
         count > 0 && has_blocks && HasErrorCode(entries, ENOSPC); count /= 2) {
      entries = co_await BeginSnapshots(session_, reader_, requests.first(count));
    }
    // The catalog has changed. The next heartbeat reads it again.
    if (HasErrorCode(entries, EEXIST) || HasErrorCode(entries, EINVAL)) {
      co_return;
    }
    Status status = entries ? Status() : tl::unexpected(entries.error());
    if (status) {
      status = co_await CompleteSnapshots(session_, reader_, *entries);
    }
    if (!status) {
      ReportFailure(requests.front().second, status.error());
    }
  }

  void ReportFailure(const SnapshotEntry& entry, const Error& error) {
    spdlog::warn("cannot create the scheduled snapshot {}: {}", entry.name, error.ToString());
    retry_time_ = runtime_.Now() + 3 * session_.GetVolume().GetTiming().lease_period;
  }

  Session& session_;
  CatalogReader& reader_;
  Runtime& runtime_;
  // By retention block: when the call that creates an incomplete snapshot has timed out.
  std::map<BlockPointer, Instant> completion_deadlines_;
  // By the project's root: the period whose name a clock that was ahead has used.
  std::map<std::pair<InodeId, SnapshotOrigin>, std::string> repeated_periods_;
  Instant retry_time_{};
};

}  // namespace

std::string GetScheduledName(SnapshotOrigin origin, int64_t wall_time) {
  return absl::FormatTime(
      origin == SnapshotOrigin::kHourly ? "hourly-%Y-%m-%d-%H" : "daily-%Y-%m-%d",
      absl::FromUnixNanos(wall_time), absl::UTCTimeZone());
}

Task<Status> SkipScheduledPeriod(Session& session, const SnapshotEntry& snapshot) {
  const int64_t now = session.GetVolume().GetRuntime().GetWallTime();
  if (std::ranges::count(kScheduledOrigins, snapshot.origin) == 0 ||
      !snapshot.name.starts_with(GetScheduledName(snapshot.origin, now))) {
    co_return Status();
  }
  co_return co_await SetPeriodDeleted(session, snapshot.project, snapshot.origin, now,
                                      /*is_deleted=*/true);
}

Task<Status> ResetScheduledPeriod(Session& session, ProjectId project, SnapshotOrigin origin) {
  return SetPeriodDeleted(session, project, origin, session.GetVolume().GetRuntime().GetWallTime(),
                          /*is_deleted=*/false);
}

Task<> MaintainSnapshots(Session& session, CatalogReader& reader, MaintenanceStep further_step) {
  SnapshotMaintainer maintainer(session, reader);
  co_await maintainer.Run(std::move(further_step));
}

}  // namespace diskbound
