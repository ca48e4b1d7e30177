// The state of one pass over a volume: who owns each block, what is wrong, and how to fix it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "format/catalog_records.h"
#include "tools/fsck/block_set.h"
#include "tools/fsck/fsck.h"
#include "tools/fsck/progress_timer.h"
#include "tools/fsck/traversal.h"
#include "tools/fsck/verified_files.h"
#include "tools/fsck/volume_reader.h"

namespace diskbound {

// Enough reads in flight for 500,000 inodes a second at a latency of 4 ms.
inline constexpr size_t kInodeConcurrency = 2048;

// A repair applies only the earliest stage that a pass has found, because the findings of the
// later stages may be consequences. In particular, no block is freed while anything is detached.
enum class RepairStage : uint8_t {
  kFixedRecords,
  kRetentionLists,
  kStructure,
  kSalvage,
  kAccounting
};

// The change of one record. `edit` gets the record's value, or an empty body if it is damaged.
struct RecordFix {
  RepairStage stage;
  RecordAddress address;
  std::function<void(Bytes& body)> edit;
  // Without it, snapshots go on showing the previous value.
  std::optional<VersionTag> tag{};
};

template <typename Body>
RecordFix ReplaceRecord(RepairStage stage, RecordAddress address, const Body& value) {
  return {stage, address, [value](Bytes& body) { body = EncodeBody(value); }};
}

template <typename Body>
RecordFix EditRecord(RepairStage stage, RecordAddress address, std::function<void(Body&)> edit) {
  return {stage, address, [edit = std::move(edit)](Bytes& body) {
            if (std::optional<Body> value = DecodeBody<Body>(body)) {
              edit(*value);
              body = EncodeBody(*value);
            }
          }};
}

// What earlier passes have found out.
struct Suspects {
  explicit Suspects(const AdminVolume& volume) : contested_blocks(volume) {}

  // Blocks that were marked twice. An extent owns them only if its checksum matches.
  BlockSet contested_blocks;
  // Files that must move to lost+found, with a rebuilt extent tree.
  absl::flat_hash_set<InodeId> damaged_files;
  // From entries that a repair removes, and from buckets that no directory points to.
  absl::flat_hash_map<InodeId, std::string> former_names;
  // Orphans that this repair has added to a retention list, or must not add.
  absl::flat_hash_set<InodeId> relisted_orphans;
  // Groups without a bitmap that a pass has read completely, so that later passes need not.
  std::vector<bool> groups_without_records;
  // From the last pass of a repair. Reset it if anybody else may have committed since.
  std::shared_ptr<VerifiedFiles> verified_files;
};

// One element of an orphan queue, of a list or of a journal's allocation log.
struct OrphanListing {
  BlockNumber block;
  RecordFix removal;
};

struct PoolListing {
  RecordAddress address;
  SlotIndex slot;
  // The unconsumed blocks of one group.
  PoolRecord pool;
  // The element of PoolRecord::runs that they are part of, if any.
  std::optional<BlockRun> run;
  bool is_quarantined = false;
};

// The top of a detached tree.
struct LostInode {
  InodeId id;
  uint8_t type = 0;
};

// A leaf of the directory to which an interrupted online repair has moved entries.
struct SuccessorLeaf {
  InodeId lost_and_found;
  RecordAddress address;
};

struct Analysis {
  Analysis(const AdminVolume& checked_volume, const CheckOptions& check_options,
           Suspects& known_suspects, bool should_plan_repair, std::shared_ptr<BlockSet> block_set)
      : volume(checked_volume),
        superblock(volume.superblock),
        options(check_options),
        suspects(known_suspects),
        plans_repair(should_plan_repair),
        reader(volume, plans_repair ? VolumeReader::Mode::kRepair : VolumeReader::Mode::kOffline),
        shared_owned_blocks(std::move(block_set)) {}

