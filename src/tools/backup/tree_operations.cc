#include "tools/backup/tree_operations.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>

#include "tools/admin/node_client.h"
#include "tools/backup/ordered_jobs.h"
#include "tools/backup/received_marks.h"

namespace diskbound {
namespace {

constexpr size_t kOperationJobCount = 64;

// With `creates`, adds the directories of `path` that are missing.
Result<OwnedDescriptor> OpenOperationDirectory(const OwnedDescriptor& root, const std::string& path,
                                               bool creates) {
  Result<OwnedDescriptor> directory = OpenBeneath(root, path, O_PATH | O_DIRECTORY);
  if (creates && HasErrorCode(directory, ENOENT) && !path.empty()) {
    ASSIGN_OR_RETURN(const OwnedDescriptor parent,
                     OpenOperationDirectory(root, GetParentPath(path), creates));
    if (mkdirat(parent.Get(), GetLastName(path).c_str(), S_IRWXU) < 0 && errno != EEXIST) {
      return MakeCallError("create its directory");
    }
    directory = OpenWithinMount(parent.Get(), GetLastName(path), O_PATH | O_DIRECTORY);
  }
  if (directory) {
    RETURN_IF_ERROR(MakeDirectoryWritable(*directory));
  }
  return directory;
}

// A repair of release 0.4.0 removed an entry from the source's base too, so no operation names it.
Status RemoveBaseDirectory(const OwnedDescriptor& parent, const std::string& name) {
  if (Status status = CheckCall(unlinkat(parent.Get(), name.c_str(), AT_REMOVEDIR), "remove it");
      !HasErrorCode(status, ENOTEMPTY)) {
    return status;
  }
  RETURN_IF_ERROR(CallNode(parent.GetPath(), admin_protocol::kRemoveTree, NodeAccess::kChange,
                           Bytes(name.begin(), name.end())));
  return {};
}

Status DetachEntry(const OwnedDescriptor& parent, const std::string& path,
                   const OwnedDescriptor& staging, const std::string& staged_name) {
  const std::string name = GetLastName(path);
  // A move of a directory also needs the permission to write to it.
  if (geteuid() != 0) {
    std::ignore =
        OpenWithinMount(parent.Get(), name, O_PATH | O_DIRECTORY).and_then(MakeDirectoryWritable);
  }
  return RunWithSuspendedMark(staging, parent, name, PathSide::kBase, path, [&] {
    return CheckCall(renameat(parent.Get(), name.c_str(), staging.Get(), staged_name.c_str()),
                     "rename it");
  });
}

Status ApplyTreeOperation(const TreeOperation& operation, const OwnedDescriptor& root,
                          const OwnedDescriptor& staging) {
  using enum TreeOperation::Kind;
  ASSIGN_OR_RETURN(
      const OwnedDescriptor parent,
      OpenOperationDirectory(root, GetParentPath(operation.path), operation.kind == kAttach));
  const std::string name = GetLastName(operation.path);
  const std::string staged_name = std::to_string(operation.rename_number);
  switch (operation.kind) {
    case kUnlink:
      return CheckCall(unlinkat(parent.Get(), name.c_str(), 0), "remove it");
    case kRemoveDirectory:
      return RemoveBaseDirectory(parent, name);
    case kDetach:
      return DetachEntry(parent, operation.path, staging, staged_name);
    case kAttach:
      break;
  }
  return CheckCall(renameat(staging.Get(), staged_name.c_str(), parent.Get(), name.c_str()),
                   "rename an entry to it");
}

}  // namespace

Status MakeDirectoryWritable(const OwnedDescriptor& directory) {
  if (geteuid() == 0) {
    return {};
  }
  ASSIGN_OR_RETURN(const struct stat status, directory.ReadStatus());
  return (status.st_mode & S_IRWXU) == S_IRWXU
             ? Status()
             : CheckCall(chmod(directory.GetPath().c_str(), (status.st_mode & ALLPERMS) | S_IRWXU),
                         "make its directory writable");
}

Result<bool> ApplyTreeOperations(BackupArchives& archives, OperationPhase phase,
                                 const OwnedDescriptor& root, const OwnedDescriptor& staging,
                                 const std::function<void()>& count_operation) {
  std::atomic<bool> has_all_entries = true;
  OrderedJobs<void> jobs(kOperationJobCount, std::identity());
  int64_t previous_depth = 0;
  RETURN_IF_ERROR(archives.VisitOperations([&](const TreeOperation& operation) -> Status {
    if ((operation.kind == TreeOperation::Kind::kAttach) != (phase == OperationPhase::kAttach)) {
      return {};
    }
    // Only operations of one depth are independent.
    const int64_t depth = std::ranges::count(operation.path, '/');
    if (std::exchange(previous_depth, depth) != depth) {
      RETURN_IF_ERROR(jobs.Drain());
    }
    count_operation();
    return jobs.Start({}, [&root, &staging, &has_all_entries, operation] {
      // ENOENT: an interrupted receive has applied it, or the entry was a socket.
      const Status status = ApplyTreeOperation(operation, root, staging);
      if (!HasErrorCode(status, ENOENT)) {
        return AddPathToError("." + operation.path, status);
      }
      has_all_entries = false;
      return Status();
    });
  }));
  RETURN_IF_ERROR(jobs.Drain());
  return has_all_entries.load();
}

}  // namespace diskbound
