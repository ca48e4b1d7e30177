// A walk over the names of a volume that may be damaged, and that nodes may be changing.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <variant>

#include "format/snapshot_ids.h"
#include "tools/fsck/fsck.h"
#include "tools/fsck/snapshot_reader.h"
#include "tools/fsck/traversal.h"

namespace diskbound {

// Reports a damaged record unless a node has since changed the record that pointed to it. Entries
// that are created or renamed during one run may be missed by that run.
//
// It visits the entries in the order of their positions. A position has the child indexes from a
// directory's root bucket to the leaf, and part of the entry's allocation id, for each directory
// of the path. Only empty buckets merge, so an entry's position never decreases.
class DirectoryWalk {
 public:
  struct Options {
    size_t worker_count = 64;
    // The number of leaf values that it remembers, in up to 20 bytes each.
    size_t max_leaf_count = 0;
    // The first run skips what precedes this result of GetPosition.
    std::string first_position;
    // A project's `.snapshots` is visited only if one of these paths is in it.
    std::vector<std::string> selected_paths;
  };
  using SnapshotPointer = std::shared_ptr<const ReadableSnapshot>;
  // One name of an inode.
  struct Link {
    // Differs between the snapshots that show one inode.
    [[nodiscard]] InodeId GetVersionId() const {
      return snapshot ? ToggleSnapshot(file->id, snapshot->entry) : file->id;
    }

    std::shared_ptr<PathNode> file;
    // The bucket of the entry. Absent for the root, for `.snapshots` and for its entries.
    std::optional<RecordAddress> bucket;
    // An earlier run has visited this entry.
    bool is_repeated = false;
    std::string position;
    // Null for a live inode. `.snapshots` has the live inode of the project's root.
    SnapshotPointer snapshot;
    // The first run or an interrupted walk has covered this position, but its leaf's value at that
    // time is unknown. So the entry has been visited unless it or an ancestor has moved since.
    bool is_position_covered = false;
    // QueueEntries copies this flag of the visitor to the directory's entries.
    bool may_have_moved = false;
  };
  struct LinkedInode {
    RecordValue record;
    Inode inode;
    // The root of another project in a snapshot, which lacks its state and its entries.
    bool is_nested_root = false;
  };
  using ReportProblem = std::function<void(ProblemType, const PathNode&, std::string description)>;

  DirectoryWalk(const AdminVolume& volume, VolumeReader& reader, ReportProblem report_problem,
                Options options)
      : root_(volume.superblock.GetRootInode()),
        options_(std::move(options)),
        reader_(reader),
        snapshot_reader_(volume.superblock, reader),
        report_problem_(std::move(report_problem)),
        work_(volume.runtime) {}

  // Calls `visit`, concurrently, for the root and for each entry of the directories that `visit`
  // passes to QueueEntries. Stops at the first error. Reports the missing journals at the end.
  // Of a leaf that an earlier run has read with the same value, it visits only the directories.
  // The leaves beyond Options::max_leaf_count count as changed in every run.
  Task<Status> Run(std::function<Task<Status>(Link)> visit);
  // The number of leaves that all runs have read without taking them for repeated.
  [[nodiscard]] uint64_t GetNewLeafCount() const { return new_leaf_count_; }
  // The current run has finished with every entry before the result.
  [[nodiscard]] std::string GetPosition() const;
  // Returns false if this run has queued `directory` before, which also ends a cycle.
  Task<Result<bool>> QueueEntries(const Link& directory);
  // Returns nothing if the inode has been deleted, or is damaged and has been reported.
  Task<Result<std::optional<LinkedInode>>> ReadInode(const Link& link);
  // Returns nothing if the state is damaged or the directory has been deleted.
  Task<Result<std::optional<DirectoryState>>> ReadState(const Link& directory);
  // Reads the bucket again. Returns false if a node has removed the entry or its snapshot.
  Task<Result<bool>> MayStillBeLinked(const Link& link);
  // Whether a node has removed `directory` of the live tree. `remove-tree` frees its buckets and
  // files without changing their records.
  Task<Result<bool>> IsRemoved(const PathNode& directory);

 private:
  struct Directory {
    std::shared_ptr<PathNode> file;
    // An earlier run has queued it.
    bool is_repeated = false;
    SnapshotPointer snapshot;
    bool may_have_moved = false;
    absl::flat_hash_set<BlockPointer> trie_blocks;
  };
  struct TrieBlock {
    std::shared_ptr<Directory> directory;
    RecordAddress parent_bucket;
    BlockPointer children;
    std::string position;
  };
  using Item = std::variant<Link, TrieBlock>;

  [[nodiscard]] bool PrecedesFirstPosition(const std::string& position) const;
  void QueueItem(const std::string& position, Item item);
  Task<Status> ProcessFirstItem(const std::function<Task<Status>(Link)>& visit);
  Task<Result<RecordValue>> ReadRecord(const SnapshotPointer& snapshot, RecordAddress address);
  // Queues `.snapshots` if it is selected and `directory` has snapshots.
  Task<Status> QueueSnapshotDirectory(const Link& directory);
  Task<Status> QueueSnapshots(const Link& snapshot_directory);
  // Queues the children of the `count` buckets from `first`, which are in a snapshot.
  Task<Status> ReadSnapshotBuckets(std::shared_ptr<Directory> directory, RecordAddress first,
                                   size_t count, std::string position);
  bool IsRepeatedLeaf(const Directory& directory, RecordAddress bucket, const RecordValue& value,
                      const std::string& position);
  // Returns false if `value` is no bucket.
  bool QueueChildren(const std::shared_ptr<Directory>& directory, RecordAddress bucket,
                     const RecordValue& value, const std::string& position);
  Task<Status> ReadTrieBlock(TrieBlock block);
  Task<Status> ReportIfStillLinked(const Link& link);
  void ReportBucket(const PathNode& directory, SectorNumber sector);

  InodeId root_;
  const Options options_;
  VolumeReader& reader_;
  SnapshotReader snapshot_reader_;
  ReportProblem report_problem_;
  std::multimap<std::string, Item> queued_items_;
  std::multiset<std::string> running_positions_;
  // Has one element for each of `queued_items_`.
  WorkStack<std::monostate> work_;
  // Counts the calls of Run.
  uint32_t run_number_ = 0;
  // The last run that has queued each directory, by a hash of its id.
  absl::flat_hash_map<uint64_t, uint32_t> directory_runs_;
  absl::flat_hash_set<uint64_t> leaf_digests_;
  // Options::max_leaf_count has kept a digest out of `leaf_digests_`.
  bool has_omitted_digest_ = false;
  uint64_t new_leaf_count_ = 0;
};

}  // namespace diskbound
