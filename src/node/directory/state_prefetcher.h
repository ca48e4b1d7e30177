// Reads a directory's state record beside the lookup that precedes a change of an entry. If the
// change advances the times, it can then do so in the round trip of its other intents. It affects
// speed only.
#pragma once

#include "node/transaction/transaction_runner.h"

namespace diskbound {

class StatePrefetcher {
 public:
  struct Prefetch {
    Prefetch(Runtime& runtime, bool eager)
        : start_time(runtime.Now()), is_eager(eager), finished(runtime) {}

    // Whether the change advances `state` beside its other intents.
    [[nodiscard]] bool ShouldAdvance(const Volume& volume, const DirectoryState& state) const;

    const Instant start_time;
    // Spends a compare-and-write on times that are not due, to save the later read. Set if the node
    // makes few changes, because those commands limit the rate of a busy cluster.
    const bool is_eager;
    // Set once the reader's cache has the result, unless the read has failed.
    Event finished;
  };
  using PrefetchPointer = std::shared_ptr<Prefetch>;

  // Does nothing if the change would not advance the cached times of `directory`, or if the device
  // is congested.
  void StartPrefetch(TransactionRunner& runner, InodeId directory);
  // Returns null unless a prefetch for `directory` has started within the last few round trips.
  PrefetchPointer TakePrefetch(const Volume& volume, InodeId directory);

 private:
  BoundedCache<InodeId, PrefetchPointer> prefetches_{64};
  Instant last_change_time_{};
};

}  // namespace diskbound
