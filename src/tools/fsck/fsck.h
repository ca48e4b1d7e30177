// The offline check of a clean or a crashed volume. It never writes to the device.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "format/node_records.h"

namespace diskbound {

enum class ProblemType : uint8_t {
  // The superblock or its copy is damaged, or they differ.
  kBadSuperblock,
  // A record is unreadable or has a wrong checksum, allocation id, type or value.
  kBadRecord,
  // File data, an extent tree node or an attachment does not match its checksum.
  kBadChecksum,
  kMissingJournal,
  kBadPool,
  // A block has two owners.
  kCrossLinkedBlock,
  // A block is allocated and has no owner.
  kLeakedBlock,
  // A block has an owner and is free in its group's bitmap.
  kUnallocatedBlock,
  // An intact inode is neither reachable from the root nor listed as an orphan. Only the top of a
  // detached tree is reported, and its blocks count as used.
  kLeakedInode,
  kDanglingEntry,
  kWrongEntryType,
  kMisplacedEntry,
  kDuplicateName,
  kBadName,
  kWrongLinkCount,
  kWrongParent,
  kDirectoryCycle,
  kBadInode,
  kBadExtent,
  kWrongBlockCount,
  kBadOrphan,
  kWrongUsage,
  // The array has reported the loss of an acknowledged write to a node.
  kLostWrite,
};

// Returns a stable name such as "leaked_block".
std::string_view GetProblemTypeName(ProblemType type);

struct Problem {
  // Returns the type, the path and the description on one line, with the path escaped.
  [[nodiscard]] std::string ToString() const;

  ProblemType type = ProblemType::kBadRecord;
  // The first block concerned, or kNoBlock.
  BlockNumber block;
  // The file concerned, if it is known and reachable from the root.
  std::string path;
  std::string description;
};

struct CheckProgress {
  std::string_view phase;
  uint64_t inode_count = 0;
  // From the usage counters, so not exact on a damaged volume.
  uint64_t expected_inode_count = 0;
};

// A further thread, with its own access to the same LUN.
struct CheckWorker {
  Runtime& runtime;
  BlockDevice& device;
  // Awaited on the caller's runtime. Runs a task that uses the two objects above on their thread.
  std::function<Task<Status>(Task<Status>)> run;
};

struct CheckOptions {
  // Also read the data of all files that have links, and compare it with its checksums.
  bool verify_data = false;
  // Fail with EBUSY if a node uses the volume. With a live slot, the check then takes at least
  // three heartbeat intervals, and a lease period if it finds problems. Turn it off only if nothing
  // else can write to the device.
  bool detect_activity = true;
  // Further problems are counted but not listed.
  size_t max_listed_problem_count = 1000;
  // They check the regular files. Without any, the whole check runs on the caller's runtime.
  std::vector<CheckWorker> workers;
  // Called about once a second.
  std::function<void(const CheckProgress&)> report_progress;
  // Called for each listed problem when it is found, also on the threads of `workers`. The check
  // can repeat such a problem, or omit it from its report.
  std::function<void(const Problem&)> report_problem;
};

// A project whose counters differ from its files.
struct UsageDifference {
  std::string path;
  Usage counted;
  Usage found;
};

struct CheckReport {
  [[nodiscard]] bool IsClean() const { return problem_count == 0; }
  [[nodiscard]] bool NeedsRepair() const { return !IsClean() || is_in_maintenance; }
  // Whether space has leaked although every record is intact. No crash has that result, but a
  // sector that has reverted to an earlier image does.
  [[nodiscard]] bool SuggestsLostWrite() const;

  std::vector<Problem> problems;
  uint64_t problem_count = 0;

  // On a volume without problems, the sum of the next five counts.
  uint64_t capacity_block_count = 0;
  uint64_t free_block_count = 0;
  // Unconsumed blocks in the pools of slots in the state kLive.
  uint64_t pool_block_count = 0;
  // Unconsumed blocks in the pools of the other slots.
  uint64_t quarantined_block_count = 0;
  // Blocks of orphans, their inode blocks included.
  uint64_t orphan_block_count = 0;
  // Blocks of reachable inodes, apart from the root's inode block.
  uint64_t used_block_count = 0;

  // The part of `free_block_count` in groups that also have used blocks.
  uint64_t fragmented_block_count = 0;

  // Reachable inodes, apart from the root, and how many of them are directories.
  uint64_t used_inode_count = 0;
  uint64_t directory_count = 0;
  uint64_t orphan_inode_count = 0;

  // The blocks behind `pool_block_count` and `quarantined_block_count`, by owner.
  std::map<Incarnation, std::vector<BlockRun>> pool_runs;
  std::map<Incarnation, std::vector<BlockRun>> quarantined_runs;

  // An offline tool was interrupted, and no node can mount until a repair has finished.
  bool is_in_maintenance = false;
  // Descriptions of the labels (admin/labels.h) that a repair would write. They are not problems.
  std::vector<std::string> missing_labels;
  // No problems either, since a change that races with the move of its directory causes one.
  std::vector<UsageDifference> usage_differences;
};

// Damage is part of the report. An error means that there is no report: the device holds no
// readable volume (see DecodeSuperblock), is unreachable (ETIMEDOUT) or is in use (EBUSY).
Task<Result<CheckReport>> CheckVolume(Runtime& runtime, BlockDevice& device,
                                      CheckOptions options = {});

}  // namespace diskbound
