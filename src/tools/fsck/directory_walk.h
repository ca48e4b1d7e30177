// A walk over the names of a volume that may be damaged, and that nodes may be changing.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <variant>

#include "tools/fsck/fsck.h"
#include "tools/fsck/traversal.h"
#include "tools/fsck/volume_reader.h"

namespace diskbound {

// Reports a damaged record unless a node has since changed the record that pointed to it. Entries
// that are created or renamed during one run may be missed by that run.
class DirectoryWalk {
 public:
  // One name of an inode.
  struct Link {
    std::shared_ptr<PathNode> file;
    // The bucket of the entry. Absent for the root.
    std::optional<RecordAddress> bucket;
    // An earlier run has visited this entry.
    bool is_repeated = false;
  };
  struct LinkedInode {
    RecordValue record;
    Inode inode;
  };
  using ReportProblem = std::function<void(ProblemType, const PathNode&, std::string description)>;

  DirectoryWalk(const AdminVolume& volume, VolumeReader& reader, ReportProblem report_problem)
      : root_(volume.superblock.GetRootInode()),
        reader_(reader),
        report_problem_(std::move(report_problem)),
        work_(volume.runtime) {}

  // Calls `visit`, concurrently, for the root and for each entry of the directories that `visit`
  // passes to QueueEntries. Stops at the first error. Reports the missing journals at the end.
  // Of a leaf that an earlier run has read with the same value, it visits only the directories.
  Task<Status> Run(std::function<Task<Status>(Link)> visit);
  // The number of different values of leaves that all runs have read.
  [[nodiscard]] size_t GetLeafValueCount() const { return leaf_digests_.size(); }
  // Returns false if this run has queued `directory` before, which also ends a cycle.
  Task<Result<bool>> QueueEntries(std::shared_ptr<PathNode> directory);
  // Returns nothing if the inode has been deleted, or is damaged and has been reported.
  Task<Result<std::optional<LinkedInode>>> ReadInode(const Link& link);
  // Reads the bucket again. Returns false if a node has removed the entry from it.
  Task<Result<bool>> MayStillBeLinked(const Link& link);

 private:
  struct TrieBlock {
    std::shared_ptr<PathNode> directory;
    RecordAddress parent_bucket;
    BlockPointer children;
  };
  using Item = std::variant<Link, TrieBlock>;

  // Returns false if `value` is no bucket.
  bool QueueChildren(const std::shared_ptr<PathNode>& directory, RecordAddress bucket,
                     const RecordValue& value);
  Task<Status> ReadTrieBlock(TrieBlock block);
  Task<Status> ReportIfStillLinked(const Link& link);
  void ReportBucket(const PathNode& directory, SectorNumber sector);

  InodeId root_;
  VolumeReader& reader_;
  ReportProblem report_problem_;
  WorkStack<Item> work_;
  // Directories and trie blocks.
  absl::flat_hash_set<BlockPointer> visited_;
  absl::flat_hash_set<uint64_t> leaf_digests_;
};

}  // namespace diskbound
