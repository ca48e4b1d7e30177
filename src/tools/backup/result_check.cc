#include "tools/backup/result_check.h"

#include <unistd.h>

#include "tools/admin/text.h"
#include "tools/backup/interval_timer.h"
#include "tools/backup/member_loader.h"
#include "tools/backup/ordered_jobs.h"

namespace diskbound {
namespace {

constexpr size_t kCheckJobCount = 16;

tl::unexpected<Error> MakeDifferenceError(const SnapshotSource& snapshot, const std::string& path,
                                          std::string_view difference) {
  return MakeError(kDifferenceError, "{} {}", QuoteText(snapshot.GetPath().directory + path),
                   difference);
}

Result<FetchedFile> FetchEntry(const SnapshotSource& snapshot, const std::string& path) {
  return snapshot.Fetch(GetParentPath(path), {GetLastName(path)}, FetchDetail::kAttributes)
      .map([](const FetchedFiles& fetched) { return fetched.files.at(0); });
}

Status CheckMember(const ListedMember& expected, const FetchedFile& file,
                   const SnapshotSource& snapshot, bool skips_owners) {
  if (!file.Exists()) {
    return MakeDifferenceError(snapshot, expected.path, "is missing");
  }
  if (!expected.hard_link_source.empty()) {
    const Result<FetchedFile> source = FetchEntry(snapshot, expected.hard_link_source);
    RETURN_IF_ERROR(HasErrorCode(source, ENOENT) ? FetchedFile() : source);
    return source && source->id == file.id
               ? Status()
               : MakeDifferenceError(snapshot, expected.path, "is not the backup's hard link");
  }
  if (file.is_nested_project) {
    return {};
  }
  ASSIGN_OR_RETURN(const Member member, LoadMemberAttributes(snapshot, expected.path, file));
  return ComputeAttributeHash(skips_owners ? RemoveOwner(member) : member) ==
                 expected.attribute_hash
             ? Status()
             : MakeDifferenceError(snapshot, expected.path,
                                   "has another type, size, mode, owner, time or attribute");
}

// `batch` is the root, or a NameBatch of members with one parent.
Status CheckMemberBatch(const std::vector<ListedMember>& batch, const NameBatch& names,
                        const SnapshotSource& snapshot, bool skips_owners) {
  ASSIGN_OR_RETURN(
      const FetchedFiles fetched,
      snapshot.Fetch(GetParentPath(batch.front().path), names.names, FetchDetail::kAttributes));
  for (size_t index = 0; index < batch.size(); ++index) {
    RETURN_IF_ERROR(CheckMember(batch[index], fetched.files.at(index), snapshot, skips_owners));
  }
  return {};
}

Result<bool> ExplainsRemoval(BackupManifest& manifest, const std::string& old_path) {
  using enum TreeOperation::Kind;
  ASSIGN_OR_RETURN(std::optional<TreeOperation> operation, manifest.FindOperation(old_path));
  if (operation) {
    // A member replaces a renamed file that has also changed.
    return operation->kind == kAttach ? manifest.HasMember(operation->path) : true;
  }
  // A removed directory can have entries that the source's base has lost in a repair.
  for (std::string path = GetParentPath(old_path); !operation && !path.empty();
       path = GetParentPath(path)) {
    ASSIGN_OR_RETURN(operation, manifest.FindOperation(path));
  }
  return operation && operation->kind == kRemoveDirectory;
}

Result<bool> ExplainsChange(BackupManifest& manifest, const Change& change,
                            const SnapshotSource& snapshot) {
  if (change.kind == ChangeKind::kRemoved) {
    return ExplainsRemoval(manifest, change.path);
  }
  if (change.kind == ChangeKind::kRenamed) {
    // The names of a file with several links can be paired in more than one way.
    ASSIGN_OR_RETURN(const auto operation, manifest.FindOperation(change.old_path));
    return operation ? manifest.CreatesPath(change.path) : false;
  }
  ASSIGN_OR_RETURN(const bool is_member, manifest.ConfirmMember(change.path));
  return is_member ? true : IsChangeOfNestedRoot(change, snapshot);
}

}  // namespace

Member RemoveOwner(Member member) {
  member.attributes.has_owner = false;
  member.attributes.status.st_mode &= ~mode_t{S_ISUID | S_ISGID};
  return member;
}

Status CheckMembers(BackupManifest& manifest, const SnapshotSource& snapshot, bool skips_owners,
                    const BackupCallbacks& callbacks) {
  OrderedJobs<void> jobs(kCheckJobCount, std::identity());
  std::vector<ListedMember> batch;
  NameBatch names;
  const auto start_batch = [&] {
    return jobs.Start(
        {}, std::bind_front(CheckMemberBatch, std::exchange(batch, {}), std::exchange(names, {}),
                            std::cref(snapshot), skips_owners));
  };
  IntervalTimer timer;
  uint64_t member_count = 0;
  RETURN_IF_ERROR(manifest.VisitMembers([&](ListedMember member) -> Status {
    if (!batch.empty() &&
        (names.IsFull() || GetParentPath(member.path) != GetParentPath(batch.back().path))) {
      RETURN_IF_ERROR(start_batch());
    }
    if (++member_count; timer.IsDue()) {
      callbacks.report_progress(fmt::format("checked {} names", member_count));
    }
    names.Add(member.path.empty() ? "." : GetLastName(member.path));
    batch.push_back(std::move(member));
    return {};
  }));
  return start_batch().and_then([&] { return jobs.Drain(); });
}

Status CheckChanges(BackupManifest& manifest, ChangeSet& changes, const SnapshotSource& snapshot,
                    const std::string& staging_path) {
  RETURN_IF_ERROR(changes.VisitChanges([&](const Change& change) -> Status {
    if (change.kind == ChangeKind::kRemoved && IsWithinDirectory(change.path, staging_path)) {
      return {};
    }
    ASSIGN_OR_RETURN(const bool is_expected, ExplainsChange(manifest, change, snapshot));
    constexpr std::array kVerbs = {"", "added", "modified", "renamed", "removed"};
    return is_expected ? Status()
                       : MakeDifferenceError(snapshot, change.path,
                                             fmt::format("has been {}, but not by the backup",
                                                         kVerbs.at(fmt::underlying(change.kind))));
  }));
  // A file with new contents can have the attributes of the previous one.
  ASSIGN_OR_RETURN(const std::optional<std::string> path, manifest.FindUnconfirmedMember());
  return path ? MakeDifferenceError(snapshot, *path, "has not been written") : Status();
}

Status TolerateDeniedCheck(const Status& status, const BackupCallbacks& callbacks) {
  if (!HasErrorCode(status, EACCES) || geteuid() == 0) {
    return status;
  }
  callbacks.report_notice("only root can check the whole result: " + status.error().ToString());
  return {};
}

Result<bool> IsChangeOfNestedRoot(const Change& change, const SnapshotSource& snapshot) {
  if (change.kind != ChangeKind::kModified || !change.is_directory || change.path.empty()) {
    return false;
  }
  return FetchEntry(snapshot, change.path).map([](const FetchedFile& file) {
    return file.is_nested_project;
  });
}

}  // namespace diskbound
