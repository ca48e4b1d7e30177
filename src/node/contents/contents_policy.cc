#include "node/contents/contents_policy.h"

namespace diskbound {

std::optional<ContentsPolicy::Plan> ContentsPolicy::RecordLookup(InodeId directory) {
  return RecordQuery(directory, 1, 0);
}

std::optional<ContentsPolicy::Plan> ContentsPolicy::RecordListing(InodeId directory,
                                                                  size_t entry_count) {
  return RecordQuery(directory, kListingScore, entry_count);
}

std::optional<ContentsPolicy::Plan> ContentsPolicy::RecordQuery(InodeId directory, size_t score,
                                                                size_t entry_count) {
  // Each leaf can cost a compare-and-write, so their number is bounded by the queries' own cost.
  constexpr size_t kLeavesPerScore = 16;
  constexpr size_t kListedEntriesPerLeaf = 16;
  const Instant now = volume_.GetRuntime().Now();
  Usage* const found = usages_.Find(directory);
  Usage& usage = found != nullptr ? *found : usages_.Insert(directory, {});
  if (now - std::exchange(usage.query_time, now) > volume_.GetTiming().contents_idle_timeout) {
    usage.score = usage.listed_entry_count = 0;
  }
  usage.score += score;
  usage.listed_entry_count += entry_count;
  if (usage.score < usage.required_score || now < usage.retry_time) {
    return std::nullopt;
  }
  return Plan{usage.score,
              usage.score * kLeavesPerScore + usage.listed_entry_count / kListedEntriesPerLeaf,
              usage.listed_entry_count > 0, usage.has_own_change};
}

void ContentsPolicy::RecordOwnChange(InodeId directory) {
  if (Usage* const usage = usages_.Find(directory)) {
    usage->score = usage->listed_entry_count = 0;
    // The first change can make an unsettled directory eligible.
    if (!std::exchange(usage->has_own_change, true) && usage->conflict_count == 0) {
      usage->retry_time = {};
    }
  }
}

void ContentsPolicy::RecordDrop(InodeId directory, DropReason reason) {
  constexpr int kMaxConflictCount = 8;
  Usage* const usage = usages_.Find(directory);
  if (usage == nullptr) {
    return;
  }
  const Instant now = volume_.GetRuntime().Now();
  const Duration interval = volume_.GetTiming().heartbeat_interval;
  switch (reason) {
    case DropReason::kNeutral:
      usage->score = 0;
      break;
    case DropReason::kUnsettled:
      usage->score = 0;
      usage->retry_time = now + interval;
      break;
    case DropReason::kConflict:
      if (now - usage->retry_time > interval * (1 << kMaxConflictCount)) {
        usage->conflict_count = 0;
      }
      usage->conflict_count = std::min(usage->conflict_count + 1, kMaxConflictCount);
      usage->retry_time = now + interval * (1 << usage->conflict_count);
      break;
    case DropReason::kUnprofitable:
      usage->required_score = std::max(usage->required_score, usage->score) * 4;
      break;
  }
}

}  // namespace diskbound
