// A temporary owner for written blocks that do not fit in the pool together.
#pragma once

#include "node/file/data_reader.h"
#include "node/session/garbage_inode.h"

namespace diskbound {

// The pool holds a limited number of groups, so on a fragmented volume it cannot hold all blocks
// of one write. They move to a garbage inode in steps, and one transaction moves them from there to
// the file. The inode is an orphan from the start, so a failure or a crash needs no cleanup.
// journal/fragmented-writes.md has the options.
class StagingInode {
 public:
  // Steps end when `call` is cancelled. `on_created` must protect the inode from reclamation.
  StagingInode(Session& session, CallContext& call, std::function<void(InodeId)> on_created)
      : session_(session),
        call_(call),
        on_created_(std::move(on_created)),
        mutex_(session.GetVolume().GetRuntime(), 1) {}

  // Writes the reserved blocks, and returns the extents that it has taken and not disposed of.
  using Step = absl::FunctionRef<Task<ExtentList>(Reservation&)>;
  // Runs `step` with between 1 and `max_block_count` blocks, and takes its extents over. Steps run
  // one at a time. After an error the extents have been put back, and every later call fails.
  Task<Status> RunStep(uint64_t max_block_count, Step step);

  // Gives up all extents when `transaction` commits. The same transaction must give them an owner.
  Task<Status> ReleaseExtents(Transaction& transaction);

 private:
  Task<Status> TryStep(uint64_t max_block_count, Step step);
  Task<Status> Create();
  // Moves entries of the root into a tree node. Needs only one free block.
  Task<Status> CompactRoot();
  Task<Status> WriteRoot(Transaction& transaction, ExtentList root);

  Session& session_;
  CallContext& call_;
  std::function<void(InodeId)> on_created_;
  Semaphore mutex_;
  Status status_;
  std::optional<InodeId> id_;
  ExtentList root_;
  // The entries of each tree node, by block. One write bounds their number.
  std::map<BlockNumber, ExtentList> nodes_;
};

}  // namespace diskbound
