// Reads snapshots in bulk, for protocol/backup_protocol.h. Calls fail as those of Filesystem do.
#pragma once

#include "node/api/filesystem.h"
#include "protocol/backup_protocol.h"

namespace diskbound {

class Backups {
 public:
  // `filesystem` must be mounted.
  explicit Backups(Filesystem& filesystem) : node_(*filesystem.node_) {}

  // Needs the permission to search `directory`, which is in a snapshot. Returns only data that the
  // caller may read.
  Task<Result<backup_protocol::FetchedFiles>> FetchFiles(const Credentials& caller,
                                                         InodeId directory,
                                                         backup_protocol::FetchRequest request);

  // Takes a time in proportion to the records that have changed, and only its single steps have a
  // timeout. Only root gets hints with names, since others may be unable to list those.
  Task<Result<backup_protocol::ChangeHints>> ListChangeHints(
      const Credentials& caller, InodeId root, backup_protocol::ChangeRequest request);

 private:
  Node& node_;
};

}  // namespace diskbound
