// The operations of admin_protocol.h on projects and snapshots. Each but kListProjects requires
// that its directory is the root of a project.
#pragma once

#include "format/catalog_records.h"
#include "protocol/admin_protocol.h"

namespace diskbound::project_protocol {

using admin_protocol::Operation;

// No argument and no result.
inline constexpr auto kCreateProject = Operation{0x100};
inline constexpr auto kDeleteProject = Operation{0x101};
// ListRequest to ProjectList.
inline constexpr auto kListProjects = Operation{0x102};
// Takes a Schedule.
inline constexpr auto kSetSchedule = Operation{0x103};
// SnapshotRequest to SnapshotInfo.
inline constexpr auto kCreateSnapshot = Operation{0x104};
// Takes a SnapshotRequest, whose id must match unless it is 0.
inline constexpr auto kDeleteSnapshot = Operation{0x105};
// Takes a HoldRequest.
inline constexpr auto kSetHold = Operation{0x106};
// Takes a QuotaRequest.
inline constexpr auto kSetQuota = Operation{0x107};
// No argument and no result.
inline constexpr auto kRecountProject = Operation{0x108};

// How many scheduled snapshots of each period are kept. With 0, none is created or expired.
struct Schedule {
  bool operator==(const Schedule&) const = default;
  void Visit(auto& archive) { archive(keep_hourly, keep_daily); }

  uint16_t keep_hourly = 0;
  uint16_t keep_daily = 0;
};

struct SnapshotRequest {
  void Visit(auto& archive) { archive(name, id); }

  std::string name;
  // With 0, a new snapshot gets a random id.
  uint64_t id = 0;
};

enum class HoldKind : uint8_t { kUser, kSendBase };

struct HoldRequest {
  void Visit(auto& archive) { archive(name, kind, is_held); }

  std::string name;
  HoldKind kind = HoldKind::kUser;
  bool is_held = false;
};

// The fields are those of SnapshotEntry.
struct SnapshotInfo {
  void Visit(auto& archive) {
    archive(name, id, epoch, creation_time, origin, is_held, is_send_base, retained_block_count);
  }

  std::string name;
  uint64_t id = 0;
  uint32_t epoch = 0;
  int64_t creation_time = 0;
  SnapshotOrigin origin = SnapshotOrigin::kManual;
  bool is_held = false;
  bool is_send_base = false;
  // An estimate of the blocks that were deleted or replaced, and that no later snapshot contains.
  uint64_t retained_block_count = 0;
};

// A limit of 0 stands for none.
struct QuotaRequest {
  void Visit(auto& archive) { archive(sets_max_bytes, sets_max_files, max_bytes, max_files); }

  bool sets_max_bytes = false;
  bool sets_max_files = false;
  uint64_t max_bytes = 0;
  uint64_t max_files = 0;
};

enum class UsageState : uint8_t {
  // Only the volume's own project, until it gets a quota or a recount.
  kNotKept,
  // The usage is inexact, or 0 before the first count.
  kCounting,
  kCounted,
};

struct ListRequest {
  void Visit(auto& archive) { archive(includes_snapshots, includes_usage); }

  bool includes_snapshots = false;
  bool includes_usage = false;
};

struct ProjectInfo {
  void Visit(auto& archive) {
    archive(LongSequence<std::string>{path}, schedule, snapshot_count, usage_state, max_bytes,
            max_files, used_bytes, used_files, counted_file_count,
            LongSequence<decltype(snapshots)>{snapshots});
  }

  // Of the root, relative to the operation's directory: empty, names, or only "..".
  std::string path;
  Schedule schedule;
  uint16_t snapshot_count = 0;
  UsageState usage_state = UsageState::kNotKept;
  uint64_t max_bytes = 0;
  uint64_t max_files = 0;
  uint64_t used_bytes = 0;
  uint64_t used_files = 0;
  // The progress of a recount, if this node runs it.
  uint64_t counted_file_count = 0;
  // Oldest first.
  std::vector<SnapshotInfo> snapshots;
  // Sent only for the first project of a list, and not by release 0.4.0. ProjectEntry::count_epoch,
  // and its value once the running count has ended.
  uint32_t count_epoch = 0;
  uint32_t started_count_epoch = 0;
};

struct ProjectList {
  void Visit(auto& archive) {
    archive(volume_uuid, LongSequence<decltype(projects)>{projects});
    if (!projects.empty()) {
      archive(TrailingFields(projects.front().count_epoch, projects.front().started_count_epoch));
    }
  }

  std::array<uint8_t, 16> volume_uuid{};
  // The project that contains the directory, and then, by path, those below the directory that the
  // caller could find by listing directories.
  std::vector<ProjectInfo> projects;
};

}  // namespace diskbound::project_protocol
