#include "tools/backup/receive_target.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <filesystem>
#include <sstream>

#include "tools/admin/text.h"
#include "tools/backup/send.h"
#include "tools/backup/tree_operations.h"

namespace diskbound {
namespace {

using project_protocol::SnapshotInfo;

constexpr std::string_view kMarkerPrefix = "unfinished-receive-";
constexpr const char* kComparedSnapshotName = "receive-comparison";
constexpr const char* kProgressAttributeName = "user.diskbound.receive_progress";

// Two sends of one snapshot can differ, and so cannot continue each other.
std::string GetMarkerName(const BackupIdentity& backup) {
  return fmt::format("{}{:016x}", kMarkerPrefix, backup.snapshot.id ^ backup.plan_hash);
}

std::string GetStagingName(const BackupIdentity& backup) { return "." + GetMarkerName(backup); }

// Returns the path of a change other than that of the root or of `staging_name`, or nothing.
Result<std::optional<std::string>> FindLocalChange(ChangeSet& changes,
                                                   const std::string& staging_name) {
  std::optional<Change> found;
  RETURN_IF_ERROR(changes.VisitChanges([&](const Change& change) {
    // A changed directory is usually the effect of a later change in the list.
    if (!change.path.empty() && change.path != "/" + staging_name &&
        (!found || (found->is_directory && found->kind == ChangeKind::kModified))) {
      found = change;
    }
    return Status();
  }));
  return found ? std::optional(found->path) : std::nullopt;
}

}  // namespace

Result<ReceiveTarget> ReceiveTarget::Open(std::string directory) {
  ReceiveTarget target;
  while (directory.size() > 1 && directory.ends_with('/')) {
    directory.pop_back();
  }
  target.directory_ = std::move(directory);
  Result<OwnedDescriptor> root =
      OpenDescriptor(AT_FDCWD, target.directory_, O_RDONLY | O_DIRECTORY, "open it");
  if (!HasErrorCode(root, ENOENT)) {
    ASSIGN_OR_RETURN(target.root_, AddPathToError(target.directory_, std::move(root)));
    RETURN_IF_ERROR(target.Refresh());
  }
  return target;
}

Status ReceiveTarget::Refresh() {
  auto project = GetProject(directory_, {.includes_snapshots = true});
  is_project_ = project.has_value();
  if (project) {
    snapshots_ = std::move(project->snapshots);
  }
  // EINVAL: it is not a project. ENOTTY: it is on another filesystem, which CheckLocation reports.
  return project || project.error().code == EINVAL || project.error().code == ENOTTY
             ? Status()
             : tl::unexpected(project.error());
}

const SnapshotInfo* ReceiveTarget::FindSnapshot(uint64_t id) const {
  const auto found = std::ranges::find(snapshots_, id, &SnapshotInfo::id);
  return found != snapshots_.end() ? &*found : nullptr;
}

bool ReceiveTarget::HasSnapshotNamed(const std::string& name) const {
  return std::ranges::count(snapshots_, name, &SnapshotInfo::name) > 0;
}

Status ReceiveTarget::CheckEmpty(const BackupIdentity& backup) const {
  if (root_.Get() < 0) {
    return {};
  }
  ASSIGN_OR_RETURN(NameReader reader, NameReader::Open(root_.Get(), "list the target"));
  std::optional<std::string> name;
  do {
    ASSIGN_OR_RETURN(name, reader.ReadName());
  } while (name == GetStagingName(backup));
  return !name
             ? Status()
             : MakeError(ENOTEMPTY, "{} contains {}; a full backup needs a new or empty directory",
                         QuoteText(directory_), QuoteText(*name));
}

Status ReceiveTarget::CheckNameIsFree(const BackupIdentity& backup) const {
  return !HasSnapshotNamed(backup.snapshot.name)
             ? Status()
             : MakeError(EEXIST, "{} has another snapshot named {}; delete that first",
                         QuoteText(directory_), QuoteText(backup.snapshot.name));
}

Status ReceiveTarget::CheckCanReceive(const BackupIdentity& backup) const {
  if (HasSnapshotNamed(GetMarkerName(backup))) {
    return {};
  }
  for (const SnapshotInfo& snapshot : snapshots_) {
    if (snapshot.name.starts_with(kMarkerPrefix)) {
      return MakeError(EBUSY, "{} has an unfinished receive of another backup; repeat that first",
                       QuoteText(directory_));
    }
  }
  if (backup.base.id == 0) {
    return CheckEmpty(backup);
  }
  return HasSnapshot(backup.base.id)
             ? Status()
             : MakeError(ENOENT, "the backup of {} is incremental, and {} {} its base {}",
                         QuoteText(backup.snapshot.name), QuoteText(directory_),
                         HasSnapshotNamed(backup.base.name) ? "has only another snapshot named like"
                                                            : "has not received",
                         QuoteText(backup.base.name));
}

Result<std::unique_ptr<ChangeSet>> ReceiveTarget::ListChangesSince(
    const std::string& name, const BackupCallbacks& callbacks) const {
  ASSIGN_OR_RETURN(const SnapshotSource base, SnapshotSource::Open({directory_, name}));
  const SnapshotPath current = {directory_, kComparedSnapshotName};
  if (HasSnapshotNamed(current.name)) {
    RETURN_IF_ERROR(DeleteSnapshot(current));
  }
  RETURN_IF_ERROR(CreateSnapshot(current));
  auto changes = SnapshotSource::Open(current).and_then(
      [&](const SnapshotSource& snapshot) { return CompareSnapshots(&base, snapshot, callbacks); });
  RETURN_IF_ERROR(DeleteSnapshot(current));
  return changes;
}

Status ReceiveTarget::CheckUnchanged(const BackupIdentity& backup,
                                     const BackupCallbacks& callbacks) const {
  const std::string& base_name = FindSnapshot(backup.base.id)->name;
  ASSIGN_OR_RETURN(const auto changes, ListChangesSince(base_name, callbacks));
  ASSIGN_OR_RETURN(const auto path, FindLocalChange(*changes, GetStagingName(backup)));
  return !path ? Status()
               : MakeError(EEXIST,
                           "{} has changed since the base {}; receive the backups into a new "
                           "directory",
                           QuoteText(directory_ + *path), QuoteText(base_name));
}

Status ReceiveTarget::CheckResult(const BackupIdentity& backup,
                                  const BackupCallbacks& callbacks) const {
  ASSIGN_OR_RETURN(const auto changes, ListChangesSince(GetMarkerName(backup), callbacks));
  // The marker contains the staging directory.
  const uint64_t staging_hash = ComputeEntryHash("/" + GetStagingName(backup), {.mode = S_IFDIR});
  return changes->GetTreeHashDifference() + staging_hash == backup.tree_hash_difference
             ? Status()
             : MakeError(EEXIST,
                         "files in {} have been removed or changed during the unfinished receive "
                         "of {}; receive the backups into a new directory",
                         QuoteText(directory_), QuoteText(backup.snapshot.name));
}

Status ReceiveTarget::CheckLocation() const {
  const std::filesystem::path parent = std::filesystem::path(directory_).parent_path();
  const std::string directory = root_.Get() >= 0 ? directory_ : (parent / ".").string();
  RETURN_IF_ERROR(ListProjects(directory, {}));
  return {};
}

Status ReceiveTarget::CreateAndLock() {
  const bool is_missing = root_.Get() < 0;
  if (is_missing) {
    RETURN_IF_ERROR(
        AddPathToError(directory_, CheckCall(mkdir(directory_.c_str(), S_IRWXU), "create it")));
    ASSIGN_OR_RETURN(root_, OpenDescriptor(AT_FDCWD, directory_,
                                           O_RDONLY | O_DIRECTORY | O_NOFOLLOW, "open the target"));
  }
  if (flock(root_.Get(), LOCK_EX | LOCK_NB) < 0) {
    return MakeError(errno, "another receive has locked {}", QuoteText(directory_));
  }
  const Status status = is_project_ ? Status() : CreateProject(directory_);
  if (!status && is_missing) {
    rmdir(directory_.c_str());
  }
  return status.and_then([this] { return Refresh(); });
}

Result<ReceiveProgress> ReceiveTarget::LoadProgress(const BackupIdentity& backup) {
  Result<OwnedDescriptor> staging =
      OpenWithinMount(root_.Get(), GetStagingName(backup), O_RDONLY | O_DIRECTORY);
  if (HasErrorCode(staging, ENOENT)) {
    return ReceiveProgress{.step = ReceiveStep::kComplete, .is_resumed = true};
  }
  ASSIGN_OR_RETURN(staging_, AddPathToError(GetStagingName(backup), std::move(staging)));
  std::array<char, 64> text{};
  RETURN_IF_ERROR(
      CheckCall(fgetxattr(staging_.Get(), kProgressAttributeName, text.data(), text.size() - 1),
                "read the progress of the receive"));
  ReceiveProgress progress = {.is_resumed = true};
  int step = 0;
  std::istringstream(text.data()) >> step >> progress.member_count;
  progress.step = static_cast<ReceiveStep>(step);
  return progress;
}

Result<ReceiveProgress> ReceiveTarget::Begin(const BackupIdentity& backup,
                                             const BackupCallbacks& callbacks) {
  RETURN_IF_ERROR(CreateAndLock());
  RETURN_IF_ERROR(CheckCanReceive(backup));
  if (HasSnapshotNamed(GetMarkerName(backup))) {
    return LoadProgress(backup);
  }
  if (backup.base.id != 0) {
    RETURN_IF_ERROR(CheckUnchanged(backup, callbacks));
  }
  RETURN_IF_ERROR(MakeDirectoryWritable(root_));
  const std::string name = GetStagingName(backup);
  if (mkdirat(root_.Get(), name.c_str(), S_IRWXU) < 0 && errno != EEXIST) {
    return MakeSystemError("cannot create a directory in", QuoteText(directory_));
  }
  ASSIGN_OR_RETURN(
      staging_, AddPathToError(name, OpenWithinMount(root_.Get(), name, O_RDONLY | O_DIRECTORY)));
  RETURN_IF_ERROR(SaveProgress({}));
  if (const auto marker = CreateSnapshot({directory_, GetMarkerName(backup)}); !marker) {
    // Unless the outcome is unknown, no marker exists.
    if (marker.error().code != EIO && marker.error().code != ETIMEDOUT) {
      std::ignore = RemoveStaging(backup);
    }
    return tl::unexpected(marker.error());
  }
  return ReceiveProgress();
}

Status ReceiveTarget::SaveProgress(const ReceiveProgress& progress) const {
  const std::string text =
      fmt::format("{} {}", fmt::underlying(progress.step), progress.member_count);
  return CheckCall(fsetxattr(staging_.Get(), kProgressAttributeName, text.data(), text.size(), 0),
                   "save the progress of the receive");
}

Status ReceiveTarget::RemoveStaging(const BackupIdentity& backup) const {
  return CheckCall(unlinkat(root_.Get(), GetStagingName(backup).c_str(), AT_REMOVEDIR),
                   "remove the staging directory");
}

Status ReceiveTarget::Finish(const BackupIdentity& backup, const BackupCallbacks& callbacks) {
  RETURN_IF_ERROR(Refresh());
  const SnapshotPath marker = {directory_, GetMarkerName(backup)};
  if (!HasSnapshotNamed(marker.name)) {
    return {};
  }
  const SnapshotPath path = {directory_, backup.snapshot.name};
  if (!HasSnapshot(backup.snapshot.id)) {
    RETURN_IF_ERROR(CreateSnapshot(path, backup.snapshot.id));
  }
  SetBaseHold(path, /*is_held=*/true, callbacks);
  if (const SnapshotInfo* const base = FindSnapshot(backup.base.id)) {
    SetBaseHold({directory_, base->name}, /*is_held=*/false, callbacks);
  }
  RETURN_IF_ERROR(DeleteSnapshot(marker));
  return Refresh();
}

}  // namespace diskbound
