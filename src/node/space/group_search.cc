#include "node/space/group_search.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

// How many records a search reads or initializes at a time.
constexpr uint64_t kRegionsPerSlice = 256;
constexpr uint64_t kGroupsPerScan = 256;
constexpr uint32_t kGroupsPerInitialization = 16;

template <typename Sequence>
void Shuffle(Runtime& runtime, Sequence& elements) {
  for (size_t count = elements.size(); count > 1; --count) {
    std::swap(elements[count - 1], elements[runtime.GenerateRandom(count)]);
  }
}

}  // namespace

Task<Result<std::vector<GroupSearch::Candidate>>> GroupSearch::Find(uint64_t block_count,
                                                                    size_t max_group_count,
                                                                    bool trusts_hints) {
  if (candidates_.empty()) {
    CO_RETURN_IF_ERROR(co_await FindCandidates(trusts_hints));
  }
  std::vector<Candidate> found;
  while (!candidates_.empty() && block_count > 0 && found.size() < max_group_count) {
    block_count -= std::min<uint64_t>(block_count, candidates_.back().free_block_count);
    found.push_back(candidates_.back());
    candidates_.pop_back();
  }
  co_return found;
}

Task<Status> GroupSearch::FindCandidates(bool trusts_hints) {
  CO_RETURN_IF_ERROR(co_await ScanQueuedRegions(trusts_hints));
  if (!candidates_.empty()) {
    co_return Status();
  }
  Volume& volume = runner_.GetVolume();
  CO_ASSIGN_OR_RETURN(group_count_, co_await ReadGroupCount(volume, group_count_));
  const uint64_t slice_count =
      (volume.GetSuperblock().GetRegionCount(group_count_) + kRegionsPerSlice - 1) /
      kRegionsPerSlice;
  const uint64_t first_slice = volume.GetRuntime().GenerateRandom() >> 1;
  for (uint64_t step = 0; step < slice_count && candidates_.empty(); ++step) {
    CO_RETURN_IF_ERROR(co_await ReadRegionSlice((first_slice + step) % slice_count, trusts_hints));
    CO_RETURN_IF_ERROR(co_await ScanQueuedRegions(trusts_hints));
  }
  co_return Status();
}

Task<Status> GroupSearch::ReadRegionSlice(uint64_t slice, bool trusts_hints) {
  const Superblock& superblock = runner_.GetVolume().GetSuperblock();
  const uint64_t first = slice * kRegionsPerSlice;
  const uint64_t count =
      std::min(kRegionsPerSlice, superblock.GetRegionCount(group_count_) - first);
  CO_ASSIGN_OR_RETURN(
      const std::vector<RecordVersionPointer> versions,
      co_await runner_.GetReader().ReadRange(superblock.GetRegionAddress(first), count));
  for (uint64_t index = 0; index < count; ++index) {
    if (const Result<Region> region = versions[index]->Decode<Region>(); !region) {
      damage_.AddSkippedRecord();
    } else if (!region->is_full || !trusts_hints) {
      regions_.push_back({first + index, *region});
    }
  }
  Shuffle(runner_.GetVolume().GetRuntime(), regions_);
  co_return Status();
}

uint64_t GroupSearch::GetGroupCount(uint64_t region) const {
  const uint64_t size = runner_.GetVolume().GetSuperblock().groups_per_region;
  return std::min(size, group_count_ - region * size);
}

Task<Status> GroupSearch::ScanQueuedRegions(bool trusts_hints) {
  const auto is_initialized = [&](const RegionEntry& region) {
    return region.record.initialized_group_count >= GetGroupCount(region.index);
  };
  while (candidates_.empty() && !regions_.empty()) {
    if (!is_initialized(regions_.front())) {
      CO_RETURN_IF_ERROR(co_await ExtendFirstRegion(/*may_skip_group=*/!trusts_hints));
      continue;
    }
    std::vector<RegionEntry> batch;
    for (uint64_t count = 0;
         count < kGroupsPerScan && !regions_.empty() && is_initialized(regions_.front());) {
      count += GetGroupCount(batch.emplace_back(regions_.front()).index);
      regions_.pop_front();
    }
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        batch, 32, [&](const RegionEntry& region) { return ScanRegion(region); }));
    // Setting and clearing `is_full` costs two transactions, so only a scan without a result sets
    // it.
    if (candidates_.empty()) {
      CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
          batch, 8, [&](const RegionEntry& region) { return MarkFull(region); }));
    }
    // Each group costs the same compare-and-writes whatever it yields, so the nearly full ones are
    // left until nothing better is found.
    size_t best_count = 0;
    for (const Candidate& candidate : candidates_) {
      best_count = std::max(best_count, candidate.free_block_count);
    }
    std::erase_if(candidates_, [&](const Candidate& candidate) {
      return candidate.free_block_count * 2 < best_count;
    });
    Shuffle(runner_.GetVolume().GetRuntime(), candidates_);
  }
  co_return Status();
}

