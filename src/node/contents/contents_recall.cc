#include "node/contents/contents_recall.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/keys/background_recall.h"

namespace diskbound {
namespace {

// Whether `holder` had no read lease at some instant during the call, which has voided its keys.
// Only a heartbeat in the slot's own sector extends a lease.
Task<bool> HasReadLeaseEnded(Session& session, PeerHolder holder) {
  Volume& volume = session.GetVolume();
  const SlotEntry slot = session.GetMembership().GetTable()[holder.slot];
  if (slot.value.incarnation != holder.incarnation || !slot.image_time ||
      volume.GetRuntime().Now() - *slot.image_time < volume.GetTiming().read_lease_wait_time) {
    co_return false;
  }
  Sector image;
  const Status status = co_await volume.Read(Superblock::GetSlotAddress(holder.slot).sector, image);
  const bool is_unchanged = status && image == slot.image;
  co_return is_unchanged;
}

Task<Result<std::vector<PeerHolder>>> FindLeasedHolders(Session& session, Key key) {
  CO_ASSIGN_OR_RETURN(const std::vector<PeerHolder> listed, co_await FindHolders(session, key));
  std::vector<PeerHolder> holders;
  for (const PeerHolder& holder : listed) {
    if (co_await HasReadLeaseEnded(session, holder)) {
      CountBranch("contents.silent_holder_skipped");
    } else {
      holders.push_back(holder);
    }
  }
  co_return holders;
}

Task<Status> RecallLeasedHolder(Session& session, Key key, PeerHolder holder) {
  BackgroundRecall recall(session, key, {holder});
  for (Backoff backoff(session.GetVolume(), /*max_factor=*/1);;) {
    if (co_await recall.WaitFor(session.GetVolume().GetTiming().key_poll_interval)) {
      co_return Status();
    }
    if (session.IsRevoked()) {
      co_return MakeError(ErrorKind::kRevoked);
    }
    if (co_await HasReadLeaseEnded(session, holder)) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

}  // namespace

Task<Status> RecallContents(Session& session, InodeId directory) {
  const Key key = {directory, KeyKind::kContents};
  CO_ASSIGN_OR_RETURN(const std::vector<PeerHolder> holders,
                      co_await FindLeasedHolders(session, key));
  co_return co_await ForEachConcurrently(holders, holders.size(), [&](PeerHolder holder) {
    return RecallLeasedHolder(session, key, holder);
  });
}

Task<Status> CheckNoContentsHolders(Session& session, InodeId directory, PendingRecalls& recalls) {
  const Key key = {directory, KeyKind::kContents};
  CO_ASSIGN_OR_RETURN(std::vector<PeerHolder> holders, co_await FindLeasedHolders(session, key));
  bool is_released = holders.empty();
  if (!is_released && recalls.is_repeated) {
    CountBranch("contents.recalled_under_intent");
    is_released = co_await RecallUnderIntent(session, key, std::move(holders));
  }
  if (is_released) {
    co_return Status();
  }
  CountBranch("contents.change_rolled_back");
  recalls.tasks.push_back(RecallContents(session, directory));
  co_return MakeError(ErrorKind::kUnavailable);
}

}  // namespace diskbound
