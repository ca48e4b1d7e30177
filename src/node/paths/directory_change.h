// The changer's side of directory keys.
#pragma once

#include "node/paths/directory_keys.h"

namespace diskbound {

// Runs a transaction that may rename or remove directories, or change their permissions.
class DirectoryChange {
 public:
  DirectoryChange(DirectoryKeys& keys, Session& session) : keys_(keys), session_(session) {}

  // Like Session::Run, but first recalls the keys of the directories that `body` adds.
  Task<Status> Run(TransactionBody body);
  // The attempt `transaction` must also write the inode `id`.
  void AddDirectory(Transaction& transaction, InodeId id);

 private:
  // Fails with kUnavailable, and adds `id` to `held_directories_`, if a node may rely on its key.
  Task<Status> CheckNoHolders(InodeId id);
  // Returns whether every peer that is listed for `id` has served a recall within a short time.
  Task<Result<bool>> HaveListedPeersReleased(InodeId id);
  void ScheduleRecall(InodeId id);
  Task<Status> RecallHeldDirectories();

  DirectoryKeys& keys_;
  Session& session_;
  // Shared with the recalls of contents keys, because a call can be deferred for only one wait.
  PendingRecalls recalls_;
  // Of the latest attempt.
  std::set<InodeId> held_directories_;
  std::set<InodeId> recalled_directories_;
  std::map<InodeId, ClaimTable::Handle> claims_;
};

}  // namespace diskbound
