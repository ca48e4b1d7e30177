// The administration of projects and snapshots, through any node. Calls fail as those of
// Filesystem do, and errors have a message for the user.
#pragma once

#include "node/api/filesystem.h"
#include "protocol/project_protocol.h"

namespace diskbound {

// `root` must be the root directory of a project, or a call fails with EINVAL. Only root and the
// owner of that directory may change its snapshots.
class Projects {
 public:
  // `filesystem` must be mounted.
  explicit Projects(Filesystem& filesystem) : node_(*filesystem.node_) {}

  // These two are for root only. The root of a project cannot be removed: EBUSY.
  Task<Status> CreateProject(const Credentials& caller, InodeId directory);
  // Keeps the files. Fails with ENOTEMPTY while the project has snapshots.
  Task<Status> DeleteProject(const Credentials& caller, InodeId root);
  Task<Result<project_protocol::ProjectList>> ListProjects(const Credentials& caller,
                                                           InodeId directory,
                                                           project_protocol::ListRequest request);

  // For root only, like the next call. The limits apply once the project has been counted.
  Task<Status> SetQuota(const Credentials& caller, InodeId root,
                        project_protocol::QuotaRequest request);
  // This call, CreateProject and SetQuota leave the count of a large tree to the background.
  Task<Status> RecountProject(const Credentials& caller, InodeId root);

  // The snapshot shows the commits up to an instant during the call, and so lacks the writes that
  // a power failure would lose. It stops at the roots of other projects.
  Task<Result<project_protocol::SnapshotInfo>> CreateSnapshot(
      const Credentials& caller, InodeId root, project_protocol::SnapshotRequest request);
  // The blocks are freed in the background. Fails with EBUSY if the snapshot is held.
  Task<Status> DeleteSnapshot(const Credentials& caller, InodeId root,
                              project_protocol::SnapshotRequest request);
  Task<Status> SetHold(const Credentials& caller, InodeId root,
                       project_protocol::HoldRequest request);
  Task<Status> SetSchedule(const Credentials& caller, InodeId root,
                           project_protocol::Schedule schedule);

 private:
  Node& node_;
};

}  // namespace diskbound
