// Recalls for which the requester waits only for a limited time.
#pragma once

#include "node/keys/recall.h"

namespace diskbound {

// Runs RecallHolders until it has returned, or this object is destroyed.
class BackgroundRecall {
 public:
  BackgroundRecall(Session& session, Key key, std::vector<PeerHolder> holders);
  BackgroundRecall(const BackgroundRecall&) = delete;
  BackgroundRecall& operator=(const BackgroundRecall&) = delete;
  ~BackgroundRecall() { context_->Cancel(); }

  // Returns whether the recall has succeeded, after at most `timeout`.
  Task<bool> WaitFor(Duration timeout);

 private:
  const std::shared_ptr<Event> is_served_;
  const std::shared_ptr<CallContext> context_ = std::make_shared<CallContext>();
};

// Returns whether `holders` have served a recall within the time for which an intent may stay
// pending. A Bloom filter or a damaged sector lists a peer even after a recall. Nobody acquires the
// key while the intent is pending, so this second recall settles it.
Task<bool> RecallUnderIntent(Session& session, Key key, std::vector<PeerHolder> holders);

}  // namespace diskbound
