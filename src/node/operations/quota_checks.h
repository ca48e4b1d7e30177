// What writes, renames and statfs do for quotas. Quotas::PrepareCommit does the rest.
#pragma once

#include "node/api/types.h"
#include "node/operations/node.h"

namespace diskbound {

// Precedes a write of `size` bytes at `offset`, or at the end, and must not hold a file's mutex.
// The result must exist until the buffer has the data. Fails with EDQUOT.
Task<Result<QuotaGate::Admission>> AdmitFileWrite(Node& node, Session& session,
                                                  std::shared_ptr<File> file,
                                                  std::optional<uint64_t> offset, size_t size);

// Precedes any growth of `file`, whose committed value is `inode`. Updates File::quota_project and
// Node::uncharged_files, and returns whether a project is charged for the file.
Task<Result<bool>> TrackWrittenFile(Node& node, Session& session, std::shared_ptr<File> file,
                                    const Inode& inode);
// Sets the element of Node::uncharged_files for such a file, and returns it.
UnchargedFile& AddUnchargedFile(Node& node, const std::shared_ptr<File>& file, const Inode& inode);
// Fails with EDQUOT unless a file for which TrackWrittenFile has returned `is_charged` may grow by
// a block in `project`. Must not hold a file's mutex.
Task<Status> CheckQuotaHasRoom(Node& node, Session& session, ProjectId project, bool is_charged);

// An orphan does not know its project, whose quota must still limit the writes through this node's
// handles. So each of these sets File::quota_project, unless the project is unknown. On a volume
// with a quota, this one fails with ESTALE if the directories that would show it have been freed.
Task<Status> AdmitWritableOpen(Node& node, Session& session, File& file, const Inode& inode);
// Likewise with ENOENT, for a file that is being created in `directory`.
Task<Status> AdmitNewFile(Node& node, Session& session, File& file, InodeId directory);
// For the file `id`, if it is open, which has no name yet or has been unlinked from `directory`.
Task<> RecordQuotaProject(Node& node, Session& session, InodeId id, InodeId directory);

// Follows the cut after `directory` has changed its project. Charges the files below it that
// satisfy HasStoredProject to the new one, which continues in the background after a short wait.
// Runs `on_success`, if it is set, once the walk has ended without an error.
Task<> TransferStoredProjects(Node& node, Session& session, InodeId directory,
                              std::function<Task<>()> on_success = {});

// Reduces `space` to the quota of the project that contains the inode `id`, if it has one.
Task<> ApplyQuota(Node& node, Session& session, InodeId id, SpaceStatistics& space);

// Starts a recount of the project of `directory`, from which a whole tree has been removed.
Task<> RecountAfterTreeRemoval(Node& node, Session& session, InodeId directory);

struct CountedTree {
  TreeCount count;
  // By project: the files that satisfy HasStoredProject.
  UsageChanges stored_usage;
  // The part of that whose links are all in the tree.
  UsageChanges exclusive_usage;
  // Whether the count was for a project with a quota, and so includes buffered writes.
  bool is_for_quota = false;
};

// Admits the directories that one rename moves between projects, and transfers their usage. That
// misses concurrent changes below them, so Quotas::PrepareCommit also requests recounts.
class DirectoryTransfers {
 public:
  DirectoryTransfers(Node& node, Session& session) : node_(node), session_(session) {}

  void BeginAttempt() { transfers_.clear(); }
  // Makes `transaction` transfer what is below the directory `id`. Fails with kLockHeld if
  // CountMissingTree must precede the next attempt.
  Task<Status> AddMove(Transaction& transaction, InodeId id, InodeId source, InodeId target);
  // Follows the last AddMove. Admits the files that satisfy HasStoredProject, which are charged
  // only after the commit. The commit hook admits the others beside them.
  Task<Status> AdmitStoredFiles(Transaction& transaction);
  [[nodiscard]] bool HasMissingTree() const { return missing_tree_.has_value(); }
  Task<Status> CountMissingTree();
  // Follows the commit. A failure is only logged.
  Task<> FinishTransfers();

 private:
  struct Transfer {
    InodeId directory;
    // Nothing stands for a removed tree.
    std::optional<ProjectId> source;
    std::optional<ProjectId> target;
    uint32_t epoch = 0;
  };

  Task<Status> FinishTransfer(Transfer transfer);

  Node& node_;
  Session& session_;
  std::map<InodeId, CountedTree> trees_;
  std::optional<InodeId> missing_tree_;
  // Whether `missing_tree_` moves into a project with a quota.
  bool is_target_limited_ = false;
  std::vector<Transfer> transfers_;
};

}  // namespace diskbound
