#include "tools/projects/project_client.h"

#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "base/limits.h"
#include "tools/admin/mount_list.h"
#include "tools/admin/node_client.h"
#include "tools/admin/text.h"

namespace diskbound {
namespace {

namespace fs = std::filesystem;
using admin_protocol::DecodeValue;
using admin_protocol::EncodeValue;
using project_protocol::ListRequest;
using project_protocol::ProjectInfo;
using project_protocol::ProjectList;

Status RequestChange(const std::string& directory, admin_protocol::Operation operation,
                     const Bytes& argument = {}) {
  return CallNode(directory, operation, NodeAccess::kChange, argument).map([](const Bytes&) {});
}

Result<ProjectList> RequestList(const std::string& directory, ListRequest request) {
  return CallNode(directory, project_protocol::kListProjects, NodeAccess::kQuery,
                  EncodeValue(request))
      .and_then(DecodeValue<ProjectList>);
}

std::string RemoveTrailingSlashes(std::string path) {
  while (path.size() > 1 && path.ends_with('/')) {
    path.pop_back();
  }
  return path;
}

Status MakePathsAbsolute(const std::string& directory, ProjectList& list) {
  std::error_code error;
  const fs::path base = fs::canonical(directory, error);
  if (error) {
    return MakeError(error.value(), "cannot resolve {}: {}", QuoteText(directory), error.message());
  }
  for (ProjectInfo& project : list.projects) {
    project.path = RemoveTrailingSlashes((base / project.path).lexically_normal());
  }
  return {};
}

// Returns only that of the working directory, if it is in one.
Result<std::vector<std::string>> FindMountPoints() {
  ASSIGN_OR_RETURN(const std::vector<MountDescription> mounts, ListProcessMounts());
  std::error_code error;
  const std::string working_directory = fs::current_path(error).string() + "/";
  std::vector<std::string> mount_points;
  for (const MountDescription& mount : mounts) {
    if (mount.is_diskbound) {
      if (working_directory.starts_with(mount.mount_point + "/")) {
        return std::vector<std::string>{mount.mount_point};
      }
      mount_points.push_back(mount.mount_point);
    }
  }
  if (mount_points.empty()) {
    return MakeError(ENOENT, "this host has no Diskbound mount");
  }
  return mount_points;
}

}  // namespace

std::string SnapshotPath::GetContentsPath() const {
  return fs::path(directory) / kSnapshotDirectoryName / name;
}

Result<SnapshotPath> ParseSnapshotPath(std::string text, std::string default_directory) {
  const fs::path path = RemoveTrailingSlashes(text);
  const size_t index = path.native().rfind('@');
  SnapshotPath result;
  if (index != std::string::npos && path.native().find('/', index) == std::string::npos) {
    result = {path.native().substr(0, index), path.native().substr(index + 1)};
  } else if (path.parent_path().filename() == kSnapshotDirectoryName) {
    result = {path.parent_path().parent_path(), path.filename()};
  }
  if (result.name.empty() || result.name.size() > kMaxNameSize) {
    return MakeError(EINVAL,
                     "expected DIRECTORY@NAME with a NAME of 1 to {} bytes and no \"/\"; got {}",
                     kMaxNameSize, QuoteText(text));
  }
  if (result.directory.empty()) {
    result.directory = std::move(default_directory);
  }
  return result;
}

Status CreateProject(const std::string& directory) {
  return RequestChange(directory, project_protocol::kCreateProject);
}

Status DeleteProject(const std::string& directory) {
  return RequestChange(directory, project_protocol::kDeleteProject);
}

Result<ProjectList> ListProjects(const std::string& directory, ListRequest request) {
  ASSIGN_OR_RETURN(ProjectList list, RequestList(directory, request));
  RETURN_IF_ERROR(MakePathsAbsolute(directory, list));
  return list;
}

Result<std::vector<ProjectInfo>> ListMountedProjects(ListRequest request) {
  ASSIGN_OR_RETURN(const std::vector<std::string> mount_points, FindMountPoints());
  std::set<std::array<uint8_t, 16>> volumes;
  std::vector<ProjectInfo> projects;
  Status last_refusal;
  for (const std::string& mount_point : mount_points) {
    Result<ProjectList> list = ListProjects(mount_point, request);
    // A bind mount can show a file or a snapshot.
    if (HasErrorCode(list, ENOTDIR) || HasErrorCode(list, EINVAL)) {
      last_refusal = tl::unexpected(list.error());
      continue;
    }
    RETURN_IF_ERROR(list);
    if (volumes.insert(list->volume_uuid).second) {
      std::ranges::move(list->projects, std::back_inserter(projects));
    }
  }
  RETURN_IF_ERROR(volumes.empty() ? last_refusal : Status());
  return projects;
}

Result<ProjectInfo> GetProject(const std::string& directory, ListRequest request) {
  ASSIGN_OR_RETURN(ProjectList list, RequestList(directory, request));
  const bool is_root = list.projects.at(0).path.empty();
  RETURN_IF_ERROR(MakePathsAbsolute(directory, list));
  if (!is_root) {
    return MakeError(EINVAL, "{} is not the root of a project; it is in the project {}",
                     QuoteText(directory), QuoteText(list.projects.front().path));
  }
  return std::move(list.projects.front());
}

Result<project_protocol::SnapshotInfo> CreateSnapshot(const SnapshotPath& path, uint64_t id) {
  return CallNode(path.directory, project_protocol::kCreateSnapshot, NodeAccess::kChange,
                  EncodeValue(project_protocol::SnapshotRequest{path.name, id}))
      .and_then(DecodeValue<project_protocol::SnapshotInfo>);
}

Status DeleteSnapshot(const SnapshotPath& path) {
  return RequestChange(path.directory, project_protocol::kDeleteSnapshot,
                       EncodeValue(project_protocol::SnapshotRequest{path.name}));
}

Status SetSnapshotHold(const SnapshotPath& path, project_protocol::HoldKind kind, bool is_held) {
  return RequestChange(path.directory, project_protocol::kSetHold,
                       EncodeValue(project_protocol::HoldRequest{path.name, kind, is_held}));
}

Status SetQuota(const std::string& directory, project_protocol::QuotaRequest request) {
  return RequestChange(directory, project_protocol::kSetQuota, EncodeValue(request));
}

Status RecountProject(const std::string& directory) {
  return RequestChange(directory, project_protocol::kRecountProject);
}

Status SetSchedule(const std::string& directory, project_protocol::Schedule schedule) {
  return RequestChange(directory, project_protocol::kSetSchedule, EncodeValue(schedule));
}

}  // namespace diskbound
