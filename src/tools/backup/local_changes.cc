#include "tools/backup/local_changes.h"

#include <random>
#include <regex>

#include "tools/backup/result_check.h"

namespace diskbound {
namespace {

constexpr std::string_view kComparisonPrefix = "receive-comparison";

// Release 0.4.0 has used the prefix alone.
bool IsComparisonName(const std::string& name) {
  static const std::regex kPattern(fmt::format("{}(-[0-9a-f]{{8}})?", kComparisonPrefix));
  return std::regex_match(name, kPattern);
}

Result<std::optional<std::string>> FindChangeInSnapshot(
    const SnapshotSource& base, const SnapshotPath& path,
    const std::function<bool(const std::string&)>& is_ignored, const BackupCallbacks& callbacks) {
  ASSIGN_OR_RETURN(const SnapshotSource snapshot, SnapshotSource::Open(path));
  ASSIGN_OR_RETURN(const auto changes, CompareSnapshots(&base, snapshot, callbacks));
  std::optional<Change> found;
  RETURN_IF_ERROR(changes->VisitChanges([&](const Change& change) -> Status {
    // A changed directory is usually the effect of a later change in the list.
    if (!is_ignored(change.path) &&
        (!found || (found->is_directory && found->kind == ChangeKind::kModified))) {
      ASSIGN_OR_RETURN(const bool is_nested_root, IsChangeOfNestedRoot(change, snapshot));
      found = is_nested_root ? found : change;
    }
    return {};
  }));
  return found ? std::optional(found->path) : std::nullopt;
}

// Includes those of killed receives. Of concurrent comparisons, the latest keeps its snapshot.
Status DeleteComparisonSnapshots(const std::string& directory, uint32_t last_epoch) {
  ASSIGN_OR_RETURN(const auto project, GetProject(directory, {.includes_snapshots = true}));
  for (const project_protocol::SnapshotInfo& info : project.snapshots) {
    if (IsComparisonName(info.name) && info.epoch <= last_epoch) {
      const Status status = DeleteSnapshot({directory, info.name});
      RETURN_IF_ERROR(HasErrorCode(status, ENOENT) ? Status() : status);
    }
  }
  return {};
}

}  // namespace

Result<std::optional<std::string>> FindLocalChange(
    const SnapshotSource& base, const std::function<bool(const std::string&)>& is_ignored,
    const BackupCallbacks& callbacks) {
  const SnapshotPath current = {
      base.GetPath().directory,
      fmt::format("{}-{:08x}", kComparisonPrefix, std::random_device()())};
  ASSIGN_OR_RETURN(const project_protocol::SnapshotInfo info, CreateSnapshot(current));
  auto path = FindChangeInSnapshot(base, current, is_ignored, callbacks);
  RETURN_IF_ERROR(DeleteComparisonSnapshots(current.directory, info.epoch));
  return path;
}

}  // namespace diskbound
