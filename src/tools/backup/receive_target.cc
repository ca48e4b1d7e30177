#include "tools/backup/receive_target.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "tools/admin/text.h"
#include "tools/backup/local_changes.h"
#include "tools/backup/result_check.h"
#include "tools/backup/send.h"
#include "tools/backup/tree_operations.h"

namespace diskbound {
namespace {

using project_protocol::SnapshotInfo;

constexpr std::string_view kMarkerPrefix = "unfinished-receive-";

// Two sends of one snapshot can differ, and so cannot continue each other.
std::string GetMarkerName(const BackupIdentity& backup) {
  return fmt::format("{}{:016x}", kMarkerPrefix, backup.snapshot.id ^ backup.plan_hash);
}

std::string GetStagingName(const BackupIdentity& backup) { return "." + GetMarkerName(backup); }

tl::unexpected<Error> MakeOtherReceiveError(const std::string& directory) {
  return MakeError(EBUSY,
                   "another receive is changing {}; repeat this one after its end, or after the "
                   "takeover of its node",
                   QuoteText(directory));
}

// Returns the sum of ComputeEntryHash over the staging directory in `marker`.
Result<uint64_t> ComputeStagingHash(const SnapshotSource& marker, const std::string& path,
                                    uint64_t damaged_buckets) {
  ASSIGN_OR_RETURN(const FetchedFiles fetched,
                   marker.Fetch(path, {StagingDirectory::kLockName}, FetchDetail::kAttributes));
  const FetchedFile& lock = fetched.files.at(0);
  return ComputeEntryHash(path, {.mode = S_IFDIR}, damaged_buckets) +
         (lock.Exists()
              ? ComputeEntryHash(path + '/' + StagingDirectory::kLockName, lock, damaged_buckets)
              : 0);
}

// Returns the path of the base's entry `old_path` after the operations, or nothing if they remove
// it.
Result<std::optional<std::string>> FindNewPath(BackupManifest& manifest,
                                               const std::string& old_path) {
  for (std::string path = old_path; !path.empty(); path = GetParentPath(path)) {
    ASSIGN_OR_RETURN(const std::optional<TreeOperation> operation, manifest.FindOperation(path));
    if (operation) {
      return operation->kind == TreeOperation::Kind::kAttach
                 ? std::optional(operation->path + old_path.substr(path.size()))
                 : std::nullopt;
    }
  }
  return old_path;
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

bool ReceiveTarget::HasReceived(const BackupIdentity& backup) const {
  return HasSnapshot(backup.snapshot.id) && !HasSnapshotNamed(GetMarkerName(backup));
}

Result<SnapshotSource> ReceiveTarget::OpenSnapshot(uint64_t id) const {
  return SnapshotSource::Open({directory_, FindSnapshot(id)->name});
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
  return !HasSnapshotNamed(backup.snapshot.name) || HasSnapshot(backup.snapshot.id)
             ? Status()
             : MakeError(EEXIST, "{} has another snapshot named {}; delete that first",
                         QuoteText(directory_), QuoteText(backup.snapshot.name));
}

Status ReceiveTarget::CheckNoOtherMarker(const BackupIdentity& backup) const {
  for (const SnapshotInfo& snapshot : snapshots_) {
    if (snapshot.name.starts_with(kMarkerPrefix) && snapshot.name != GetMarkerName(backup)) {
      return MakeError(EBUSY, "{} has an unfinished receive of another backup; repeat that first",
                       QuoteText(directory_));
    }
  }
  return {};
}

Status ReceiveTarget::CheckCanReceive(const BackupIdentity& backup) const {
  if (HasSnapshotNamed(GetMarkerName(backup))) {
    return {};
  }
  RETURN_IF_ERROR(CheckNoOtherMarker(backup));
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

Status ReceiveTarget::CheckUnchanged(const BackupIdentity& backup,
                                     const BackupCallbacks& callbacks) const {
  ASSIGN_OR_RETURN(const SnapshotSource base, OpenSnapshot(backup.base.id));
  // The backup has the root's attributes. A receive that was killed has left the directory.
  const auto is_ignored = [staging = "/" + GetStagingName(backup)](const std::string& path) {
    return path.empty() || IsWithinDirectory(path, staging);
  };
  ASSIGN_OR_RETURN(const auto path, FindLocalChange(base, is_ignored, callbacks));
  return !path ? Status()
               : MakeError(EEXIST,
                           "{} has changed since the base {}; receive the backups into a new "
                           "directory",
                           QuoteText(directory_ + *path), QuoteText(base.GetPath().name));
}

Status ReceiveTarget::CheckStillHas(const BackupIdentity& backup,
                                    const BackupCallbacks& callbacks) const {
  RETURN_IF_ERROR(CheckNoOtherMarker(backup));
  ASSIGN_OR_RETURN(const SnapshotSource snapshot, OpenSnapshot(backup.snapshot.id));
  const auto is_ignored = [](const std::string& /*path*/) { return false; };
  ASSIGN_OR_RETURN(const auto path, FindLocalChange(snapshot, is_ignored, callbacks));
  return !path ? Status()
               : MakeError(EEXIST,
                           "the directory already has the snapshot {}, but {} has changed since; "
                           "add missing files with `diskbound restore` from {}, or receive the "
                           "backups into a new directory",
                           QuoteText(snapshot.GetPath().name), QuoteText(directory_ + *path),
                           QuoteText(snapshot.Describe("")));
}

Result<std::set<std::string>> ReceiveTarget::ListNestedRoots() const {
  ASSIGN_OR_RETURN(const project_protocol::ProjectList list, ListProjects(directory_, {}));
  const std::string& root = list.projects.at(0).path;
  std::set<std::string> paths;
  for (const project_protocol::ProjectInfo& project : list.projects) {
    if (project.path != root && IsWithinDirectory(project.path, root)) {
      paths.insert(project.path.substr(root.size()));
    }
  }
  return paths;
}

Status ReceiveTarget::CheckNestedRootsAreKept(BackupManifest& manifest) const {
  ASSIGN_OR_RETURN(const std::set<std::string> roots, ListNestedRoots());
  for (const std::string& root : roots) {
    ASSIGN_OR_RETURN(const std::optional<std::string> path, FindNewPath(manifest, root));
    ASSIGN_OR_RETURN(const bool is_changed, path ? manifest.WritesWithin(*path) : true);
    if (is_changed) {
      return MakeError(
          EEXIST,
          "{} is another project, and the backup {} it; receive the backups into a new directory",
          QuoteText(directory_ + root), path ? "has files in" : "removes");
    }
  }
  return {};
}

Status ReceiveTarget::CheckResult(const BackupIdentity& backup, BackupManifest& manifest,
                                  FinishOptions options, const BackupCallbacks& callbacks) const {
  ASSIGN_OR_RETURN(const SnapshotSource snapshot, OpenSnapshot(backup.snapshot.id));
  RETURN_IF_ERROR(CheckMembers(manifest, snapshot, options.skips_owners, callbacks));
  const std::string staging_path = "/" + GetStagingName(backup);
  std::optional<SnapshotSource> base;
  uint64_t staging_hash = 0;
  if (HasSnapshot(backup.base.id)) {
    ASSIGN_OR_RETURN(base, OpenSnapshot(backup.base.id));
  } else if (backup.base.id != 0) {
    // A user has deleted the base during the unfinished receive.
    ASSIGN_OR_RETURN(base, SnapshotSource::Open({directory_, GetMarkerName(backup)}));
    ASSIGN_OR_RETURN(staging_hash, ComputeStagingHash(*base, staging_path, backup.damaged_buckets));
  }
  // The notice of a full comparison would repeat that of the send.
  const BackupCallbacks progress_only = {callbacks.report_progress, [](const std::string&) {}};
  ASSIGN_OR_RETURN(const auto changes,
                   CompareSnapshots(base ? &*base : nullptr, snapshot, progress_only));
  RETURN_IF_ERROR(CheckChanges(manifest, *changes, snapshot, staging_path));
  // The hashes also differ, harmlessly, if a repair of release 0.4.0 has changed the source's base.
  return !options.checks_tree_hash ||
                 changes->GetTreeHashDifference(backup.damaged_buckets) + staging_hash ==
                     backup.tree_hash_difference
             ? Status()
             : MakeError(kDifferenceError, "{} lacks a removal or a rename", QuoteText(directory_));
}

Status ReceiveTarget::CheckLocation() const {
  const std::filesystem::path parent = std::filesystem::path(directory_).parent_path();
  const std::string directory = root_.Get() >= 0 ? directory_ : (parent / ".").string();
  RETURN_IF_ERROR(ListProjects(directory, {}));
  return {};
}

Status ReceiveTarget::CreateIfMissing() {
  const bool is_missing = root_.Get() < 0;
  if (is_missing) {
    RETURN_IF_ERROR(
        AddPathToError(directory_, CheckCall(mkdir(directory_.c_str(), S_IRWXU), "create it")));
    ASSIGN_OR_RETURN(root_, OpenDescriptor(AT_FDCWD, directory_,
                                           O_RDONLY | O_DIRECTORY | O_NOFOLLOW, "open the target"));
  }
  const Status status = is_project_ ? Status() : CreateProject(directory_);
  if (!status && is_missing) {
    rmdir(directory_.c_str());
  }
  return status.and_then([this] { return Refresh(); });
}

std::set<uint64_t> ReceiveTarget::ListReceiveSnapshots() const {
  std::set<uint64_t> ids;
  for (const SnapshotInfo& snapshot : snapshots_) {
    if (snapshot.is_send_base || snapshot.name.starts_with(kMarkerPrefix)) {
      ids.insert(snapshot.id);
    }
  }
  return ids;
}

Status ReceiveTarget::CheckNoOtherReceive(const std::set<uint64_t>& ids) {
  RETURN_IF_ERROR(Refresh());
  return ListReceiveSnapshots() == ids ? Status() : MakeOtherReceiveError(directory_);
}

Status ReceiveTarget::OpenStaging(const BackupIdentity& backup) {
  auto staging = StagingDirectory::Open(root_, GetStagingName(backup));
  if (HasErrorCode(staging, EBUSY)) {
    return MakeOtherReceiveError(directory_);
  }
  if (!HasErrorCode(staging, ENOENT)) {
    ASSIGN_OR_RETURN(staging_, AddPathToError(GetStagingName(backup), std::move(staging)));
  }
  return {};
}

Status ReceiveTarget::CreateMarker(const BackupIdentity& backup,
                                   const std::set<uint64_t>& receive_ids) {
  ASSIGN_OR_RETURN(const struct stat root_status, root_.ReadStatus());
  RETURN_IF_ERROR(MakeDirectoryWritable(root_));
  if (mkdirat(root_.Get(), GetStagingName(backup).c_str(), S_IRWXU) < 0 && errno != EEXIST) {
    return MakeSystemError("cannot create a directory in", QuoteText(directory_));
  }
  RETURN_IF_ERROR(OpenStaging(backup));
  if (!staging_) {
    return MakeOtherReceiveError(directory_);
  }
  const SnapshotPath marker = {directory_, GetMarkerName(backup)};
  const auto create = [&]() -> Status {
    RETURN_IF_ERROR(CheckNoOtherReceive(receive_ids));
    RETURN_IF_ERROR(staging_->SaveProgress({}));
    ASSIGN_OR_RETURN(const SnapshotInfo info, CreateSnapshot(marker));
    // The receive of another backup has another lock.
    std::set<uint64_t> expected_ids = receive_ids;
    expected_ids.insert(info.id);
    Status status = CheckNoOtherReceive(expected_ids);
    RETURN_IF_ERROR(status ? Status() : DeleteSnapshot(marker));
    return status;
  };
  const Status status = create();
  // After these two errors, the marker may still appear.
  if (!status && status.error().code != EIO && status.error().code != ETIMEDOUT && Refresh() &&
      !HasSnapshotNamed(marker.name) && RemoveStaging()) {
    fchmod(root_.Get(), root_status.st_mode & ALLPERMS);
    std::ignore = ApplyTimes(root_, root_status);
  }
  return status;
}

Result<ReceiveProgress> ReceiveTarget::Begin(const BackupIdentity& backup, BackupManifest& manifest,
                                             const BackupCallbacks& callbacks) {
  RETURN_IF_ERROR(CreateIfMissing());
  if (HasReceived(backup)) {
    return MakeOtherReceiveError(directory_);
  }
  const std::set<uint64_t> receive_ids = ListReceiveSnapshots();
  if (HasSnapshotNamed(GetMarkerName(backup))) {
    RETURN_IF_ERROR(OpenStaging(backup));
    RETURN_IF_ERROR(CheckNoOtherReceive(receive_ids));
    return staging_ ? staging_->LoadProgress()
                    : ReceiveProgress{.step = ReceiveStep::kComplete, .is_resumed = true};
  }
  // These checks precede the lock, whose directory changes the root.
  const Status status = CheckCanReceive(backup).and_then([&] {
    return backup.base.id == 0 ? Status() : CheckUnchanged(backup, callbacks).and_then([&] {
      return CheckNestedRootsAreKept(manifest);
    });
  });
  RETURN_IF_ERROR(CheckNoOtherReceive(receive_ids));
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(CreateMarker(backup, receive_ids));
  return ReceiveProgress();
}

Status ReceiveTarget::RemoveStaging() { return std::exchange(staging_, nullptr)->Remove(); }

Status ReceiveTarget::Finish(const BackupIdentity& backup, BackupManifest& manifest,
                             FinishOptions options, const BackupCallbacks& callbacks) {
  RETURN_IF_ERROR(Refresh());
  const SnapshotPath path = {directory_, backup.snapshot.name};
  if (!HasSnapshot(backup.snapshot.id)) {
    RETURN_IF_ERROR(CreateSnapshot(path, backup.snapshot.id));
    RETURN_IF_ERROR(Refresh());
  }
  const Status status = HasSnapshot(backup.snapshot.id)
                            ? CheckResult(backup, manifest, options, callbacks)
                            : MakeOtherReceiveError(directory_);
  if (HasErrorCode(status, kDifferenceError)) {
    std::ignore = DeleteSnapshot(path);
    return MakeError(kDifferenceError,
                     "{}, so files have been removed or changed during the unfinished receive of "
                     "{}, or before it; if a repetition fails too, receive the backups into a new "
                     "directory",
                     status.error().ToString(), QuoteText(backup.snapshot.name));
  }
  RETURN_IF_ERROR(TolerateDeniedCheck(status, callbacks));
  SetBaseHold(path, /*is_held=*/true, callbacks);
  if (const SnapshotInfo* const base = FindSnapshot(backup.base.id)) {
    SetBaseHold({directory_, base->name}, /*is_held=*/false, callbacks);
  }
  RETURN_IF_ERROR(DeleteSnapshot({directory_, GetMarkerName(backup)}));
  RETURN_IF_ERROR(Refresh());
  return HasSnapshot(backup.snapshot.id) ? Status() : MakeOtherReceiveError(directory_);
}

}  // namespace diskbound