Task<Status> GroupSearch::ExtendFirstRegion(bool may_skip_group) {
  const uint64_t region = regions_.front().index;
  Status status = co_await InitializeGroups(region, kGroupsPerInitialization);
  if (IsDamage(status)) {
    status = co_await InitializeGroups(region, 1);
  }
  if (IsDamage(status)) {
    damage_.AddSkippedRecord();
  }
  // Only in place of ENOSPC: the group stays without a record until a repair, even if the error
  // was transient.
  if (IsDamage(status) && may_skip_group) {
    CountBranch("allocator.group_left_uninitialized");
    status = co_await InitializeGroups(region, 1, /*skips_records=*/true);
  }
  const RegionEntry entry = regions_.front();
  if (IsDamage(status)) {
    regions_.pop_front();
    co_return (co_await AddCandidates(entry)).map([](size_t /*count*/) {});
  }
  if (!candidates_.empty() && entry.record.initialized_group_count >= GetGroupCount(region)) {
    std::ranges::rotate(regions_, regions_.begin() + 1);
  }
  co_return status;
}

Task<Status> GroupSearch::SetHint(uint64_t region, bool is_full) {
  const Status status = co_await SetRegionFull(runner_, region, is_full);
  co_return IsDamage(status) ? Status() : status;
}

// The first image of a group record is an intent whose two bodies are both empty groups. A delayed
// copy cannot erase later changes, because the sector never returns to its unformatted contents.
Task<Status> GroupSearch::InitializeGroups(uint64_t region, uint32_t max_count,
                                           bool skips_records) {
  const Superblock& superblock = runner_.GetVolume().GetSuperblock();
  const RecordAddress region_address = superblock.GetRegionAddress(region);
  Region record;
  std::vector<Candidate> initialized;
  CO_RETURN_IF_ERROR(co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    initialized.clear();
    // Bypass the cache: a stale `initialized_group_count` would reinitialize a corrupt group
    // record.
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer current,
                        co_await transaction.Load(region_address, /*allows_cached=*/false));
    CO_ASSIGN_OR_RETURN(record, current->Decode<Region>());
    // A peer may have skipped the damaged group already.
    const bool has_advanced =
        std::exchange(regions_.front().record, record).initialized_group_count !=
        record.initialized_group_count;
    if (record.initialized_group_count >= GetGroupCount(region) ||
        (skips_records && has_advanced)) {
      co_return Status();
    }
    const uint64_t first = region * superblock.groups_per_region + record.initialized_group_count;
    const uint64_t count =
        std::min<uint64_t>(max_count, GetGroupCount(region) - record.initialized_group_count);
    CO_ASSIGN_OR_RETURN(
        const std::vector<RecordVersionPointer> versions,
        co_await runner_.GetReader().ReadRange(superblock.GetGroupAddress(first), count));
    for (uint64_t index = skips_records ? 0 : count; index-- > 0;) {
      Group group;
      for (uint64_t bit = 0; bit < superblock.GetGroupRecordBlockCount(first + index); ++bit) {
        group.allocated.set(bit);
      }
      // An intent in an unreadable sector could never be rolled back, and would fill the journal.
      if (versions[index]->is_unreadable) {
        CO_RETURN_IF_ERROR(versions[index]->Decode<Group>());
      }
      // A record that exists is left by an aborted attempt, or the region record is out of date.
      if (!versions[index]->Is<Group>()) {
        auto blank = std::make_shared<RecordVersion>(*versions[index]);
        blank->body = EncodeBody(group);
        transaction.Lock(transaction.Add(std::move(blank), /*is_cached=*/false)->address);
      }
      initialized.push_back({first + index, GetAvailableCount(first + index, group)});
    }
    record.initialized_group_count += count;
    transaction.Write(region_address, record);
    co_return Status();
  }));
  regions_.front().record = record;
  candidates_ = std::move(initialized);
  co_return Status();
}

Task<Result<size_t>> GroupSearch::AddCandidates(const RegionEntry& region) {
  const Superblock& superblock = runner_.GetVolume().GetSuperblock();
  const uint64_t first = region.index * superblock.groups_per_region;
  const uint64_t group_count =
      std::min<uint64_t>(region.record.initialized_group_count, GetGroupCount(region.index));
  if (group_count == 0) {
    co_return 0;
  }
  CO_ASSIGN_OR_RETURN(
      const std::vector<RecordVersionPointer> versions,
      co_await runner_.GetReader().ReadRange(superblock.GetGroupAddress(first), group_count));
  size_t count = 0;
  for (uint64_t index = 0; index < versions.size(); ++index) {
    const Result<Group> group = versions[index]->Decode<Group>();
    if (!group) {
      damage_.AddSkippedRecord();
    }
    if (const uint64_t available_count =
            group && !damage_.HasGroup(first + index)
                ? GetAvailableCount(first + index, *group, damage_.GetBlocks(first + index))
                : 0;
        available_count > 0) {
      candidates_.push_back({first + index, available_count});
      ++count;
    }
  }
  co_return count;
}

Task<Status> GroupSearch::ScanRegion(const RegionEntry& region) {
  CO_ASSIGN_OR_RETURN(const size_t count, co_await AddCandidates(region));
  if (count > 0 && region.record.is_full) {
    CountBranch("allocator.region_hint_corrected");
    co_return co_await SetHint(region.index, /*is_full=*/false);
  }
  co_return Status();
}

Task<Status> GroupSearch::MarkFull(RegionEntry region) {
  if (std::exchange(region.record.is_full, true)) {
    co_return Status();
  }
  CountBranch("allocator.region_marked_full");
  CO_RETURN_IF_ERROR(co_await SetHint(region.index, /*is_full=*/true));
  // A node that frees a block looks at the hint afterwards, so one of the two sees the other.
  co_return co_await ScanRegion(region);
}

}  // namespace diskbound
