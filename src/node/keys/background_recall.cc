#include "node/keys/background_recall.h"

namespace diskbound {
namespace {

Task<> RunBackgroundRecall(Session& session, Key key, std::vector<PeerHolder> holders,
                           std::shared_ptr<Event> is_served, std::shared_ptr<CallContext> context) {
  if (co_await RecallHolders(session, key, std::move(holders)).WithContext(*context)) {
    is_served->Set();
  }
}

}  // namespace

BackgroundRecall::BackgroundRecall(Session& session, Key key, std::vector<PeerHolder> holders)
    : is_served_(std::make_shared<Event>(session.GetVolume().GetRuntime())) {
  session.GetChannel().GetTasks().Spawn(
      RunBackgroundRecall(session, key, std::move(holders), is_served_, context_));
}

Task<bool> BackgroundRecall::WaitFor(Duration timeout) {
  co_await is_served_->WaitFor(timeout);
  co_return is_served_->IsSet();
}

Task<bool> RecallUnderIntent(Session& session, Key key, std::vector<PeerHolder> holders) {
  const Volume& volume = session.GetVolume();
  BackgroundRecall recall(session, key, std::move(holders));
  co_return co_await recall.WaitFor(volume.GetTiming().listed_recall_timeout +
                                    volume.GetLatency() * 32);
}

}  // namespace diskbound
