#include "testing/simulator/usage_check.h"

#include <set>

#include "base/coverage.h"

namespace diskbound {
namespace {

// Whether a file is charged to a counted project in which it has no link. Its recounts then omit
// the file, which is bug 3121.
bool HasFileOutsideItsProject(SimulatedCluster& cluster, std::vector<ProjectEntry> projects) {
  if (std::ranges::count(projects, kVolumeProject, &ProjectEntry::id) == 0) {
    projects.push_back({.root = cluster.GetRoot()});
  }
  std::map<InodeId, std::set<ProjectId>> linking_projects;
  for (const ProjectEntry& project : projects) {
    for (const auto& [path, file] :
         cluster.GetSnapshotChecker().ReadLiveFiles(project.root).value_or(SnapshotFiles())) {
      if (!S_ISDIR(file.mode) && file.link_count > 1) {
        linking_projects[file.id].insert(project.id);
      }
    }
  }
  const VolumeView view(cluster.GetLun().GetStore(), cluster.GetSuperblock());
  return std::ranges::any_of(linking_projects, [&](const auto& entry) {
    const ProjectId stored = view.ReadRecord<Inode>(entry.first.GetAddress()).value().project;
    const auto project = std::ranges::find(projects, stored, &ProjectEntry::id);
    return project != projects.end() && project->HasUsage() && !entry.second.contains(stored);
  });
}

}  // namespace

Status CheckUsageCounters(SimulatedCluster& cluster) {
  constexpr int kTimeoutLeasePeriods = 40;
  World& world = cluster.GetWorld();
  const Instant deadline = world.Now() + kTimeoutLeasePeriods * cluster.GetLeasePeriod();
  // A node may have yet to store a request, so a difference counts only if it lasts.
  for (;; world.RunFor(cluster.GetLeasePeriod())) {
    RETURN_IF_ERROR(cluster.GetStatus());
    const std::vector<ProjectEntry> projects = cluster.GetSnapshotChecker().ReadCatalog().projects;
    if (std::ranges::none_of(projects, &ProjectEntry::HasUsage)) {
      return {};
    }
    const bool is_last = world.Now() >= deadline;
    if (std::ranges::any_of(projects, &ProjectEntry::NeedsRecount)) {
      if (!is_last) {
        continue;
      }
      // A recount needs space. fsck then compares the other projects.
      if (!cluster.WasVolumeFull(world.Now() - cluster.GetLeasePeriod(), /*size=*/0)) {
        return MakeError(EPROTO, "a recount has not ended within {} lease periods",
                         kTimeoutLeasePeriods);
      }
    }
    ASSIGN_OR_RETURN(const CheckReport report, cluster.CheckVolumeCopy());
    if (report.usage_differences.empty()) {
      CountBranch("check.usage_compared");
      return {};
    }
    if (HasFileOutsideItsProject(cluster, projects)) {
      CountBranch("result.file_outside_its_project");
      return {};
    }
    if (const auto& [path, counted, found] = report.usage_differences.front(); is_last) {
      return MakeError(EPROTO, "project {} has {} blocks in {} files, but counts {} in {}", path,
                       found.block_count, found.inode_count, counted.block_count,
                       counted.inode_count);
    }
  }
}

}  // namespace diskbound
