#include "tools/fsck/missing_journal.h"

#include <set>

namespace diskbound {

Journal MissingJournal::BuildReplacement() const {
  if (is_exact) {
    return backup;
  }
  // What a record holds. A longer run of aborts consists of transactions that left no intent.
  constexpr size_t kMaxAbortedCount = 100;
  std::set<uint64_t> aborted;
  const auto keep_if_aborted = [&](uint64_t sequence) {
    const auto deferred = deferred_outcomes.find(sequence);
    const bool is_aborted = deferred != deferred_outcomes.end()
                                ? deferred->second == Outcome::kAborted
                                : sequence <= backup.abort_horizon;
    if (is_aborted && aborted.size() < kMaxAbortedCount) {
      aborted.insert(sequence);
    }
  };
  for (const auto& [sequence, outcome] : deferred_outcomes) {
    keep_if_aborted(sequence);
  }
  for (const uint32_t offset : backup.uncommitted_offsets) {
    keep_if_aborted(backup.last_sequence - offset);
  }
  for (uint64_t sequence = backup.abort_horizon;
       sequence > backup.last_sequence && aborted.size() < kMaxAbortedCount; --sequence) {
    keep_if_aborted(sequence);
  }
  Journal closed = {.is_closed = true,
                    .last_sequence = aborted.empty() ? INT64_MAX : *aborted.begin() + UINT32_MAX};
  for (const uint64_t sequence : aborted) {
    if (sequence <= closed.last_sequence) {
      closed.uncommitted_offsets.push_back(closed.last_sequence - sequence);
    }
  }
  return closed;
}

}  // namespace diskbound
