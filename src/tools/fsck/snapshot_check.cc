#include "tools/fsck/snapshot_check.h"

#include "format/reserved_records.h"
#include "format/version_records.h"
#include "tools/fsck/orphan_check.h"

namespace diskbound {
namespace {

constexpr RepairStage kListStage = RepairStage::kRetentionLists;

// A repair ends a list before its first bad node. The next pass lists the orphans behind that
// again.
Task<Status> CollectRetainedOrphans(Analysis& analysis, const SnapshotEntry& snapshot,
                                    RecordAddress address, RetentionHead head) {
  RecordFix truncation =
      ReplaceRecord(kListStage, address, RetentionHead{.is_closed = head.is_closed});
  absl::flat_hash_set<BlockNumber> visited;
  for (BlockNumber block = head.first_block; block != kNoBlock;) {
    RecordValue value;
    if (analysis.reader.IsAllocatable(block) && visited.insert(block).second) {
      CO_ASSIGN_OR_RETURN(value, co_await analysis.reader.ReadRecord(GetFirstSector(block)));
    }
    const std::optional<Inode> node = value.Decode<Inode>(value.allocation_id);
    if (!node || !node->is_retention_node) {
      analysis.Report(ProblemType::kBadOrphan, block,
                      fmt::format("a list of the snapshot {:?} leads from sector {} to block {}, "
                                  "which holds no node",
                                  snapshot.name, address.sector, block));
      analysis.AddFix(std::move(truncation));
      break;
    }
    analysis.orphans.push_back({block, std::move(truncation)});
    address = {GetFirstSector(block), value.allocation_id};
    for (const InodeBlock member : node->retention_links.members) {
      analysis.orphans.push_back(
          {member.block, EditRecord<Inode>(kListStage, address, [member](Inode& inode) {
             std::erase(inode.retention_links.members, member);
           })});
    }
    truncation = EditRecord<Inode>(kListStage, address,
                                   [](Inode& last) { last.retention_links.next_block = kNoBlock; });
    block = node->retention_links.next_block;
    // A snapshot can retain more orphans than fit in memory.
    if (constexpr size_t kMaxListingCount = 8 * kInodeConcurrency;
        analysis.orphans.size() > kMaxListingCount) {
      CO_RETURN_IF_ERROR(co_await CheckOrphans(analysis));
    }
  }
  co_return Status();
}

Task<Status> CheckRetentionBlock(Analysis& analysis, const SnapshotEntry& snapshot) {
  const BlockPointer retention = snapshot.retention;
  if (!analysis.reader.IsAllocatable(retention.block) || !analysis.MarkBlocks(retention.block)) {
    analysis.Report(ProblemType::kCrossLinkedBlock, retention.block,
                    fmt::format("the retention block {} of the snapshot {:?} has another owner",
                                retention.block, snapshot.name));
    co_return Status();
  }
  ++analysis.report.used_block_count;
  CO_ASSIGN_OR_RETURN(
      const std::vector<RecordValue> values,
      co_await analysis.reader.ReadRecords(retention.GetAddress().sector, kSectorsPerBlock));
  co_return co_await RunConcurrently(
      values.size(), values.size(), [&](uint64_t index) -> Task<Status> {
        const RecordAddress address = retention.GetAddress(index);
        if (const auto head = values[index].Decode<RetentionHead>(retention.allocation_id)) {
          co_return co_await CollectRetainedOrphans(analysis, snapshot, address, *head);
        }
        analysis.ReportBadRecord(fmt::format("list of the snapshot {:?}", snapshot.name), address);
        analysis.AddFix(
            ReplaceRecord(kListStage, address,
                          RetentionHead{.is_closed = snapshot.state == SnapshotState::kDeleting}));
        co_return Status();
      });
}

}  // namespace

Task<Status> CheckEpochRecords(Analysis& analysis) {
  // An epoch must exceed every tag, and the journals that were read may lack the latest.
  constexpr uint32_t kSkippedEpochCount = 1 << 16;
  const std::array<RecordAddress, 2> addresses = GetEpochAddresses(analysis.superblock);
  uint32_t min_epoch = analysis.reader.GetHighestEpoch();
  for (const SnapshotEntry& snapshot : analysis.snapshots) {
    min_epoch =
        std::max(min_epoch, snapshot.epoch + (snapshot.state == SnapshotState::kComplete ? 1 : 0));
  }
  std::array<std::optional<EpochRecord>, 2> records;
  for (size_t index = 0; index < records.size(); ++index) {
    CO_ASSIGN_OR_RETURN(const RecordValue value,
                        co_await analysis.reader.ReadCopy(addresses.at(index).sector));
    records.at(index) = value.Decode<EpochRecord>();
  }
  const auto& [primary, backup] = records;
  EpochRecord record = primary.value_or(backup.value_or(EpochRecord()));
  const bool is_intact =
      primary && primary->epoch >= std::max(min_epoch, backup ? backup->epoch : 0);
  if (!is_intact) {
    analysis.ReportBadRecord("epoch record", addresses.front());
    // The backup can lack a cancelled cut.
    const bool has_had_cuts =
        !backup || std::max(record.epoch, min_epoch) > 0 || !analysis.snapshots.empty();
    const uint32_t epoch =
        has_had_cuts
            ? std::max({record.epoch, min_epoch, backup ? backup->epoch : 0}) + kSkippedEpochCount
            : 0;
    record = {.epoch = epoch,
              .last_cancelled_epoch = epoch,
              .last_unlisted_epoch = epoch,
              .tree_removal_state =
                  has_had_cuts ? TreeRemovalState::kAnnounced : TreeRemovalState::kDisabled};
    analysis.AddFix(ReplaceRecord(RepairStage::kFixedRecords, addresses.front(), record));
  }
  if (!backup) {
    analysis.ReportBadRecord("backup of the epoch record", addresses.back());
  }
  if (!backup || !is_intact) {
    analysis.AddFix(ReplaceRecord(RepairStage::kFixedRecords, addresses.back(), record));
  }
  analysis.epoch = record.epoch;
  co_return Status();
}

Task<Status> CheckRetentionLists(Analysis& analysis) {
  constexpr size_t kConcurrency = 64;
  co_return co_await RunConcurrently(analysis.snapshots.size(), kConcurrency, [&](uint64_t index) {
    return CheckRetentionBlock(analysis, analysis.snapshots[index]);
  });
}

const SnapshotEntry* FindRetainingSnapshot(const Analysis& analysis, const Inode& orphan) {
  const SnapshotEntry* newest = nullptr;
  for (const SnapshotEntry& snapshot : analysis.snapshots) {
    // A copy may lead to older ones.
    if (snapshot.state != SnapshotState::kDeleting && snapshot.epoch < orphan.former_epoch &&
        (orphan.is_copy || snapshot.epoch >= orphan.birth_epoch) &&
        (orphan.former_project == kAllProjects || orphan.former_project == snapshot.project) &&
        (newest == nullptr || snapshot.epoch > newest->epoch)) {
      newest = &snapshot;
    }
  }
  return newest;
}

bool IsCoveredInterval(const Analysis& analysis, uint32_t birth_epoch, uint32_t death_epoch) {
  const Inode version = {
      .birth_epoch = birth_epoch, .former_project = kAllProjects, .former_epoch = death_epoch};
  return FindRetainingSnapshot(analysis, version) != nullptr;
}

void RetainLeakedOrphan(Analysis& analysis, InodeId id, const Inode& orphan) {
  const SnapshotEntry* const snapshot = FindRetainingSnapshot(analysis, orphan);
  // An attempt that never committed can leave a garbage inode for blocks that a file still owns.
  const bool has_owned_blocks = std::ranges::any_of(orphan.extents, [&](const Extent& extent) {
    return !analysis.reader.IsInBounds(extent) ||
           analysis.owned_blocks.ContainsAny(extent.block, extent.block_count);
  });
  if (snapshot == nullptr || !orphan.reclaim_cursor.empty()) {
    return;
  }
  if (has_owned_blocks || analysis.suspects.relisted_orphans.contains(id)) {
    if (orphan.mode != 0) {
      analysis.unlistable_orphans[id.block] = orphan;
    }
    return;
  }
  const auto next_block = std::make_shared<BlockNumber>();
  analysis.AddFix(EditRecord<RetentionHead>(
      kListStage, snapshot->retention.GetAddress(id.block.GetValue() % kSectorsPerBlock),
      [id, next_block, &suspects = analysis.suspects](RetentionHead& head) {
        suspects.relisted_orphans.insert(id);
        *next_block = std::exchange(head.first_block, id.block);
        ++head.block_count;
      }));
  analysis.AddFix(EditRecord<Inode>(kListStage, id.GetAddress(), [next_block](Inode& inode) {
    inode.pin_links = {};
    inode.is_retention_node = true;
    inode.retention_links = {*next_block};
  }));
}

}  // namespace diskbound
