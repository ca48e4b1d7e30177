#include "tools/fsck/space_check.h"

#include <algorithm>
#include <cstring>

#include "format/tree_removal.h"
#include "tools/fsck/name_lookup.h"
#include "tools/fsck/snapshot_check.h"

namespace diskbound {
namespace {

constexpr uint64_t kRegionsPerRead = 256;
constexpr size_t kChunkConcurrency = 8;
constexpr size_t kMaxFreeRunCount = 1 << 20;

bool HasValidMaps(const Superblock& superblock, uint64_t first_group, const Region& record) {
  const RegionMap groups = record.free_groups | record.unwritten_groups;
  for (size_t index = groups._Find_first(); index < groups.size();
       index = groups._Find_next(index)) {
    if (index >= record.initialized_group_count ||
        !IsMappedGroup(superblock, first_group + index)) {
      return false;
    }
  }
  return true;
}

// `stored` is what the sector of the mapped group at `index` holds.
std::optional<Group> ApplyRegionMaps(const RegionState& state, size_t index,
                                     std::optional<Group> stored) {
  if (state.record.unwritten_groups[index]) {
    stored = stored && stored->allocated.any() ? std::nullopt : std::optional(Group{~BlockMask()});
  }
  const bool is_full = stored && stored->allocated.all();
  if (state.record.free_groups[index]) {
    return is_full ? std::optional(Group()) : std::nullopt;
  }
  return is_full && state.is_record_damaged ? std::nullopt : stored;
}

Task<Result<RegionState>> ReadGroups(Analysis& analysis, uint64_t region,
                                     const RecordValue& region_value) {
  const uint64_t groups_per_region = analysis.superblock.groups_per_region;
  RegionState state = {.first_group = region * groups_per_region};
  state.group_count =
      std::min(groups_per_region, analysis.reader.GetGroupCount() - state.first_group);
  const std::optional<Region> record = region_value.Decode<Region>();
  state.is_record_damaged = !record || record->initialized_group_count > state.group_count ||
                            !HasValidMaps(analysis.superblock, state.first_group, *record);
  state.record = state.is_record_damaged ? Region() : *record;
  const uint64_t count =
      state.is_record_damaged ? state.group_count : record->initialized_group_count;
  if (count == 0) {
    co_return state;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<RecordValue> values,
                      co_await analysis.reader.ReadRecords(
                          analysis.superblock.GetGroupAddress(state.first_group).sector, count));
  for (const RecordValue& value : values) {
    state.groups.push_back(value.Decode<Group>());
  }
  while (state.is_record_damaged && !state.groups.empty() && !state.groups.back()) {
    state.groups.pop_back();
  }
  for (size_t index = 0; index < state.groups.size(); ++index) {
    if (IsMappedGroup(analysis.superblock, state.first_group + index)) {
      state.groups[index] = ApplyRegionMaps(state, index, state.groups[index]);
    }
  }
  co_return state;
}

class SpaceCheck {
 public:
  SpaceCheck(Analysis& analysis, TreeCheck& tree)
      : analysis_(analysis), superblock_(analysis.superblock), tree_(tree) {}

  Task<Status> Run(bool is_size_inferred) {
    CO_RETURN_IF_ERROR(co_await CompareRegions());
    if (analysis_.inconsistent_regions.empty() && !is_size_inferred) {
      co_return Status();
    }
    // A mapped group can be in use without a record, so an inferred size can exclude lost inodes.
    VolumeReader& reader = analysis_.reader;
    const uint64_t group_count = reader.GetGroupCount();
    reader.SetGroupCount(is_size_inferred ? analysis_.volume.GetMaxGroupCount() : group_count);
    CO_RETURN_IF_ERROR(co_await SearchRegions(superblock_.GetRegionCount(group_count)));
    reader.SetGroupCount(
        analysis_.owned_blocks.FindEndOfMembers(group_count, reader.GetGroupCount()));
    ReportStaleRecords();
    is_reporting_ = true;
    co_return co_await CompareRegions();
  }

 private:
  // A live record in a block that had no owner when it was read.
  struct StaleRecord {
    RecordAddress address;
    std::optional<Inode> orphan;
  };

  // The groups of one region whose bitmaps are lost.
  struct UnknownGroups {
    uint64_t first_group = 0;
    std::vector<bool> mask;
  };

