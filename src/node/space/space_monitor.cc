#include "node/space/space_monitor.h"

#include "base/concurrency.h"
#include "node/space/bitmap.h"

namespace diskbound {

SpaceSummary SpaceMonitor::SummarizeTable(const SlotTable& table) const {
  return SummarizeSpace(table, runner_.GetVolume().GetSuperblock(), group_count_,
                        membership_.GetSlotIndex(), runner_.GetJournal().GetJournal().usage);
}

uint64_t SpaceMonitor::GetMinRegionCount() const {
  constexpr uint64_t kNodesPerRegion = 4;
  return membership_.GetLiveCount() / kNodesPerRegion + 1;
}

uint64_t SpaceMonitor::GetPreferredRegionCount() const {
  const Superblock& superblock = runner_.GetSuperblock();
  // Smaller regions have too few whole groups for a refill, so a search would only add reads.
  constexpr uint32_t kMinPreferredRegionSize = 16;
  if (superblock.groups_per_region < kMinPreferredRegionSize) {
    return superblock.GetRegionCount(group_count_);
  }
  const SpaceSummary summary = GetSummary();
  const uint64_t occupied_count =
      GetCapacity() - std::min(GetCapacity(), summary.free_block_count) + summary.pool_block_count;
  const uint64_t group_count = kFirstMappedGroup + occupied_count * 8 / 7 / kBlocksPerGroup;
  return std::min(std::max(group_count / superblock.groups_per_region, GetMinRegionCount()),
                  superblock.GetRegionCount(group_count_));
}

Task<Result<SpaceSummary>> SpaceMonitor::ReadSummary() {
  Volume& volume = runner_.GetVolume();
  const auto [group_count, table] = co_await WhenBoth(
      ReadGroupCount(volume, group_count_), ReadSlotTable(volume, membership_.GetTable()));
  CO_RETURN_IF_ERROR(group_count);
  CO_RETURN_IF_ERROR(table);
  group_count_ = std::max(group_count_, *group_count);
  co_return SummarizeTable(*table);
}

}  // namespace diskbound
