#include "node/projects/catalog_limits.h"

#include <set>

#include "format/usage_records.h"
#include "format/version_records.h"

namespace diskbound {
namespace {

// The instants beyond kMaxSnapshotEpochCount: for schedules whose share the bases of backups have
// taken, which are never refused, and for recounts.
constexpr size_t kSpareScheduleEpochCount = 16;
constexpr size_t kMaxRecountEpochCount = 24;
static_assert(kMaxSnapshotEpochCount + kSpareScheduleEpochCount + kMaxRecountEpochCount <
              RecordCopy::kMaxOlderCopyCount);
constexpr size_t kReservedRecountEntryCount = 24;
// No entry spans two pages, so the end of a page may be unusable.
constexpr size_t kUsableCatalogSize = CatalogRoot::kMaxPageCount * (kBlockSize - 64);

// What the entries of a catalog need once every schedule is at its peak.
struct CatalogDemand {
  size_t snapshot_count = 0;
  size_t epoch_count = 0;
  // With the usage blocks of all slots, and the snapshots of recounts.
  size_t byte_count = 0;
};

template <typename Entry>
size_t GetEntrySize(const Entry& entry) {
  Bytes bytes;
  Encoder encoder(bytes);
  encoder(entry);
  return bytes.size();
}

bool IsRecountSnapshot(const SnapshotEntry& entry) {
  return entry.origin == SnapshotOrigin::kRecount;
}

// Whether a schedule of `projects` will delete `entry`.
bool IsExpiring(const std::vector<ProjectEntry>& projects, const SnapshotEntry& entry) {
  if (entry.origin == SnapshotOrigin::kManual || entry.is_held || entry.is_send_base) {
    return false;
  }
  const auto project = std::ranges::find(projects, entry.project, &ProjectEntry::id);
  return project == projects.end() ||
         (entry.origin == SnapshotOrigin::kHourly ? project->keep_hourly : project->keep_daily) > 0;
}

CatalogDemand ComputeDemand(const Superblock& superblock, const std::vector<ProjectEntry>& projects,
                            const std::vector<SnapshotEntry>& snapshots) {
  CatalogDemand demand;
  std::set<uint16_t> usage_keys;
  uint16_t max_keep_hourly = 0;
  uint16_t max_keep_daily = 0;
  for (const ProjectEntry& project : projects) {
    demand.snapshot_count +=
        GetPeakSnapshotCount(project.keep_hourly) + GetPeakSnapshotCount(project.keep_daily);
    demand.byte_count += GetEntrySize(project);
    max_keep_hourly = std::max(max_keep_hourly, project.keep_hourly);
    max_keep_daily = std::max(max_keep_daily, project.keep_daily);
    usage_keys.insert(GetUsageBlockKey(SlotIndex(0), project.id));
  }
  const size_t recount_count = std::ranges::count_if(snapshots, IsRecountSnapshot);
  demand.byte_count +=
      demand.snapshot_count * GetEntrySize(SnapshotEntry{.name = "hourly-YYYY-MM-DD-HH"}) +
      usage_keys.size() * superblock.slot_count * GetEntrySize(UsageBlockEntry()) +
      std::max(recount_count, kReservedRecountEntryCount) *
          GetEntrySize(SnapshotEntry{.name = std::string(kRecountSnapshotName)});
  std::set<uint32_t> epochs;
  for (const SnapshotEntry& entry : snapshots) {
    if (IsRecountSnapshot(entry) || IsExpiring(projects, entry)) {
      continue;
    }
    ++demand.snapshot_count;
    demand.byte_count += GetEntrySize(entry);
    if (entry.state != SnapshotState::kDeleting) {
      epochs.insert(entry.epoch);
    }
  }
  demand.epoch_count =
      epochs.size() + GetPeakSnapshotCount(max_keep_hourly) + GetPeakSnapshotCount(max_keep_daily);
  return demand;
}

// Only what the change increases must be within its limit: release 0.4.0 reserved no shares.
Status CheckDemand(const Superblock& superblock, const Catalog& catalog, CatalogDemand demand) {
  const CatalogDemand previous =
      ComputeDemand(superblock, catalog.GetProjects(), catalog.GetSnapshots());
  if (demand.epoch_count > std::max(previous.epoch_count, kMaxSnapshotEpochCount) ||
      demand.snapshot_count > std::max(previous.snapshot_count, kMaxSnapshotCount)) {
    return MakeError(ENOSPC,
                     "the snapshots and schedules of all projects would need {} snapshots of {} "
                     "instants; the limits are {} and {}",
                     demand.snapshot_count, demand.epoch_count, kMaxSnapshotCount,
                     kMaxSnapshotEpochCount);
  }
  if (demand.byte_count > std::max(previous.byte_count, kUsableCatalogSize)) {
    return MakeError(ENOSPC,
                     "the catalog is full: its {} projects, their snapshots and schedules, and the "
                     "usage counters of {} slots would need {} of {} bytes",
                     catalog.GetProjects().size(), superblock.slot_count, demand.byte_count,
                     kUsableCatalogSize);
  }
  return {};
}

// Counts the instants of those `snapshots` that are of the same class as `entry`: recounts, or not.
size_t CountEpochs(const std::vector<SnapshotEntry>& snapshots, const SnapshotEntry& entry) {
  std::set<uint32_t> epochs;
  for (const SnapshotEntry& other : snapshots) {
    if (other.state != SnapshotState::kDeleting &&
        IsRecountSnapshot(other) == IsRecountSnapshot(entry)) {
      epochs.insert(other.epoch);
    }
  }
  return epochs.size();
}

template <typename Entry>
std::vector<Entry> PutEntry(std::vector<Entry> entries, uint16_t Entry::* key, const Entry& entry) {
  std::erase_if(entries, [&](const Entry& other) { return other.*key == entry.*key; });
  entries.push_back(entry);
  return entries;
}

}  // namespace

Status CheckCatalogLimits(const Superblock& superblock, const Catalog& catalog,
                          const ProjectEntry& entry) {
  if (const ProjectEntry* const stored = catalog.FindProject(entry.id);
      stored != nullptr && entry.keep_hourly <= stored->keep_hourly &&
      entry.keep_daily <= stored->keep_daily) {
    return {};
  }
  const auto projects = PutEntry(catalog.GetProjects(), &ProjectEntry::id, entry);
  return CheckDemand(superblock, catalog,
                     ComputeDemand(superblock, projects, catalog.GetSnapshots()));
}

Status CheckCatalogLimits(const Superblock& superblock, const Catalog& catalog,
                          const SnapshotEntry& entry) {
  return CheckCatalogLimits(superblock, catalog, std::span(&entry, 1));
}

Status CheckCatalogLimits(const Superblock& superblock, const Catalog& catalog,
                          std::span<const SnapshotEntry> entries) {
  std::vector<SnapshotEntry> snapshots = catalog.GetSnapshots();
  for (const SnapshotEntry& entry : entries) {
    snapshots = PutEntry(std::move(snapshots), &SnapshotEntry::index, entry);
  }
  Status status =
      CheckDemand(superblock, catalog, ComputeDemand(superblock, catalog.GetProjects(), snapshots));
  const size_t epoch_count = CountEpochs(snapshots, entries.front());
  if (IsRecountSnapshot(entries.front())) {
    return status && epoch_count <= kMaxRecountEpochCount
               ? Status()
               : MakeError(EAGAIN, "too many recounts are running");
  }
  if (status && epoch_count > kMaxSnapshotEpochCount + kSpareScheduleEpochCount) {
    return MakeError(ENOSPC, "the volume has snapshots of {} instants; the limit is {}",
                     epoch_count - 1, kMaxSnapshotEpochCount);
  }
  return status;
}

}  // namespace diskbound
