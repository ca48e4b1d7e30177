// Reads a directory's state record beside the lookup that precedes a change of an entry. If the
// times are due, the change can then advance them in the round trip of its other intents. It
// affects speed only.
#pragma once

#include "node/transaction/transaction_runner.h"

namespace diskbound {

class StatePrefetcher {
 public:
  struct Prefetch {
    explicit Prefetch(Runtime& runtime) : start_time(runtime.Now()), finished(runtime) {}

    const Instant start_time;
    // Set once the reader's cache has the result, unless the read has failed.
    Event finished;
  };
  using PrefetchPointer = std::shared_ptr<Prefetch>;

  // Does nothing if the cached times of `directory` are not due, or if the device is congested.
  void StartPrefetch(TransactionRunner& runner, InodeId directory);
  // Returns null unless a prefetch for `directory` has started within the last few round trips.
  PrefetchPointer TakePrefetch(const Volume& volume, InodeId directory);

 private:
  BoundedCache<InodeId, PrefetchPointer> prefetches_{64};
};

}  // namespace diskbound
