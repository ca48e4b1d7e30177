#include "node/space/window.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

// A transaction that consumes more runs than this writes the window records itself.
constexpr size_t kMaxLedgerRunCount = Journal::kMaxConsumedRunCount / 2;
// A background fold starts when the ledger has this many runs.
constexpr size_t kFoldRunCount = Journal::kMaxConsumedRunCount * 2 / 3;

// Returns the lowest `count` set bits of `mask`.
BlockMask SelectBits(const BlockMask& mask, uint64_t count) {
  if (mask.count() <= count) {
    return mask;
  }
  BlockMask selected;
  for (size_t bit = mask._Find_first(); count > 0; --count, bit = mask._Find_next(bit)) {
    selected.set(bit);
  }
  return selected;
}

size_t GetRunCount(const BlockMask& mask) { return (mask & ~(mask << 1)).count(); }

// `mask` must not be empty.
size_t GetMeanRunSize(const BlockMask& mask) { return mask.count() / GetRunCount(mask); }

// Returns the first bit and the length of the first run of `max_count` set bits, or else of the
// longest run. With first fit, single blocks fill the small holes.
std::pair<size_t, size_t> FindRun(const BlockMask& mask, size_t max_count) {
  size_t best_bit = 0;
  size_t best_count = 0;
  for (size_t bit = mask._Find_first(); bit < kBlocksPerGroup && best_count < max_count;) {
    size_t count = 1;
    while (count < max_count && bit + count < kBlocksPerGroup && mask[bit + count]) {
      ++count;
    }
    if (count > best_count) {
      best_bit = bit;
      best_count = count;
    }
    bit = mask._Find_next(bit + count - 1);
  }
  return {best_bit, best_count};
}

}  // namespace

AllocationWindow::AllocationWindow(TransactionRunner& runner, SlotIndex slot, DamageMap& damage)
    : runner_(runner),
      superblock_(runner.GetVolume().GetSuperblock()),
      slot_(slot),
      damage_(damage),
      segments_(superblock_.window_record_count),
      mutex_(runner.GetVolume().GetRuntime(), 1) {}

BlockMask AllocationWindow::GetUnconsumedBlocks(const Segment& segment) const {
  Window window = segment.record;
  RemoveRuns(superblock_, runner_.GetJournal().GetJournal().consumed_runs, window);
  return window.blocks;
}

uint64_t AllocationWindow::CountRuns(uint64_t max_count) const {
  uint64_t count = 0;
  for (size_t index = 0; index < segments_.size() && count < max_count; ++index) {
    const BlockMask& blocks = segments_[index].record.blocks;
    count += blocks.any() ? GetRunCount(blocks) : 0;
  }
  return std::min(count, max_count);
}

uint64_t AllocationWindow::GetSize() const {
  uint64_t size = 0;
  for (const Segment& segment : segments_) {
    size += GetUnconsumedBlocks(segment).count();
  }
  return size;
}

size_t AllocationWindow::GetUnusedRecordCount() const {
  size_t count = 0;
  for (size_t index = 0; index < segments_.size(); ++index) {
    if (!damaged_indexes_.contains(index) && GetUnconsumedBlocks(segments_[index]).none()) {
      ++count;
    }
  }
  return count;
}

std::vector<GroupSearch::Candidate> AllocationWindow::GetGroups() const {
  std::vector<GroupSearch::Candidate> groups;
  for (const Segment& segment : segments_) {
    if (segment.record.blocks.any()) {
      groups.push_back({.group = segment.record.group});
    }
  }
  return groups;
}

// Using a segment up before the next one keeps the ledger short and frees its record early. Small
// allocations go to the most fragmented group, so that deleting a large file frees whole groups.
AllocationWindow::Segment& AllocationWindow::SelectSegment(bool is_bulk) {
  const bool uses_damaged_records = free_count_ == GetUnusableCount();
  const auto is_usable = [&](const Segment& segment) {
    return segment.free.any() &&
           (uses_damaged_records || !damaged_indexes_.contains(&segment - segments_.data()));
  };
  if (!is_bulk) {
    if (!is_usable(segments_[small_cursor_])) {
      const auto get_run_size = [&](const Segment& segment) {
        return is_usable(segment) ? GetMeanRunSize(segment.free) : SIZE_MAX;
      };
      small_cursor_ = std::ranges::min_element(segments_, {}, get_run_size) - segments_.begin();
    }
    return segments_[small_cursor_];
  }
  for (size_t step = 0; step < segments_.size(); ++step) {
    if (bulk_cursor_ != small_cursor_ && is_usable(segments_[bulk_cursor_])) {
      return segments_[bulk_cursor_];
    }
    bulk_cursor_ = (bulk_cursor_ + 1) % segments_.size();
  }
  return segments_[small_cursor_];
}

