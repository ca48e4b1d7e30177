#include "node/quota/count_space.h"

#include "base/coverage.h"
#include "node/projects/snapshot_changes.h"
#include "node/quota/quotas.h"
#include "node/space/root_reserve_size.h"
#include "node/versions/retention_list.h"

namespace diskbound {

bool IsOnlyRootReserveLeft(Session& session) {
  const Allocator& allocator = session.GetAllocator();
  const uint64_t reserve = GetRootReserveSize(allocator.GetCapacity());
  return reserve > 0 &&
         allocator.GetSummary().available_block_count <= reserve + kMinReleasedBlockCount;
}

Task<bool> ReleaseCountSnapshots(Session& session, uint64_t missing_block_count) {
  if (!HasCountedProject(session)) {
    co_return false;
  }
  CatalogReader& reader = session.GetCoverage().GetCatalogReader();
  const Result<CatalogPointer> catalog = co_await reader.Read();
  if (!catalog) {
    co_return false;
  }
  bool is_deleting = false;
  uint64_t retained_count = 0;
  std::vector<SnapshotEntry> retaining_snapshots;
  for (const SnapshotEntry& snapshot : (*catalog)->GetSnapshots()) {
    if (snapshot.origin != SnapshotOrigin::kRecount) {
      continue;
    }
    if (snapshot.state == SnapshotState::kDeleting) {
      is_deleting = true;
    } else if (const uint64_t count =
                   (co_await ReadRetainedBlockCount(session.GetReader(), snapshot.retention))
                       .value_or(0);
               count > 0) {
      retained_count += count;
      retaining_snapshots.push_back(snapshot);
    }
  }
  if (retained_count < std::max(missing_block_count, kMinReleasedBlockCount)) {
    co_return is_deleting;
  }
  for (const SnapshotEntry& snapshot : retaining_snapshots) {
    CountBranch("quota.recount_snapshot_released");
    is_deleting |= (co_await DeleteUnchangedSnapshot(session, reader, snapshot)).has_value();
  }
  co_return is_deleting;
}

}  // namespace diskbound