  Task<Status> CompareRegions() {
    analysis_.inconsistent_regions.clear();
    analysis_.free_runs.clear();
    analysis_.report.capacity_block_count =
        superblock_.GetCapacity(analysis_.reader.GetGroupCount());
    analysis_.report.free_block_count = analysis_.report.capacity_block_count;
    analysis_.report.fragmented_block_count = 0;
    const uint64_t region_count = superblock_.GetRegionCount(analysis_.reader.GetGroupCount());
    const auto compare_chunk = [&](uint64_t chunk) -> Task<Status> {
      const uint64_t first = chunk * kRegionsPerRead;
      CO_ASSIGN_OR_RETURN(
          const std::vector<RecordValue> values,
          co_await analysis_.reader.ReadRecords(superblock_.GetRegionAddress(first).sector,
                                                std::min(kRegionsPerRead, region_count - first)));
      analysis_.ReportProgress("bitmaps");
      co_return co_await RunConcurrently(
          values.size(), kChunkConcurrency, [&](uint64_t index) -> Task<Status> {
            CO_ASSIGN_OR_RETURN(const RegionState state,
                                co_await ReadGroups(analysis_, first + index, values[index]));
            CompareRegion(first + index, state);
            co_return Status();
          });
    };
    CO_RETURN_IF_ERROR(co_await RunConcurrently((region_count - 1) / kRegionsPerRead + 1,
                                                kChunkConcurrency, compare_chunk));
    std::ranges::sort(analysis_.inconsistent_regions);
    co_return Status();
  }

  void CompareRegion(uint64_t region, const RegionState& state) {
    bool is_consistent = !state.is_record_damaged;
    if (!is_consistent && is_reporting_) {
      analysis_.ReportBadRecord(fmt::format("record of region {}", region),
                                superblock_.GetRegionAddress(region));
    }
    const uint64_t region_end = state.first_group + state.group_count;
    const uint64_t initialized_end = state.first_group + state.groups.size();
    const uint64_t used_end = analysis_.owned_blocks.FindEndOfMembers(initialized_end, region_end);
    for (uint64_t group = state.first_group; group < used_end; ++group) {
      const bool has_lost_map = state.is_record_damaged && IsMappedGroup(superblock_, group);
      std::optional<Group> record;
      if (group < initialized_end) {
        record = state.groups[group - state.first_group];
      } else if (!has_lost_map) {
        record = Group{GetGroupRecordMask(superblock_, group)};
      }
      if (is_reporting_ && !record && !has_lost_map) {
        analysis_.ReportBadRecord(fmt::format("record of group {}", group),
                                  superblock_.GetGroupAddress(group));
      }
      is_consistent = CompareGroup(group, record) && is_consistent;
    }
    for (uint64_t group = used_end; group < region_end && NeedsFreeRuns(); ++group) {
      AddFreeRuns(group, ~GetGroupRecordMask(superblock_, group));
    }
    if (!is_consistent) {
      analysis_.inconsistent_regions.push_back(region);
    }
  }

  bool CompareGroup(uint64_t group, const std::optional<Group>& record) {
    const BlockMask expected = GetExpectedMask(analysis_, group);
    const BlockMask allocated = record ? record->allocated : expected;
    const uint64_t free_count = (~(allocated | expected)).count();
    const uint64_t used_count =
        kBlocksPerGroup - free_count - superblock_.GetGroupRecordBlockCount(group);
    analysis_.report.free_block_count -= used_count;
    analysis_.report.fragmented_block_count += used_count > 0 ? free_count : 0;
    if (NeedsFreeRuns() && record) {
      AddFreeRuns(group, ~(allocated | expected));
    }
    if (is_reporting_ && analysis_.plans_repair && !analysis_.snapshots.empty()) {
      for (const BlockRun& run :
           ConvertToRuns(allocated & ~expected, superblock_.GetFirstBlock(group))) {
        analysis_.leaked_blocks.Insert(run.block, run.count);
      }
    }
    if (is_reporting_ && allocated != expected) {
      ReportRuns(ProblemType::kLeakedBlock, group, allocated & ~expected,
                 "are allocated and have no owner");
      ReportRuns(ProblemType::kUnallocatedBlock, group, expected & ~allocated,
                 "have an owner and are marked free");
    }
    return record && allocated == expected;
  }

  void ReportRuns(ProblemType type, uint64_t group, const BlockMask& mask, std::string_view text) {
    for (const BlockRun& run : ConvertToRuns(mask, superblock_.GetFirstBlock(group))) {
      analysis_.Report(type, run.block,
                       fmt::format("blocks {} to {} {}", run.block, run.GetEnd() - 1, text));
    }
  }

  [[nodiscard]] bool NeedsFreeRuns() const {
    // Copies and pages of the catalog need blocks even if no inode is detached.
    return (is_reporting_ || !analysis_.projects.empty()) && analysis_.plans_repair &&
           analysis_.free_runs.size() < kMaxFreeRunCount;
  }

  void AddFreeRuns(uint64_t group, const BlockMask& mask) {
    std::ranges::copy(ConvertToRuns(mask, superblock_.GetFirstBlock(group)),
                      std::back_inserter(analysis_.free_runs));
  }

