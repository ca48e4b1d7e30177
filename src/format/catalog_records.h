// The catalog of projects and snapshots: a mirrored root record that lists immutable pages. One
// read of the root therefore validates a cached copy of the whole catalog.
#pragma once

#include <string>
#include <vector>

#include "format/inode_records.h"
#include "format/node_records.h"

namespace diskbound {

// A directory's Inode::project is not 0 only if it is the root of that project.
using ProjectId = uint16_t;
inline constexpr ProjectId kVolumeProject = 0;
inline constexpr size_t kMaxProjectCount = 256;
// As Inode::former_project: the snapshots of every project.
inline constexpr ProjectId kAllProjects = UINT16_MAX;

// Whether `inode` is the root of another project than the volume's own.
inline bool IsProjectRoot(const Inode& inode) {
  return S_ISDIR(inode.mode) && inode.project != kVolumeProject;
}

// Distinguishes the snapshots that exist at one time, and is reused. It is never 0.
using SnapshotIndex = uint16_t;
inline constexpr SnapshotIndex kMaxSnapshotIndex = 32766;
inline constexpr size_t kMaxSnapshotCount = 1024;
// The number of different epochs that may have snapshots.
inline constexpr size_t kMaxSnapshotEpochCount = 256;

// The directory in a project's root that has an entry for each snapshot. It is neither stored nor
// listed.
inline constexpr std::string_view kSnapshotDirectoryName = ".snapshots";

struct ProjectEntry {
  bool operator==(const ProjectEntry&) const = default;
  void Visit(auto& archive) {
    archive(id, root, keep_hourly, keep_daily, max_bytes, max_files, base_usage, count_epoch,
            requested_count_epoch, path_hint);
  }

  [[nodiscard]] bool HasLimit() const { return max_bytes != 0 || max_files != 0; }
  // Whether nodes count the project's changes, or are about to.
  [[nodiscard]] bool HasUsage() const { return requested_count_epoch != 0; }
  [[nodiscard]] bool NeedsRecount() const { return requested_count_epoch > count_epoch; }

  ProjectId id = kVolumeProject;
  InodeId root;
  // How many scheduled snapshots of each period are kept. With 0, none is created.
  uint16_t keep_hourly = 0;
  uint16_t keep_daily = 0;
  // The quota. 0 stands for no limit.
  uint64_t max_bytes = 0;
  uint64_t max_files = 0;
  // The usage is this plus the counters of all slots. It was counted at the start of `count_epoch`,
  // or never if that is 0.
  Usage base_usage;
  uint32_t count_epoch = 0;
  uint32_t requested_count_epoch = 0;
  // Where the root was when the project was created, relative to the volume's root, or empty.
  std::string path_hint;
};

enum class SnapshotState : uint8_t {
  // The cut has not been confirmed. The snapshot covers versions, but cannot be read.
  kIncomplete,
  kComplete,
  // It covers nothing, and stays until its retention list is empty.
  kDeleting,
};

enum class SnapshotOrigin : uint8_t { kManual, kHourly, kDaily, kRecount };

// Of the temporary snapshot of a recount, which users neither see nor can name.
inline constexpr std::string_view kRecountSnapshotName = "@recount";

struct SnapshotEntry {
  bool operator==(const SnapshotEntry&) const = default;
  [[nodiscard]] bool IsVisible() const {
    return state == SnapshotState::kComplete && origin != SnapshotOrigin::kRecount;
  }
  void Visit(auto& archive) {
    archive(index, project, epoch, id, state, origin, is_held, is_send_base, creation_time,
            retention, name);
  }

  SnapshotIndex index = 0;
  ProjectId project = kVolumeProject;
  // The snapshot shows the commits of the epochs up to this one.
  uint32_t epoch = 0;
  // Random, or that of the snapshot whose archive was received.
  uint64_t id = 0;
  SnapshotState state = SnapshotState::kIncomplete;
  SnapshotOrigin origin = SnapshotOrigin::kManual;
  // Each prevents the deletion. `snapshot hold` sets the first, and `send` the second.
  bool is_held = false;
  bool is_send_base = false;
  // Nanoseconds since the Unix epoch.
  int64_t creation_time = 0;
  // The snapshot owns this block of records. Its allocation id identifies the entry for good.
  BlockPointer retention;
  std::string name;
};

// Owns a block of UsageRecord.
struct UsageBlockEntry {
  bool operator==(const UsageBlockEntry&) const = default;
  void Visit(auto& archive) { archive(key, block); }

  // See GetUsageBlockKey.
  uint16_t key = 0;
  BlockPointer block;
};

struct CatalogPage {
  bool operator==(const CatalogPage&) const = default;
  void Visit(auto& archive) { archive(projects, snapshots, usage_blocks); }

  std::vector<ProjectEntry> projects;
  std::vector<SnapshotEntry> snapshots;
  std::vector<UsageBlockEntry> usage_blocks;
};

// Both blocks hold the same CatalogPage. A repair replaces a damaged one by kNoBlock.
struct CatalogPagePointer {
  bool operator==(const CatalogPagePointer&) const = default;
  void Visit(auto& archive) { archive(Uint48{blocks[0]}, Uint48{blocks[1]}, checksum); }

  std::array<BlockNumber, 2> blocks;
  uint64_t checksum = 0;
};

// Changed only by transactions, each of which adds, replaces or removes one page.
struct CatalogRoot {
  static constexpr RecordType kType = RecordType::kCatalogRoot;
  static constexpr size_t kMaxPageCount = 22;
  void Visit(auto& archive) { archive(TrailingSequence<decltype(pages)>{pages}); }

  std::vector<CatalogPagePointer> pages;
};

// Formats 1 and 2 have none.
inline bool HasCatalog(const Superblock& superblock) { return superblock.format_version > 2; }

inline RecordAddress GetCatalogAddress(const Superblock& superblock) {
  return {SectorNumber(96), superblock.root_allocation_id};
}

}  // namespace diskbound
