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

// Whether the newest snapshot of the schedule is later than `first`, and is of another period.
bool IsFollowedByOtherPeriod(const Catalog& catalog, const SnapshotEntry& first,
                             SnapshotOrigin origin) {
  const SnapshotEntry* newest = &first;
  for (const SnapshotEntry& entry : catalog.GetSnapshots()) {
    if (entry.project == first.project && entry.origin == origin && entry.epoch > newest->epoch &&
        entry.state == SnapshotState::kComplete) {
      newest = &entry;
    }
  }
  return !newest->name.starts_with(first.name);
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
  struct ScheduleState {
    // It gets no further snapshot, even if a user deletes its own.
    std::string completed_period;
    // A clock that was ahead has used its name.
    std::string repeated_period;
  };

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
      schedules_.erase({project.root, origin});
      return {};
    }
    ScheduleState& state = schedules_[{project.root, origin}];
    if (state.completed_period == period) {
      return {};
    }
    const SnapshotEntry* existing = FindCompleteSnapshot(catalog, project, period);
    if (existing == nullptr) {
      return period;
    }
    if (!IsFollowedByOtherPeriod(catalog, *existing, origin)) {
      state.completed_period = period;
      return {};
    }
    // Clocks that differ by less than a heartbeat cause no second snapshot.
    if (std::exchange(state.repeated_period, period) != period) {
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
    for (const auto& [root, entry] : co_await BeginScheduledSnapshots(requests)) {
      if (const Status status = co_await CompleteSnapshot(session_, reader_, entry); !status) {
        ReportFailure(entry, status.error());
      } else {
        schedules_[{root, entry.origin}].completed_period = GetScheduledName(entry.origin, now);
      }
    }
  }

  // Returns the root and the entry of each snapshot that it has begun. They have one epoch, unless
  // an error, such as a lack of space, prevents beginning all of `requests` together.
  Task<std::vector<std::pair<InodeId, SnapshotEntry>>> BeginScheduledSnapshots(
      SnapshotRequests requests) {
    std::vector<std::pair<InodeId, SnapshotEntry>> begun;
    if (requests.empty()) {
      co_return begun;
    }
    const auto entries = co_await BeginSnapshots(session_, reader_, requests);
    if (entries) {
      for (size_t index = 0; index < requests.size(); ++index) {
        begun.emplace_back(requests[index].first, (*entries)[index]);
      }
    } else if (HasErrorCode(entries, EEXIST) || HasErrorCode(entries, EINVAL)) {
      // The catalog has changed. The next heartbeat reads it again.
    } else if (requests.size() == 1) {
      ReportFailure(requests.front().second, entries.error());
    } else {
      for (size_t index = 0; index < requests.size(); ++index) {
        std::ranges::move(co_await BeginScheduledSnapshots(requests.subspan(index, 1)),
                          std::back_inserter(begun));
      }
    }
    co_return begun;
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
  // By the project's root.
  std::map<std::pair<InodeId, SnapshotOrigin>, ScheduleState> schedules_;
  Instant retry_time_{};
};

}  // namespace

std::string GetScheduledName(SnapshotOrigin origin, int64_t wall_time) {
  return absl::FormatTime(
      origin == SnapshotOrigin::kHourly ? "hourly-%Y-%m-%d-%H" : "daily-%Y-%m-%d",
      absl::FromUnixNanos(wall_time), absl::UTCTimeZone());
}

Task<> MaintainSnapshots(Session& session, CatalogReader& reader, MaintenanceStep further_step) {
  SnapshotMaintainer maintainer(session, reader);
  co_await maintainer.Run(std::move(further_step));
}

}  // namespace diskbound
