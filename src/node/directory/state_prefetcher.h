// Reads a directory's state record beside the lookup that precedes a change of an entry. If the
// times are due, the change can then advance them in the round trip of its other intents. It
// affects speed only.
#pragma once

#include "node/transaction/transaction_runner.h"

namespace diskbound {

class StatePrefetcher {
 public:
  struct Prefetch {
    Prefetch(Runtime& runtime, bool eager)
        : start_time(runtime.Now()), is_eager(eager), finished(runtime) {}

    const Instant start_time;
    // The change may also advance times that are not due.
    const bool is_eager;
    // Set once the reader's cache has the result, unless the read has failed.
    Event finished;
  };
  using PrefetchPointer = std::shared_ptr<Prefetch>;

  // Does nothing if the device is congested or, unless `is_eager`, if the cached times of
  // `directory` are not due.
  void StartPrefetch(TransactionRunner& runner, InodeId directory, bool is_eager);
  // Returns null unless a prefetch for `directory` has started within the last few round trips.
  PrefetchPointer TakePrefetch(const Volume& volume, InodeId directory);

 private:
  BoundedCache<InodeId, PrefetchPointer> prefetches_{64};
};

}  // namespace diskbound
