// The changer's side of contents keys.
#pragma once

#include "node/contents/contents_keys.h"

namespace diskbound {

class ContentsGuard {
 public:
  explicit ContentsGuard(ContentsKeys& keys) : keys_(keys) {}

  // A CommitHook. It makes the commit wait for the keys that cache the changed records.
  Task<Status> PrepareCommit(Session& session, Transaction& transaction);

  // Returns Inode::has_contents_mark for a file that gets its first name. That mark saves the first
  // walk a write, but costs a read at the file's next change. So a node that changes its new files,
  // as unzip does, leaves it out.
  [[nodiscard]] bool ShouldMarkNewFile(const Session& session) const;

 private:
  // The marked records that one transaction changes under one key.
  struct MarkedChanges {
    std::vector<RecordChange> leaves;
    std::vector<InodeId> files;
    bool has_directory_inode = false;
    bool may_have_peer_holder = false;
  };
  using ChangesByDirectory = std::map<InodeId, MarkedChanges>;

  void AddInodeChange(Session& session, const RecordChange& change, bool edits_entries,
                      ChangesByDirectory& changes);
  // Makes this node's own key of `directory` follow `changes`, or drops it.
  void UpdateOwnKey(Session& session, Transaction& transaction, InodeId directory,
                    const MarkedChanges& changes);
  // A commit check for a change of the times in `state`, a DirectoryState.
  Task<Status> CheckTimesNotCached(Session& session, const RecordVersion& state,
                                   PendingRecalls& recalls);

  ContentsKeys& keys_;
  // New files get no mark before this time.
  Instant initial_mark_time_{};
};

}  // namespace diskbound
