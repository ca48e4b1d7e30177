// The calls of node/api/projects.h, through a mount. `directory` is a path.
#pragma once

#include "protocol/project_protocol.h"

namespace diskbound {

// DIRECTORY@NAME.
struct SnapshotPath {
  // Returns the path of the snapshot's files.
  [[nodiscard]] std::string GetContentsPath() const;

  std::string directory;
  std::string name;
};

// Splits `text` at its last "@". It also accepts DIRECTORY/.snapshots/NAME. Without a directory, as
// in "@NAME", that is `default_directory`.
Result<SnapshotPath> ParseSnapshotPath(std::string text, std::string default_directory = ".");

Status CreateProject(const std::string& directory);
Status DeleteProject(const std::string& directory);
// Makes the paths in the result absolute.
Result<project_protocol::ProjectList> ListProjects(const std::string& directory,
                                                   project_protocol::ListRequest request);
// Like ListProjects, for the whole volume of the working directory or, outside one, of every
// Diskbound mount.
Result<std::vector<project_protocol::ProjectInfo>> ListMountedProjects(
    project_protocol::ListRequest request);
// Fails unless `directory` is the root of a project.
Result<project_protocol::ProjectInfo> GetProject(const std::string& directory,
                                                 project_protocol::ListRequest request);

Status SetQuota(const std::string& directory, project_protocol::QuotaRequest request);
Status RecountProject(const std::string& directory);

// With an `id` of 0, the snapshot gets a random one.
Result<project_protocol::SnapshotInfo> CreateSnapshot(const SnapshotPath& path, uint64_t id = 0);
Status DeleteSnapshot(const SnapshotPath& path);
Status SetSnapshotHold(const SnapshotPath& path, project_protocol::HoldKind kind, bool is_held);
Status SetSchedule(const std::string& directory, project_protocol::Schedule schedule);

}  // namespace diskbound