  [[nodiscard]] bool MayMissInodes(uint64_t damaged_inode_count = 0) const {
    return analysis_.is_usage_incomplete ||
           std::cmp_greater(analysis_.recorded_usage.inode_count,
                            analysis_.GetInodeCount() + damaged_inode_count);
  }

  // The regions from `compared_region_count` on are beyond an inferred size, and have no record.
  Task<Status> SearchRegions(uint64_t compared_region_count) {
    std::vector<UnknownGroups> regions;
    for (const uint64_t region : analysis_.inconsistent_regions) {
      CO_ASSIGN_OR_RETURN(UnknownGroups groups, co_await SearchAllocatedBlocks(region));
      regions.push_back(std::move(groups));
    }
    // Free blocks can hold inodes that were written and never committed. So groups without a bitmap
    // are searched only if inodes may be missing, and what they hold does not end the search.
    if (!MayMissInodes()) {
      co_return Status();
    }
    const uint64_t compared_end = compared_region_count * superblock_.groups_per_region;
    if (const uint64_t end = analysis_.reader.GetGroupCount(); compared_end < end) {
      regions.push_back({compared_end, std::vector(end - compared_end, true)});
    }
    // This can be most of the device, but a region whose records were all overwritten cannot be
    // told from an unused one in any other way.
    for (const UnknownGroups& groups : regions) {
      CO_RETURN_IF_ERROR(co_await SearchUnknownGroups(groups));
    }
    // After a repair by release 0.4.0, a file with an entry can also name a removed directory.
    if (analysis_.has_lost_entries && MayMissInodes(analysis_.dangling_entry_count)) {
      co_return co_await tree_.CheckDetached(std::move(parentless_files_));
    }
    co_return Status();
  }

  Task<Result<UnknownGroups>> SearchAllocatedBlocks(uint64_t region) {
    CO_ASSIGN_OR_RETURN(const RegionState state, co_await ReadRegion(analysis_, region));
    const uint64_t first = state.first_group;
    UnknownGroups unknown = {first, std::vector(state.group_count, state.is_record_damaged)};
    for (size_t index = 0; index < state.groups.size(); ++index) {
      const std::optional<Group>& record = state.groups[index];
      unknown.mask[index] = !record;
      if (record) {
        CO_RETURN_IF_ERROR(co_await SearchGroup(first + index, record->allocated));
      }
    }
    co_return unknown;
  }

  Task<Status> SearchUnknownGroups(const UnknownGroups& groups) {
    std::vector<bool>& is_empty = analysis_.suspects.groups_without_records;
    is_empty.resize(analysis_.volume.GetMaxGroupCount());
    const auto search = [&](uint64_t index) -> Task<Status> {
      const uint64_t group = groups.first_group + index;
      if (!groups.mask[index] || is_empty[group]) {
        co_return Status();
      }
      CO_ASSIGN_OR_RETURN(const bool has_record, co_await HasAnyRecord(group));
      is_empty[group] = !has_record;
      analysis_.ReportProgress("groups without a bitmap");
      co_return has_record ? co_await SearchGroup(group, std::nullopt) : Status();
    };
    co_return co_await RunConcurrently(groups.mask.size(), kChunkConcurrency, search);
  }

  // Takes a fraction of the processor time of SearchGroup.
  Task<Result<bool>> HasAnyRecord(uint64_t group) {
    const SectorNumber first_sector = GetFirstSector(superblock_.GetFirstBlock(group));
    const SectorNumber end_sector = first_sector + kBlocksPerGroup * kSectorsPerBlock;
    Bytes bytes(kMaxTransferSize);
    for (SectorNumber sector = first_sector; sector < end_sector;
         sector += kMaxTransferSectorCount) {
      CO_RETURN_IF_ERROR(co_await analysis_.reader.ReadMetadata(sector, bytes));
      for (size_t index = 0; index < kMaxTransferSectorCount; ++index) {
        static constexpr Sector kZeros{};
        const std::span<const uint8_t> image = GetSector(bytes, index);
        if (std::memcmp(image.data(), kZeros.data(), kSectorSize) != 0 &&
            DecodeRecord(CopySector(image), superblock_.volume_key, sector + index)) {
          co_return true;
        }
      }
    }
    co_return false;
  }

