#include "testing/simulator/usage_check.h"

#include "base/coverage.h"

namespace diskbound {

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
    if (const auto& [path, counted, found] = report.usage_differences.front(); is_last) {
      return MakeError(EPROTO, "project {} has {} blocks in {} files, but counts {} in {}", path,
                       found.block_count, found.inode_count, counted.block_count,
                       counted.inode_count);
    }
  }
}

}  // namespace diskbound