BlockRun AllocationWindow::Take(uint64_t max_count, bool is_bulk) {
  CHECK(free_count_ > 0 && max_count > 0);
  Segment& segment = SelectSegment(is_bulk);
  const auto [first_bit, count] = FindRun(segment.free, max_count);
  for (size_t bit = first_bit; bit < first_bit + count; ++bit) {
    segment.free.reset(bit);
  }
  free_count_ -= count;
  return {superblock_.GetFirstBlock(segment.record.group) + first_bit,
          static_cast<uint16_t>(count)};
}

void AllocationWindow::PutBack(BlockRun run) {
  // After a revocation, even a transaction that was reported as aborted may own its blocks.
  if (runner_.GetChannel().IsRevoked()) {
    return;
  }
  Segment& segment = segments_[FindSegment(superblock_.GetGroup(run.block)).value()];
  for (BlockNumber block = run.block; block < run.GetEnd(); ++block) {
    const size_t bit = block - superblock_.GetFirstBlock(segment.record.group);
    CHECK(segment.record.blocks[bit] && !segment.free[bit]);
    segment.free.set(bit);
  }
  free_count_ += run.count;
}

std::optional<size_t> AllocationWindow::FindSegment(uint64_t group) const {
  const auto found = std::ranges::find_if(segments_, [&](const Segment& segment) {
    return segment.record.group == group && segment.record.blocks.any();
  });
  return found == segments_.end() ? std::nullopt : std::optional<size_t>(found - segments_.begin());
}

std::optional<size_t> AllocationWindow::FindUnusedRecord(
    const Edits& edits, const std::vector<GroupSearch::Candidate>& groups) const {
  // A record that `edits` empties is written anyway. One whose group is among `groups` is left for
  // that group, so that no group gets two.
  for (const auto& [index, window] : edits) {
    if (window.blocks.none() &&
        std::ranges::count(groups, window.group, &GroupSearch::Candidate::group) == 0) {
      return index;
    }
  }
  for (size_t step = 0; step < segments_.size(); ++step) {
    const size_t index = (bulk_cursor_ + step) % segments_.size();
    if (!edits.contains(index) && !damaged_indexes_.contains(index) &&
        segments_[index].record.blocks.none()) {
      return index;
    }
  }
  return std::nullopt;
}

Window& AllocationWindow::EditRecord(Edits& edits, size_t index) const {
  return edits.try_emplace(index, segments_[index].record).first->second;
}

void AllocationWindow::RemoveConsumed(std::span<const BlockRun> runs, Edits& edits) const {
  for (const BlockRun& run : runs) {
    RemoveRuns(superblock_, {&run, 1},
               EditRecord(edits, FindSegment(superblock_.GetGroup(run.block)).value()));
  }
}

bool AllocationWindow::IsInDamagedRecord(const BlockRun& run) const {
  return !damaged_indexes_.empty() &&
         damaged_indexes_.contains(FindSegment(superblock_.GetGroup(run.block)).value());
}

Task<AllocationWindow::Edits> AllocationWindow::BeginEdits(Transaction& transaction) {
  transaction.Hold(co_await mutex_.Acquire());
  Edits edits;
  // A commit with an unknown outcome revokes the channel and leaves `segments_` out of date.
  if (!runner_.GetChannel().IsRevoked()) {
    transaction.GetLedger().folded_runs = runner_.GetJournal().GetJournal().consumed_runs;
    std::erase_if(transaction.GetLedger().folded_runs,
                  [&](const BlockRun& run) { return IsInDamagedRecord(run); });
    RemoveConsumed(transaction.GetLedger().folded_runs, edits);
  }
  co_return edits;
}

Task<Status> AllocationWindow::WriteEdits(Transaction& transaction, Edits edits) {
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(edits, edits.size(), [&](auto& pair) -> Task<Status> {
        auto& [index, window] = pair;
        segments_[index].is_suspect = true;
        const RecordAddress address = superblock_.GetWindowAddress(slot_, index);
        CO_ASSIGN_OR_RETURN(const Window current, co_await transaction.Read<Window>(address));
        if (current.blocks != segments_[index].record.blocks) {
          co_return MakeError(ErrorKind::kCorruption, "the window record in sector {} changed",
                              address.sector);
        }
        window.owner = runner_.GetJournal().GetIncarnation();
        transaction.Write(address, window.blocks.any() ? window : Window());
        co_return Status();
      }));
  transaction.OnEnd([this, edits = std::move(edits)](Transaction::Ending ending) {
    if (ending == Transaction::Ending::kCommitted) {
      for (const auto& [index, window] : edits) {
        segments_[index].record = window;
        segments_[index].is_suspect = false;
      }
    }
  });
  co_return Status();
}