  // A tree's removal frees most files without changing them. Moves those of `inodes` that may be
  // such files to `parentless_files_`.
  Task<Status> SeparateParentlessFiles(std::vector<std::pair<InodeId, Inode>>& inodes) {
    std::map<InodeId, bool> is_linked_by_parent;
    for (auto& element : std::exchange(inodes, {})) {
      const InodeId parent = element.second.parent;
      const bool may_be_freed =
          MayBeFreedWithParent(element.second) && analysis_.reader.IsAllocatable(parent.block);
      if (may_be_freed && !is_linked_by_parent.contains(parent)) {
        CO_ASSIGN_OR_RETURN(const Inode directory,
                            co_await ReadInodeOrDefault(analysis_.reader, parent));
        is_linked_by_parent[parent] = directory.link_count > 0;
      }
      (may_be_freed && !is_linked_by_parent[parent] ? parentless_files_ : inodes)
          .push_back(std::move(element));
    }
    co_return Status();
  }

  // `allocated` is the group's bitmap, unless that is lost.
  Task<Status> SearchGroup(uint64_t group, std::optional<BlockMask> allocated) {
    const BlockMask leaked = allocated.value_or(~BlockMask()) & ~GetExpectedMask(analysis_, group);
    const std::vector<BlockRun> runs = ConvertToRuns(leaked, superblock_.GetFirstBlock(group));
    std::vector<std::pair<InodeId, Inode>> inodes;
    CO_RETURN_IF_ERROR(
        co_await RunConcurrently(runs.size(), kBlocksPerGroup, [&](uint64_t run) -> Task<Status> {
          const SectorNumber first_sector = GetFirstSector(runs[run].block);
          CO_ASSIGN_OR_RETURN(const std::vector<RecordValue> values,
                              co_await analysis_.reader.ReadRecords(
                                  first_sector, runs[run].count * kSectorsPerBlock));
          for (size_t index = 0; index < values.size(); ++index) {
            InspectRecord(first_sector + index, values[index], inodes);
          }
          co_return Status();
        }));
    analysis_.ReportProgress("leaked blocks");
    if (!allocated) {
      CO_RETURN_IF_ERROR(co_await SeparateParentlessFiles(inodes));
    }
    const Semaphore::Permit permit = co_await tree_mutex_.Acquire();
    co_return co_await tree_.CheckDetached(std::move(inodes));
  }

  void InspectRecord(SectorNumber sector, const RecordValue& value,
                     std::vector<std::pair<InodeId, Inode>>& inodes) {
    if (value.body.empty() || HasType<Tombstone>(value.body)) {
      return;
    }
    const std::optional<Inode> inode =
        GetIndexInBlock(sector) == 0 ? DecodeBody<Inode>(value.body) : std::nullopt;
    if (inode && inode->link_count > 0) {
      inodes.emplace_back(InodeId{GetContainingBlock(sector), value.allocation_id}, *inode);
      return;
    }
    stale_records_.push_back({{sector, value.allocation_id}, inode});
    if (analysis_.plans_repair) {
      for (DirectoryEntry& entry :
           DecodeBody<LeafBucket>(value.body).value_or(LeafBucket()).entries) {
        analysis_.suspects.former_names[entry.inode] = std::move(entry.name);
      }
    }
  }

  void ReportStaleRecords() {
    for (const auto& [address, orphan] : stale_records_) {
      const BlockNumber block = GetContainingBlock(address.sector);
      if (analysis_.owned_blocks.ContainsAny(block)) {
        continue;
      }
      if (orphan) {
        RetainLeakedOrphan(analysis_, {block, address.allocation_id}, *orphan);
        analysis_.Report(ProblemType::kLeakedInode,
                         PathNode(nullptr, "", {block, address.allocation_id}),
                         "it has no links and is not listed as an orphan");
      }
      // Without a tag, a snapshot would read the tombstone of a bucket as an empty leaf.
      RecordFix fix = ReplaceRecord(RepairStage::kAccounting, address, Tombstone());
      fix.tag = {.epoch = analysis_.epoch};
      analysis_.AddFix(std::move(fix));
    }
  }

  Analysis& analysis_;
  const Superblock& superblock_;
  TreeCheck& tree_;
  Semaphore tree_mutex_{analysis_.volume.runtime, 1};
  bool is_reporting_ = false;
  std::vector<StaleRecord> stale_records_;
  std::vector<std::pair<InodeId, Inode>> parentless_files_;
};

}  // namespace

Task<Result<RegionState>> ReadRegion(Analysis& analysis, uint64_t region) {
  CO_ASSIGN_OR_RETURN(
      const RecordValue value,
      co_await analysis.reader.ReadRecord(analysis.superblock.GetRegionAddress(region).sector));
  co_return co_await ReadGroups(analysis, region, value);
}

BlockMask GetExpectedMask(const Analysis& analysis, uint64_t group) {
  return analysis.owned_blocks.GetMask(group) | GetGroupRecordMask(analysis.superblock, group);
}

Task<Status> CheckSpace(Analysis& analysis, TreeCheck& tree, bool is_size_inferred) {
  SpaceCheck check(analysis, tree);
  co_return co_await check.Run(is_size_inferred);
}

}  // namespace diskbound
