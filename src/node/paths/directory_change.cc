#include "node/paths/directory_change.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/keys/background_recall.h"

namespace diskbound {
namespace {

Task<Status> RecallDirectory(DirectoryKeys& keys, Session& session, InodeId id) {
  const Key key = {id, KeyKind::kDirectory};
  keys.RecallKey(id);
  CO_RETURN_IF_ERROR(co_await RecallKey(session, key));
  // This node may have acquired the key again while it waited for a takeover.
  keys.RecallKey(id);
  co_return Status();
}

}  // namespace

Task<Status> DirectoryChange::Run(TransactionBody body) {
  const auto attempt = [&](Transaction& transaction) -> Task<Status> {
    held_directories_.clear();
    if (Status status = co_await body(transaction); !status) {
      recalls_.tasks.clear();
      co_return status;
    }
    co_return held_directories_.empty() ? Status() : MakeError(ErrorKind::kUnavailable);
  };
  co_return co_await session_.RunWithRecalls(attempt, Visibility::kVisible, recalls_);
}

void DirectoryChange::ScheduleRecall(InodeId id) {
  if (held_directories_.empty()) {
    recalls_.tasks.push_back(RecallHeldDirectories());
  }
  held_directories_.insert(id);
}

void DirectoryChange::AddDirectory(Transaction& transaction, InodeId id) {
  // This check only saves the intents and their rollback.
  if (keys_.HasKey(id)) {
    ScheduleRecall(id);
  }
  transaction.AddCommitCheck(CheckNoHolders(id));
}

Task<Status> DirectoryChange::CheckNoHolders(InodeId id) {
  if (!keys_.HasKey(id)) {
    CO_ASSIGN_OR_RETURN(const bool is_released, co_await HaveListedPeersReleased(id));
    if (is_released) {
      co_return Status();
    }
  }
  CountBranch("directory_key.change_rolled_back");
  ScheduleRecall(id);
  co_return MakeError(ErrorKind::kUnavailable);
}

Task<Result<bool>> DirectoryChange::HaveListedPeersReleased(InodeId id) {
  const Key key = {id, KeyKind::kDirectory};
  CO_ASSIGN_OR_RETURN(std::vector<PeerHolder> holders, co_await FindHolders(session_, key));
  if (const bool is_unlisted = holders.empty();
      is_unlisted || !recalled_directories_.contains(id)) {
    co_return is_unlisted;
  }
  CountBranch("directory_key.recalled_under_intent");
  co_return co_await RecallUnderIntent(session_, key, std::move(holders));
}

Task<Status> DirectoryChange::RecallHeldDirectories() {
  for (const InodeId id : held_directories_) {
    // A claim makes every peer poll, so only a change whose first recall has failed makes one.
    if (!recalled_directories_.insert(id).second) {
      claims_[id] = session_.GetRunner().GetClaims().AddClaim(GetDirectoryClaimKey(id));
    }
  }
  co_return co_await ForEachConcurrently(
      held_directories_, held_directories_.size(),
      [this](InodeId id) { return RecallDirectory(keys_, session_, id); });
}

}  // namespace diskbound
