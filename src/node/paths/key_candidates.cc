#include "node/paths/key_candidates.h"

namespace diskbound {

void KeyCandidates::RecordMiss(InodeId id, Instant now, Duration queueing_delay) {
  constexpr Duration kSaturatedDelay = std::chrono::milliseconds(3);
  constexpr size_t kMaxCandidateCount = 256;
  Row& row = rows_[Key{id}.GetRow()];
  if (row.candidates.size() >= kMaxCandidateCount) {
    row = {};
  }
  Candidate& candidate = row.candidates[id];
  candidate.miss_time = now;
  row.score += ++candidate.miss_count >= kMinMissCount ? 1 : 0;
  ++credit_;
  if (candidate.miss_count > kMinMissCount && queueing_delay < kSaturatedDelay) {
    credit_ += (kMissesPerWrite - 1) * (kSaturatedDelay - queueing_delay) / kSaturatedDelay;
  }
}

std::vector<InodeId> KeyCandidates::TakeBatch(Instant now) {
  const int64_t refill_count = (now - refill_time_) / kRefillInterval;
  refill_time_ += refill_count * kRefillInterval;
  credit_ = std::min(credit_ + refill_count * kMissesPerWrite, kMaxCredit);
  if (credit_ < kMissesPerWrite) {
    return {};
  }
  Row& row = *std::ranges::max_element(rows_, {}, &Row::score);
  if (row.score == 0) {
    return {};
  }
  credit_ -= kMissesPerWrite;
  return TakeRow(row, now);
}

std::vector<InodeId> KeyCandidates::TakeBatchForCreate(InodeId id, Instant now) {
  Row& row = rows_[Key{id}.GetRow()];
  const auto candidate = row.candidates.find(id);
  if (candidate == row.candidates.end() ||
      create_batch_time_ >= now + kMaxCreateBurstCount * kCreateBatchInterval) {
    return {};
  }
  create_batch_time_ = std::max(create_batch_time_, now) + kCreateBatchInterval;
  candidate->second = {kMinMissCount, now};
  return TakeRow(row, now);
}

std::vector<InodeId> KeyCandidates::TakeRow(Row& row, Instant now) {
  std::vector<InodeId> batch;
  for (const auto& [id, candidate] : row.candidates) {
    if (candidate.miss_count >= kMinMissCount && now - candidate.miss_time < kIdleTimeout) {
      batch.push_back(id);
    }
  }
  row = {};
  return batch;
}

}  // namespace diskbound
