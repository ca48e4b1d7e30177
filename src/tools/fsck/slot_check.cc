#include "tools/fsck/slot_check.h"

#include <algorithm>

#include "format/slot_area.h"
#include "tools/fsck/key_check.h"

namespace diskbound {
namespace {

constexpr size_t kSlotConcurrency = 16;
constexpr RepairStage kSlotStage = RepairStage::kFixedRecords;
// Keeps the sum over all slots from overflowing.
constexpr int64_t kMaxUsage = int64_t{1} << 50;

bool IsPlausible(const Usage& usage) {
  const auto is_in_range = [](int64_t count) { return count > -kMaxUsage && count < kMaxUsage; };
  return is_in_range(usage.block_count) && is_in_range(usage.inode_count);
}

class SlotCheck {
 public:
  SlotCheck(Analysis& analysis, SlotIndex index)
      : analysis_(analysis),
        superblock_(analysis.superblock),
        index_(index),
        first_sector_(superblock_.GetRequestListAddress(index).sector) {}

  // `incarnations` collects the owners of all slots.
  Task<Status> Run(const RecordValue& slot_value, std::set<Incarnation>& incarnations) {
    const SectorNumber end_sector = superblock_.GetRequestListAddress(index_ + 1).sector;
    CO_ASSIGN_OR_RETURN(
        area_, co_await analysis_.reader.ReadRecords(first_sector_, end_sector - first_sector_));
    const std::optional<Slot> slot = slot_value.Decode<Slot>();
    if (slot && IsValid(*slot) &&
        (slot->incarnation == kNoIncarnation || incarnations.insert(slot->incarnation).second)) {
      slot_ = *slot;
    } else {
      ReconstructSlot(incarnations);
    }
    if (slot_.incarnation != kNoIncarnation) {
      CO_ASSIGN_OR_RETURN(journal_, co_await analysis_.reader.ReadJournal(slot_.incarnation));
      const auto& missing = analysis_.reader.GetMissingJournals();
      const bool is_guessed =
          missing.contains(slot_.incarnation) && !missing.at(slot_.incarnation).is_exact;
      analysis_.is_usage_incomplete |= is_guessed;
      if (slot_.state != SlotState::kFree && !slot_.is_quiescent &&
          (is_guessed || !journal_.uncommitted_offsets.empty())) {
        analysis_.slots_with_late_bodies.insert(index_);
      }
    }
    ReportLostWrites();
    AddUsage();
    CollectAllocationLogOrphans();
    for (uint32_t record = 0; record < superblock_.pool_record_count; ++record) {
      CollectPool(superblock_.GetPoolAddress(index_, record));
    }
    for (uint32_t record = 0; record < superblock_.orphan_record_count; ++record) {
      CollectQueuedOrphans(superblock_.GetOrphanQueueAddress(index_, record));
    }
    for (uint32_t record = 0; record < superblock_.GetOpenListCount(); ++record) {
      DecodeOrReset<OpenList>("open file list", superblock_.GetOpenListAddress(index_, record));
    }
    Bytes pin_lists(kPinListCount * kSectorSize);
    CO_RETURN_IF_ERROR(co_await analysis_.reader.ReadMetadata(
        GetPinListAddress(superblock_, index_, 0).sector, pin_lists));
    for (uint32_t list = 0; list < kPinListCount; ++list) {
      // Zeros stand for a list that has never been written.
      if (!IsZero(GetSector(pin_lists, list))) {
        CO_RETURN_IF_ERROR(
            co_await CollectPinnedOrphans(GetPinListAddress(superblock_, index_, list)));
      }
    }
    co_return Status();
  }

 private:
  template <typename Body>
  [[nodiscard]] std::optional<Body> Decode(RecordAddress address) const {
    return area_[address.sector - first_sector_].Decode<Body>();
  }

  template <typename Body>
  Body DecodeOrReset(std::string_view name, RecordAddress address) {
    std::optional<Body> body = Decode<Body>(address);
    if (!body) {
      analysis_.ReportBadRecord(fmt::format("{} of slot {}", name, index_), address);
      analysis_.AddFix(ReplaceRecord(kSlotStage, address, Body()));
    }
    return std::move(body).value_or(Body());
  }

  [[nodiscard]] bool IsValid(const Slot& slot) const {
    return slot.state <= SlotState::kQuarantined &&
           slot.incarnation < superblock_.GetEndIncarnation() &&
           (slot.incarnation != kNoIncarnation || slot.state == SlotState::kFree) &&
           IsPlausible(slot.closed_journal_usage);
  }