Task<> AllocationWindow::FoldInBackground() {
  // A transaction that finds the ledger full folds it too, and reports the error.
  const Status status = co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    co_return co_await WriteEdits(transaction, co_await BeginEdits(transaction));
  });
  if (IsDamage(status)) {
    co_await ExcludeDamagedRecords();
  }
  is_folding_ = false;
}

void AllocationWindow::ReserveLedgerRuns(Transaction& transaction, size_t count) {
  reserved_run_count_ += count;
  transaction.OnEnd(
      [this, count](Transaction::Ending /*ending*/) { reserved_run_count_ -= count; });
}

bool AllocationWindow::HasLedgerRoom(size_t count) const {
  return runner_.GetJournal().GetJournal().consumed_runs.size() + reserved_run_count_ + count <=
         Journal::kMaxConsumedRunCount;
}

Task<Status> AllocationWindow::ConsumeInRecords(Transaction& transaction, bool may_use_ledger) {
  std::vector<BlockRun>& ledger_runs = transaction.GetLedger().consumed_runs;
  const std::vector<BlockRun> runs = std::exchange(ledger_runs, {});
  Edits edits = co_await BeginEdits(transaction);
  if (runner_.GetChannel().IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  for (const BlockRun& run : runs) {
    if (IsInDamagedRecord(run) && may_use_ledger && HasLedgerRoom(1)) {
      ledger_runs.push_back(run);
      ReserveLedgerRuns(transaction, 1);
    } else {
      RemoveConsumed({&run, 1}, edits);
    }
  }
  co_return co_await WriteEdits(transaction, std::move(edits));
}

Task<Status> AllocationWindow::PrepareCommit(Transaction& transaction) {
  std::vector<BlockRun> runs;
  for (const BlockRun& run : transaction.GetLedger().consumed_runs) {
    AppendRun(superblock_, run, runs);
  }
  const size_t count = runs.size();
  if (count == 0) {
    co_return Status();
  }
  const size_t used_count = runner_.GetJournal().GetJournal().consumed_runs.size();
  transaction.GetLedger().consumed_runs = std::move(runs);
  if (count > kMaxLedgerRunCount || !HasLedgerRoom(count)) {
    CountBranch("window.consumed_without_ledger");
    co_return co_await ConsumeInRecords(transaction, /*may_use_ledger=*/true);
  }
  ReserveLedgerRuns(transaction, count);
  if (used_count >= kFoldRunCount && !std::exchange(is_folding_, true)) {
    runner_.GetChannel().GetTasks().Spawn(FoldInBackground());
  }
  co_return Status();
}

Task<Result<uint64_t>> AllocationWindow::Grow(const std::vector<GroupSearch::Candidate>& groups,
                                              uint64_t block_count, bool uses_volume_reserve) {
  const Result<uint64_t> added_count = co_await TryGrow(groups, block_count, uses_volume_reserve);
  if (!IsDamage(added_count)) {
    co_return added_count;
  }
  co_await ExcludeDamagedRecords();
  for (const GroupSearch::Candidate& candidate : groups) {
    co_await ExcludeGroupIfDamaged(candidate.group);
  }
  co_return co_await TryGrow(groups, block_count, uses_volume_reserve);
}

Task<Result<uint64_t>> AllocationWindow::TryGrow(std::vector<GroupSearch::Candidate> groups,
                                                 uint64_t block_count, bool uses_volume_reserve) {
  std::erase_if(groups, [&](const GroupSearch::Candidate& candidate) {
    // A group has at most one window record.
    if (const std::optional<size_t> index = FindSegment(candidate.group);
        index && damaged_indexes_.contains(*index)) {
      damage_.AddGroup(candidate.group);
    }
    return damage_.HasGroup(candidate.group);
  });
  uint64_t remaining_count = 0;
  CO_RETURN_IF_ERROR(co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        groups, groups.size(), [&](const auto& candidate) -> Task<Status> {
          CO_RETURN_IF_ERROR(
              co_await transaction.Load(superblock_.GetGroupAddress(candidate.group), false));
          co_return Status();
        }));
    Edits edits = co_await BeginEdits(transaction);
    std::map<size_t, BlockMask> additions;
    remaining_count = block_count;
    for (const GroupSearch::Candidate& candidate : groups) {
      const RecordAddress address = superblock_.GetGroupAddress(candidate.group);
      CO_ASSIGN_OR_RETURN(Group group, co_await transaction.Read<Group>(address));
      std::optional<size_t> index = FindSegment(candidate.group);
      index = index ? index : FindUnusedRecord(edits, groups);
      const BlockMask refused = damage_.GetBlocks(candidate.group);
      const uint64_t count =
          std::min(remaining_count, uses_volume_reserve
                                        ? kBlocksPerGroup - group.allocated.count()
                                        : GetAvailableCount(candidate.group, group, refused));
      if (!index || count == 0) {
        continue;
      }
      Window& window = EditRecord(edits, *index);
      window.group = candidate.group;
      // A block can be published and freed again before this node learns of its own commit.
      const BlockMask taken = SelectBits(~group.allocated & ~window.blocks & ~refused, count);
      remaining_count -= taken.count();
      window.blocks |= taken;
      additions[*index] = taken;
      group.allocated |= taken;
      transaction.Write(address, group);
    }
    CO_RETURN_IF_ERROR(co_await WriteEdits(transaction, std::move(edits)));
    transaction.OnEnd([this, additions](Transaction::Ending ending) {
      if (ending == Transaction::Ending::kCommitted) {
        for (const auto& [index, blocks] : additions) {
          segments_[index].free |= blocks;
          free_count_ += blocks.count();
        }
      }
    });
    co_return Status();
  }));
  co_return block_count - remaining_count;
}

