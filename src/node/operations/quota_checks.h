// What writes, renames and statfs do for quotas. Quotas::PrepareCommit does the rest.
#pragma once

#include "node/api/types.h"
#include "node/operations/node.h"

namespace diskbound {

// Returns an upper bound of the blocks that this node's accepted writes add to `project`.
int64_t CountBufferedBlocks(Node& node, ProjectId project);

// Precedes a write of `size` bytes at `offset`, or at the end, and must not hold a file's mutex.
// The result must exist until the buffer has the data. Fails with EDQUOT.
Task<Result<QuotaGate::Admission>> AdmitFileWrite(Node& node, Session& session,
                                                  std::shared_ptr<File> file,
                                                  std::optional<uint64_t> offset, size_t size);

// Follows the unlink of the inode `id` from `directory`. An orphan does not know its project, whose
// quota must still limit the writes through this node's handles.
Task<> RetainQuotaProject(Node& node, Session& session, InodeId id, InodeId directory);

// Charges the files below `directory` that satisfy HasStoredProject to `project`. Stops after about
// 100,000 files.
Task<Status> TransferStoredProjects(Node& node, Session& session, InodeId directory,
                                    ProjectId project);

// Reduces `space` to the quota of the project that contains the inode `id`, if it has one.
Task<> ApplyQuota(Node& node, Session& session, InodeId id, SpaceStatistics& space);

// Follows the removal of a whole tree from `directory`. A failure is only logged.
Task<> RecountAfterTreeRemoval(Node& node, Session& session, InodeId directory);

// Transfers the usage of the directories that one rename moves between projects.
class DirectoryTransfers {
 public:
  DirectoryTransfers(Node& node, Session& session) : node_(node), session_(session) {}

  void BeginAttempt() { transfers_.clear(); }
  // Makes `transaction` transfer what is below the directory `id`. Fails with kLockHeld if
  // CountMissingTree must precede the next attempt.
  Task<Status> AddMove(Transaction& transaction, InodeId id, InodeId source, InodeId target);
  [[nodiscard]] bool HasMissingTree() const { return missing_tree_.has_value(); }
  Task<Status> CountMissingTree();
  // Follows the commit. A failure leaves the usage inexact, and is only logged.
  Task<> FinishTransfers();

 private:
  struct CountedTree {
    TreeCount count;
    std::vector<InodeId> stored_project_files;
  };
  struct Transfer {
    InodeId directory;
    ProjectId source = kVolumeProject;
    ProjectId target = kVolumeProject;
    uint32_t epoch = 0;
  };

  Task<Status> FinishTransfer(Transfer transfer);

  Node& node_;
  Session& session_;
  std::map<InodeId, CountedTree> trees_;
  std::optional<InodeId> missing_tree_;
  std::vector<Transfer> transfers_;
};

}  // namespace diskbound
