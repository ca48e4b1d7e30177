#include "node/reclamation/queue_change_tracker.h"

#include "base/coverage.h"
#include "node/membership/grace_period.h"

namespace diskbound {
namespace {

// The second report of a grace period is the first that certainly starts within it.
constexpr size_t kEarlierReportCount = GracePeriod::kPinningHeartbeatCount - 2;
// A lookup that precedes an append allows an open until the second report after it.
static_assert(kEarlierReportCount >= 3);

// A node of release 0.4.0 awaits fewer reports of a pinning node.
bool MayUseShortGracePeriod(const SlotEntry& slot) {
  const SlotState state = slot.value.state;
  return slot.is_damaged || (slot.value.orphan_appends.number == 0 &&
                             (state == SlotState::kLive || state == SlotState::kRecovering));
}

bool MayHaveOrphans(const SlotEntry& slot) {
  const SlotState state = slot.value.state;
  return state == SlotState::kLive || state == SlotState::kRecovering ||
         slot.value.orphan_count > 0 || slot.is_damaged;
}

QueueRange GetAppendedRange(const Superblock& superblock, const OrphanAppends& earlier,
                            const OrphanAppends& later) {
  const uint64_t record_count = superblock.orphan_record_count;
  if (earlier == later) {
    return {};
  }
  return {static_cast<uint32_t>(earlier.position % record_count),
          static_cast<uint32_t>(std::min(later.position - earlier.position + 1, record_count))};
}

}  // namespace

QueueChangeTracker::Sample QueueChangeTracker::MakeSample(const SlotEntry& slot) {
  const bool is_from_sector = !slot.is_damaged && !slot.is_backup &&
                              slot.value.heartbeat_count == slot.sector_heartbeat_count;
  return is_from_sector && IsLive(slot) && slot.value.orphan_appends.number != 0
             ? Sample{slot.value.incarnation, ComputeChecksum(slot.image, 0),
                      slot.value.orphan_appends}
             : Sample();
}

std::optional<QueueRange> QueueChangeTracker::FindAppendedRange(SlotIndex index,
                                                                const Sample& current) const {
  if (samples_.size() < kEarlierReportCount || current.incarnation == kNoIncarnation ||
      held_slots_.contains(index)) {
    return std::nullopt;
  }
  // The first new heartbeat may have been prepared before the oldest sample was read.
  int heartbeat_count = 0;
  bool shows_earlier_appends = false;
  for (size_t age_index = 0; age_index < samples_.size(); ++age_index) {
    const Sample& sample = samples_[age_index][index.GetValue()];
    const Sample& next =
        age_index + 1 < samples_.size() ? samples_[age_index + 1][index.GetValue()] : current;
    if (sample.incarnation != current.incarnation) {
      return std::nullopt;
    }
    heartbeat_count += next.checksum != sample.checksum ? 1 : 0;
    shows_earlier_appends |= heartbeat_count >= 2 && !next.appends.IsRunning();
  }
  if (!shows_earlier_appends) {
    return std::nullopt;
  }
  CountBranch("orphans.queue_read_in_part");
  return GetAppendedRange(superblock_, samples_.front()[index.GetValue()].appends, current.appends);
}

std::vector<QueueRange> QueueChangeTracker::SelectRanges(const SlotTable& table) const {
  const QueueRange whole_queue = {0, superblock_.orphan_record_count};
  const bool reads_whole_queues = std::ranges::any_of(table, MayUseShortGracePeriod);
  std::vector<QueueRange> ranges;
  for (const SlotIndex index : table.GetIndexes()) {
    const std::optional<QueueRange> range =
        reads_whole_queues ? std::nullopt : FindAppendedRange(index, MakeSample(table[index]));
    ranges.push_back(MayHaveOrphans(table[index]) ? range.value_or(whole_queue) : QueueRange());
  }
  return ranges;
}

void QueueChangeTracker::RecordReport(const SlotTable& table, std::set<SlotIndex> held_slots) {
  std::ranges::transform(table, std::back_inserter(samples_.emplace_back()), MakeSample);
  if (samples_.size() > kEarlierReportCount) {
    samples_.pop_front();
  }
  held_slots_ = std::move(held_slots);
}

}  // namespace diskbound