  // The backup and the pools tell who held the slot. Leaving the rest to a node's recovery keeps
  // them in quarantine.
  void ReconstructSlot(const std::set<Incarnation>& incarnations) {
    const RecordAddress address = Superblock::GetSlotAddress(index_);
    analysis_.ReportBadRecord(fmt::format("record of slot {}", index_), address);
    analysis_.is_usage_incomplete = true;
    if (const auto backup = Decode<SlotBackup>(GetSlotBackupAddress(superblock_, index_));
        backup && IsValid(backup->slot) && !incarnations.contains(backup->slot.incarnation)) {
      slot_ = backup->slot;
      slot_.state = slot_.state == SlotState::kLive ? SlotState::kRecovering : slot_.state;
    }
    for (uint32_t record = 0; record < superblock_.pool_record_count; ++record) {
      const std::optional<PoolRecord> pool =
          Decode<PoolRecord>(superblock_.GetPoolAddress(index_, record));
      if (pool && !GetPoolBlocks(superblock_, *pool).empty() && pool->owner > slot_.incarnation &&
          pool->owner < superblock_.GetEndIncarnation() && !incarnations.contains(pool->owner)) {
        slot_ = {.state = SlotState::kRecovering, .incarnation = pool->owner};
      }
    }
    // A slot that was never used looks the same as that of a paused node without a pool.
    if (slot_.incarnation == kNoIncarnation) {
      analysis_.slots_with_lost_pool.insert(index_);
    }
    analysis_.AddFix(ReplaceRecord(kSlotStage, address, slot_));
  }

  void ReportLostWrites() {
    if (slot_.deferred_error_count == 0) {
      return;
    }
    analysis_.Report(ProblemType::kLostWrite, kNoBlock,
                     fmt::format("the array has reported {} lost writes to an owner of slot {}",
                                 slot_.deferred_error_count, index_));
    analysis_.AddFix(EditRecord<Slot>(kSlotStage, Superblock::GetSlotAddress(index_),
                                      [](Slot& slot) { slot.deferred_error_count = 0; }));
  }

  void AddUsage() {
    analysis_.recorded_usage += slot_.closed_journal_usage;
    if (slot_.state != SlotState::kLive && slot_.state != SlotState::kRecovering) {
      return;
    }
    if (IsPlausible(journal_.usage)) {
      analysis_.recorded_usage += journal_.usage;
      return;
    }
    const RecordAddress address = superblock_.GetJournalAddress(slot_.incarnation);
    analysis_.ReportBadRecord("usage of the journal", address);
    analysis_.is_usage_incomplete = true;
    analysis_.AddFix(
        EditRecord<Journal>(kSlotStage, address, [](Journal& journal) { journal.usage = {}; }));
  }

  void CollectAllocationLogOrphans() {
    const RecordAddress address = superblock_.GetAdoptionMarkerAddress(index_);
    const std::optional<AdoptionMarker> marker = Decode<AdoptionMarker>(address);
    // A closed journal cannot be edited. Advancing the marker drops its whole allocation log, and
    // the next pass frees those orphans.
    const AdoptionMarker advanced = {slot_.incarnation};
    if (!marker ||
        (slot_.incarnation != kNoIncarnation && marker->incarnation > slot_.incarnation)) {
      analysis_.ReportBadRecord(fmt::format("adoption marker of slot {}", index_), address);
      analysis_.AddFix(ReplaceRecord(kSlotStage, address, advanced));
    } else if (marker->incarnation < slot_.incarnation) {
      for (const InodeBlock orphan : journal_.orphans) {
        analysis_.orphans.push_back(
            {orphan.block, ReplaceRecord(RepairStage::kStructure, address, advanced)});
      }
    }
  }

  void CollectQueuedOrphans(RecordAddress address) {
    for (const InodeBlock orphan : DecodeOrReset<OrphanQueue>("orphan queue", address).inodes) {
      analysis_.orphans.push_back(
          {orphan.block,
           EditRecord<OrphanQueue>(RepairStage::kStructure, address, [orphan](OrphanQueue& queue) {
             std::erase(queue.inodes, orphan);
           })});
    }
  }

  // A repair ends a list before its first bad element. The next pass frees the orphans behind that,
  // as it does those of a list whose own record is damaged.
  Task<Status> CollectPinnedOrphans(RecordAddress address) {
    RecordFix truncation = ReplaceRecord(RepairStage::kStructure, address, PinList());
    for (BlockNumber block = DecodeOrReset<PinList>("pin list", address).first_block;
         block != kNoBlock;) {
      RecordValue value;
      if (analysis_.reader.IsAllocatable(block)) {
        CO_ASSIGN_OR_RETURN(value, co_await analysis_.reader.ReadRecord(GetFirstSector(block)));
      }
      const std::optional<Inode> inode = value.Decode<Inode>(value.allocation_id);
      // The backward links also rule out a cycle.
      if (!inode || !IsPinned(*inode) || inode->pin_links.previous_sector != address.sector) {
        analysis_.Report(ProblemType::kBadOrphan, block,
                         fmt::format("a pin list of slot {} leads from sector {} to block {}, "
                                     "which holds no orphan that points back",
                                     index_, address.sector, block));
        analysis_.AddFix(std::move(truncation));
        break;
      }
      analysis_.orphans.push_back({block, std::move(truncation)});
      address = {GetFirstSector(block), value.allocation_id};
      truncation = EditRecord<Inode>(RepairStage::kStructure, address,
                                     [](Inode& last) { last.pin_links.next_block = kNoBlock; });
      block = inode->pin_links.next_block;
    }
    co_return Status();
  }

