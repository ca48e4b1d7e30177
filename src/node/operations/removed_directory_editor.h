// The transactions that remove entries from the directory of a removed tree.
#pragma once

#include "node/operations/entry_change.h"
#include "node/paths/directory_change.h"

namespace diskbound {

struct TreeEntry {
  RecordAddress leaf;
  DirectoryEntry entry;
};

// Whether a repetition would meet `error` again until a repair, or until the volume has space.
bool IsLastingRemovalError(const Error& error);
// A wait for blocks would time out, since it waits for the running removals too.
Status CheckVolumeNotFull(Session& session);

// Returns the leaf `version` once none of its deferred intents can commit.
Task<Result<LeafBucket>> ReadFinalLeaf(TransactionRunner& runner, RecordVersionPointer version);

// Like DropLink, for a directory that keeps its entries. `transaction` must recall its key.
Task<Status> DetachTree(Session& session, Transaction& transaction, const EntryName& entry,
                        InodeId id, Inode inode, TreeRemoval removal);

// Its transactions fail with EAGAIN once anything else has worked on the directory since ReadInode.
class RemovedDirectoryEditor {
 public:
  // For one transaction. Each may add an orphan and a copy to the allocation log.
  static constexpr size_t kMaxUnlinkCount = Journal::kMaxOrphanCount / 2;

  RemovedDirectoryEditor(Node& node, Session& session, InodeId id)
      : node_(node), session_(session), id_(id) {}

  // Precedes the other calls. Returns false unless the directory is an unfinished tree.
  Task<Result<bool>> ReadInode();
  [[nodiscard]] const Inode& GetInode() const { return inode_; }
  // If so, no block is left for a garbage inode that a snapshot would retain.
  [[nodiscard]] bool IsCoveredOnFullVolume() const;
  // Whether the caller of RemoveTree may remove the entry of `inode`.
  [[nodiscard]] bool IsRemovable(const Inode& inode) const;

  // Makes the commit depend on the directory, and returns its next value.
  Task<Result<Inode>> AdvanceStepCount(Transaction& transaction) const;
  // Unlinks some of `entries`, or moves the first to lost+found, or skips it after a lasting error.
  // Returns how many it has handled, from the first. Subdirectories become removed trees.
  Task<Result<size_t>> RemoveEntries(std::span<const TreeEntry> entries);
  // Set once RemoveEntries has skipped an entry.
  [[nodiscard]] const std::optional<Error>& GetSkippedEntryError() const {
    return skipped_entry_error_;
  }

 private:
  [[nodiscard]] bool MayEmpty(const Inode& directory) const;
  // Runs a transaction that changes entries, unless `body` returns 0.
  Task<Result<size_t>> ChangeEntries(
      absl::FunctionRef<Task<Result<size_t>>(Transaction&, DirectoryChange&)> body);
  // Returns false if `entry` must move to lost+found, or be the first of its transaction.
  Task<Result<bool>> UnlinkEntry(Transaction& transaction, DirectoryChange& change,
                                 const TreeEntry& entry, std::vector<InodeId>& detached);
  // Returns how many of `entries`, from the first, one transaction has unlinked.
  Task<Result<size_t>> UnlinkEntries(std::span<const TreeEntry> entries);
  Task<Status> MoveToLostAndFound(const TreeEntry& entry);

  Node& node_;
  Session& session_;
  InodeId id_;
  Inode inode_;
  std::optional<Error> skipped_entry_error_;
};

}  // namespace diskbound