  // For a problem with the blocks or records from `block` on.
  void Report(ProblemType type, BlockNumber block, std::string description,
              const PathNode* file = nullptr);
  // For a problem with an inode or its name.
  void Report(ProblemType type, const PathNode& file, std::string_view description);
  void ReportBadRecord(std::string_view name, RecordAddress address);
  void AddFix(RecordFix fix);
  void ReportProgress(std::string_view phase);

  // Records an owner of allocatable blocks. Returns false if one of them has an owner already.
  bool MarkBlocks(BlockNumber block, uint64_t count = 1);
  // Marks an inode block or a trie block, or reports a cross-link. Returns 1 or 0, respectively.
  uint64_t MarkRecordBlock(const PathNode& file, BlockNumber block);

  [[nodiscard]] uint64_t GetInodeCount() const {
    return report.used_inode_count + report.orphan_inode_count;
  }

  const AdminVolume& volume;
  const Superblock& superblock;
  const CheckOptions& options;
  Suspects& suspects;
  const bool plans_repair;
  VolumeReader reader;
  // Each worker thread has an analysis of its own, which shares only this and the contested blocks.
  const std::shared_ptr<BlockSet> shared_owned_blocks;
  BlockSet& owned_blocks = *shared_owned_blocks;
  // Null unless this is a repair, and in the analyses that check plain files.
  std::shared_ptr<VerifiedFiles> verified_files;
  CheckReport report;
  // This pass added to `suspects.contested_blocks`, so it may blame the wrong owner.
  bool has_new_conflict = false;
  ProgressTimer progress_timer{volume.runtime};

  // From the catalog. The projects are by their roots.
  std::map<InodeId, ProjectEntry> projects;
  std::vector<SnapshotEntry> snapshots;
  std::vector<UsageBlockEntry> usage_blocks;
  std::vector<std::pair<CatalogPagePointer, CatalogPage>> catalog_pages;
  // From the tree.
  std::map<ProjectId, Usage> project_usage;
  std::map<InodeId, std::string> project_paths;
  // That of the epoch record after a repair.
  uint32_t epoch = 0;

  // From the slots.
  Usage recorded_usage;
  // A slot or a journal that contributes to `recorded_usage` is damaged.
  bool is_usage_incomplete = false;
  std::vector<OrphanListing> orphans;
  // The checked orphans that still have entries, with their TreeRemoval::cursor.
  std::vector<std::pair<InodeId, std::vector<uint8_t>>> removed_trees;
  std::vector<PoolListing> pools;
  // A repair resets a pool record of these slots, and frees whatever blocks it listed, or frees
  // the slot without knowing its last owner.
  std::set<SlotIndex> slots_with_lost_pool;
  // The nodes of these slots may still write the deferred body of an inode.
  std::set<SlotIndex> slots_with_late_bodies;
  // A bucket or a whole directory is damaged, so inodes may have lost their entries.
  bool has_lost_entries = false;
  uint64_t dangling_entry_count = 0;
  // The repair of a reported problem may free the block of an inode.
  bool may_free_inode = false;

  // The plan for a repair.
  std::vector<RecordFix> fixes;
  std::map<BlockNumber, LostInode> lost_inodes;
  std::vector<ProjectId> projects_without_root;
  // The intact copies of records, and the allocated blocks without an owner if there are snapshots.
  BlockSet copy_blocks{volume};
  BlockSet leaked_blocks{volume};
  // Deleted files that a snapshot may need, and that are too damaged for a retention list.
  std::map<BlockNumber, Inode> unlistable_orphans;
  // By the block of the old directory.
  std::map<BlockNumber, std::vector<SuccessorLeaf>> successor_leaves;
  std::vector<uint64_t> inconsistent_regions;
  // Some of the blocks that are free and have no owner.
  std::vector<BlockRun> free_runs;
};

// Checks the whole volume, again if it takes that to tell who owns a cross-linked block.
Task<Result<std::unique_ptr<Analysis>>> AnalyzeVolume(const AdminVolume& volume,
                                                      const CheckOptions& options,
                                                      Suspects& suspects, bool plans_repair);

}  // namespace diskbound
