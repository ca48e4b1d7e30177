// Decides which directories get keys, and when.
#pragma once

#include <map>

#include "base/runtime.h"
#include "format/key_records.h"

namespace diskbound {

// One compare-and-write stores all new keys of a row, and those commands limit the rate of
// publishing. So a row is written only for kMissesPerWrite lookups that had no key, or after
// kRefillInterval. journal/directory-keys.md has the measurements.
class KeyCandidates {
 public:
  // A directory without a lookup for this long gets no key, or loses it.
  static constexpr Duration kIdleTimeout = std::chrono::minutes(5);

  // Counts a lookup that needed a command because the directory `id` has no key. If it is in
  // repeated use, a short `queueing_delay` of compare-and-writes brings the next write forward.
  void RecordMiss(InodeId id, Instant now, Duration queueing_delay);
  void RemoveCandidate(InodeId id) { rows_[Key{id}.GetRow()].candidates.erase(id); }
  // Returns the directories of the row with the most misses, or none if no write is due.
  std::vector<InodeId> TakeBatch(Instant now);
  // Like TakeBatch for the row of `id`, in which a file is being created. The result includes `id`
  // from its first miss, because the key saves most round trips of that file's rename.
  std::vector<InodeId> TakeBatchForCreate(InodeId id, Instant now);

 private:
  static constexpr int64_t kMissesPerWrite = 64;
  static constexpr Duration kRefillInterval = std::chrono::seconds(10);
  // Lets a node acquire the keys of one deep path at once.
  static constexpr int64_t kMaxCredit = 8 * kMissesPerWrite;
  // TakeBatchForCreate has a rate limit of its own.
  static constexpr Duration kCreateBatchInterval = std::chrono::milliseconds(250);
  static constexpr int kMaxCreateBurstCount = 32;
  // One publish looks each directory of its path up three times.
  static constexpr int kMinMissCount = 3;

  struct Candidate {
    int miss_count = 0;
    Instant miss_time{};
  };
  struct Row {
    std::map<InodeId, Candidate> candidates;
    // The misses of candidates from their kMinMissCount on.
    size_t score = 0;
  };

  static std::vector<InodeId> TakeRow(Row& row, Instant now);

  std::array<Row, kKeyRowCount> rows_;
  int64_t credit_ = kMaxCredit;
  Instant refill_time_{};
  // Advances by kCreateBatchInterval for each batch of TakeBatchForCreate.
  Instant create_batch_time_{};
};

}  // namespace diskbound
