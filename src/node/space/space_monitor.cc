#include "node/space/space_monitor.h"

#include "base/concurrency.h"
#include "node/space/bitmap.h"

namespace diskbound {

SpaceSummary SpaceMonitor::SummarizeTable(const SlotTable& table) const {
  return SummarizeSpace(table, runner_.GetVolume().GetSuperblock(), group_count_,
                        membership_.GetSlotIndex(), runner_.GetJournal().GetJournal().usage);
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
