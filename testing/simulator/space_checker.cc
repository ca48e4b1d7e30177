#include "testing/simulator/space_checker.h"

#include "format/space_records.h"

namespace diskbound {
namespace {

// A request also needs the node's reserve of 16 blocks, and blocks for its metadata.
constexpr uint64_t kOverheadBlockCount = 32;
// The volume reserve is at most this fraction of the capacity.
constexpr uint64_t kVolumeReserveDivisor = 64;

// Returns the net number of blocks that a change of the group or region record in `sector` frees.
int64_t CountFreedBlocks(const VolumeView& before, const VolumeView& after, SectorNumber sector) {
  if (const std::optional<Group> new_group = after.ReadRecord<Group>({sector})) {
    // An unwritten group is full.
    const Group old_group = before.ReadRecord<Group>({sector}).value_or(Group{~BlockMask()});
    return static_cast<int64_t>(old_group.allocated.count() - new_group->allocated.count());
  }
  const std::optional<Region> old_region = before.ReadRecord<Region>({sector});
  const std::optional<Region> new_region = after.ReadRecord<Region>({sector});
  if (!old_region || !new_region) {
    return 0;
  }
  // The other groups were free before their initialization.
  const RegionMap initialized = ~(~RegionMap() << old_region->initialized_group_count);
  return static_cast<int64_t>(kBlocksPerGroup * ((new_region->free_groups & initialized).count() -
                                                 old_region->free_groups.count()));
}

bool ClearsPoolRecord(const VolumeView& before, const VolumeView& after, SectorNumber sector) {
  const std::optional<PoolRecord> old_pool = before.ReadRecord<PoolRecord>({sector});
  return old_pool && old_pool->owner != kNoIncarnation &&
         old_pool->owner != after.ReadRecord<PoolRecord>({sector}).value_or(PoolRecord()).owner;
}

}  // namespace

void SpaceChecker::RecordIntent(SectorNumber sector, const RecordImage& image) {
  if (HasType<Group>(image.body) || HasType<Region>(image.body) ||
      HasType<PoolRecord>(image.body)) {
    pending_sectors_.insert(sector);
  }
}

void SpaceChecker::RecordCommit(const VolumeView& after, Instant now) {
  int64_t freed_block_count = 0;
  bool clears_pool_record = false;
  for (const SectorNumber sector : pending_sectors_) {
    clears_pool_record |= ClearsPoolRecord(view_, after, sector);
    freed_block_count += CountFreedBlocks(view_, after, sector);
  }
  if (freed_block_count != 0) {
    changes_.push_back({now, freed_block_count, clears_pool_record});
  }
  if (freed_block_count > 0) {
    last_free_time_ = now;
  }
  std::erase_if(pending_sectors_, [&](SectorNumber sector) {
    const std::optional<RecordImage> image = after.ReadImage(sector);
    return !image || !image->previous_body || after.GetOutcome(image->stamp) != Outcome::kPending;
  });
}

// Nodes learn that a quarantine has ended only from its slot, which changes after the bitmap.
uint64_t SpaceChecker::CountReleasedQuarantine(const CheckReport& report) const {
  uint64_t block_count = 0;
  for (const SlotIndex index : superblock_.GetSlotIndexes()) {
    const Slot slot = view_.ReadRecord<Slot>(Superblock::GetSlotAddress(index)).value_or(Slot());
    block_count += slot.state == SlotState::kQuarantined ? slot.pool_block_count : 0;
  }
  return block_count - std::min(block_count, report.quarantined_block_count);
}

bool SpaceChecker::WasVolumeFull(const CheckReport& report, Instant start, uint64_t size) const {
  int64_t freed_count = 0;
  auto released_count = static_cast<int64_t>(CountReleasedQuarantine(report));
  int64_t max_unavailable_count = released_count;
  for (auto change = changes_.rbegin(); change != changes_.rend() && change->time >= start;
       ++change) {
    freed_count += change->freed_block_count;
    // If this change is the release, `freed_count` includes its blocks from here on.
    released_count = change->clears_pool_record ? 0 : released_count;
    max_unavailable_count = std::max(max_unavailable_count, freed_count + released_count);
  }
  return report.free_block_count <= static_cast<uint64_t>(max_unavailable_count) +
                                        report.capacity_block_count / kVolumeReserveDivisor +
                                        kOverheadBlockCount + size / kBlockSize;
}

}  // namespace diskbound