  void CollectPool(RecordAddress address) {
    if (!Decode<PoolRecord>(address)) {
      analysis_.slots_with_lost_pool.insert(index_);
    }
    auto pool = DecodeOrReset<PoolRecord>("pool record", address);
    const GroupMasks listed = GetPoolBlocks(superblock_, pool);
    if (listed.empty()) {
      return;
    }
    const uint64_t last_group = listed.rbegin()->first;
    const auto report = [&](std::string_view reason, RecordFix fix) {
      analysis_.Report(ProblemType::kBadPool, GetContainingBlock(address.sector),
                       fmt::format("the pool record of slot {} in sector {} has owner {} and "
                                   "group {}, but {}",
                                   index_, address.sector, pool.owner, last_group, reason));
      analysis_.AddFix(std::move(fix));
    };
    if (last_group >= analysis_.reader.GetGroupCount() || slot_.incarnation == kNoIncarnation) {
      analysis_.slots_with_lost_pool.insert(index_);
      report(
          slot_.incarnation == kNoIncarnation ? "the slot is unused" : "the group does not exist",
          ReplaceRecord(kSlotStage, address, PoolRecord()));
      return;
    }
    if (pool.owner != slot_.incarnation) {
      report(fmt::format("the slot has incarnation {}", slot_.incarnation),
             ReplaceRecord(kSlotStage, address,
                           PoolRecord{slot_.incarnation, pool.group, pool.blocks, pool.runs}));
    }
    if (slot_.state == SlotState::kFree) {
      report("the slot is free",
             EditRecord<Slot>(kSlotStage, Superblock::GetSlotAddress(index_), [](Slot& slot) {
               slot.state = SlotState::kQuarantined;
               slot.is_quiescent = false;
             }));
    }
    // The mask and each run are separate owners, so that an overlap is a cross-link.
    const auto add_listings = [&](const PoolRecord& part, std::optional<BlockRun> run) {
      for (const auto& [group, blocks] : GetPoolBlocks(superblock_, part, journal_.consumed_runs)) {
        analysis_.pools.push_back(
            {address, index_, {pool.owner, group, blocks}, run, slot_.state != SlotState::kLive});
      }
    };
    add_listings({.group = pool.group, .blocks = pool.blocks}, std::nullopt);
    for (const BlockRun& run : pool.runs) {
      add_listings({.runs = {run}}, run);
    }
  }

  Analysis& analysis_;
  const Superblock& superblock_;
  SlotIndex index_;
  SectorNumber first_sector_;
  std::vector<RecordValue> area_;
  Slot slot_;
  Journal journal_;
};

}  // namespace

Task<Status> CheckSlots(Analysis& analysis) {
  CO_RETURN_IF_ERROR(co_await CheckKeyRecords(analysis));
  CO_ASSIGN_OR_RETURN(
      const std::vector<RecordValue> slots,
      co_await analysis.reader.ReadRecords(kSlotTableSector, analysis.superblock.slot_count));
  std::set<Incarnation> incarnations;
  co_return co_await RunConcurrently(slots.size(), kSlotConcurrency,
                                     [&](uint64_t index) -> Task<Status> {
                                       SlotCheck check(analysis, SlotIndex(index));
                                       co_return co_await check.Run(slots[index], incarnations);
                                     });
}

void MarkPools(Analysis& analysis) {
  CheckReport& report = analysis.report;
  for (const auto& [address, slot, pool, listed_run, is_quarantined] : analysis.pools) {
    const BlockNumber first_block = analysis.superblock.GetFirstBlock(pool.group);
    const BlockMask shared = pool.blocks & (analysis.owned_blocks.GetMask(pool.group) |
                                            GetGroupRecordMask(analysis.superblock, pool.group));
    for (const BlockRun& run : ConvertToRuns(shared, first_block)) {
      analysis.MarkBlocks(run.block, run.count);
      analysis.Report(ProblemType::kCrossLinkedBlock, run.block,
                      fmt::format("blocks {} to {} are in a pool of incarnation {} and have "
                                  "another owner",
                                  run.block, run.GetEnd() - 1, pool.owner));
      // The record may have no room for the parts of a run, so the whole run is removed.
      if (listed_run) {
        analysis.slots_with_lost_pool.insert(slot);
      }
      analysis.AddFix(EditRecord<PoolRecord>(RepairStage::kStructure, address,
                                             [shared, listed_run](PoolRecord& value) {
                                               if (listed_run) {
                                                 std::erase(value.runs, *listed_run);
                                               } else {
                                                 value.blocks &= ~shared;
                                               }
                                             }));
    }
    for (const BlockRun& run : ConvertToRuns(pool.blocks & ~shared, first_block)) {
      analysis.MarkBlocks(run.block, run.count);
      (is_quarantined ? report.quarantined_block_count : report.pool_block_count) += run.count;
      (is_quarantined ? report.quarantined_runs : report.pool_runs)[pool.owner].push_back(run);
    }
  }
}

}  // namespace diskbound