Task<Result<bool>> AllocationWindow::EvictGroup(uint64_t max_block_count) {
  std::map<size_t, BlockMask> removals;
  for (size_t index = 0; index < segments_.size(); ++index) {
    const BlockMask& free = segments_[index].free;
    if (free.any() && CanFreeBlocks(index) && free.count() <= max_block_count &&
        free == GetUnconsumedBlocks(segments_[index])) {
      removals = {{index, free}};
      max_block_count = free.count();
    }
  }
  if (removals.empty()) {
    co_return false;
  }
  const Status status = co_await FreeSegmentBlocks(removals);
  if (IsDamage(status) && !CanFreeBlocks(removals.begin()->first)) {
    co_return false;
  }
  co_return status.map([] { return true; });
}

Task<Status> AllocationWindow::Shrink(uint64_t block_count) {
  constexpr size_t kMaxGroupCount = 8;
  std::vector<size_t> order;
  for (size_t index = 0; index < segments_.size(); ++index) {
    if (segments_[index].free.any() && CanFreeBlocks(index)) {
      order.push_back(index);
    }
  }
  std::ranges::sort(order, {},
                    [&](size_t index) { return std::pair(segments_[index].free.count(), index); });
  std::map<size_t, BlockMask> removals;
  for (const size_t index : order) {
    if (block_count > 0 && removals.size() < kMaxGroupCount) {
      const BlockMask& blocks = removals[index] = SelectBits(segments_[index].free, block_count);
      block_count -= blocks.count();
    }
  }
  if (removals.empty()) {
    co_return MakeError(ErrorKind::kMediumError, "every free block has a damaged record");
  }
  co_return co_await FreeSegmentBlocks(std::move(removals));
}

Task<Status> AllocationWindow::FreeSegmentBlocks(std::map<size_t, BlockMask> removals) {
  for (const auto& [index, blocks] : removals) {
    segments_[index].free &= ~blocks;
    free_count_ -= blocks.count();
  }
  const Status status = co_await FreeTakenBlocks(removals);
  if (!status && !runner_.GetChannel().IsRevoked()) {
    for (const auto& [index, blocks] : removals) {
      segments_[index].free |= blocks;
      free_count_ += blocks.count();
    }
  }
  co_return status;
}

Task<Status> AllocationWindow::FreeTakenBlocks(const std::map<size_t, BlockMask>& removals) {
  const Status status = co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    Edits edits = co_await BeginEdits(transaction);
    GroupMasks masks;
    for (const auto& [index, blocks] : removals) {
      EditRecord(edits, index).blocks &= ~blocks;
      masks[segments_[index].record.group] = blocks;
    }
    CO_RETURN_IF_ERROR(co_await FreeBlocks(runner_, transaction, std::move(masks)));
    co_return co_await WriteEdits(transaction, std::move(edits));
  });
  if (IsDamage(status)) {
    co_await ExcludeDamagedRecords();
    for (const auto& [index, blocks] : removals) {
      co_await ExcludeGroupIfDamaged(segments_[index].record.group);
    }
  }
  co_return status;
}

}  // namespace diskbound
