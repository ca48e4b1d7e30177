// The members and operations of the backups of one receive, without their data.
#pragma once

#include "tools/backup/database.h"
#include "tools/backup/member.h"
#include "tools/backup/operation.h"

namespace diskbound {

struct ListedMember {
  std::string path;
  // See ComputeAttributeHash.
  uint64_t attribute_hash = 0;
  std::string hard_link_source;
};

// A view of one backup. Copies and siblings share a temporary database, so none is thread-safe.
class BackupManifest {
 public:
  static Result<BackupManifest> Create();
  // Returns an empty manifest for the next backup.
  [[nodiscard]] BackupManifest MakeSibling() const { return {database_, index_ + 1}; }

  Status AddMember(const Member& member);
  Status AddOperation(const TreeOperation& operation);

  // In the order of the archives.
  Status VisitMembers(const std::function<Status(ListedMember)>& visit);
  // Visits the members that have the mark of lost writes.
  Status VisitMarkedFiles(const std::function<Status(const std::string& path)>& visit);
  // Records that the receive has written `path`. Returns whether that is a member.
  Result<bool> ConfirmMember(const std::string& path);
  // Returns a member without ConfirmMember, other than a directory or a hard link.
  Result<std::optional<std::string>> FindUnconfirmedMember();

  Result<bool> HasMember(const std::string& path);
  // Whether a member or an attachment has the new path `path`.
  Result<bool> CreatesPath(const std::string& path);
  // Whether a member has a path below `directory`, or is no directory and has that path.
  Result<bool> WritesWithin(const std::string& directory);
  // Returns the operation that removes or detaches the base's `old_path`. For a rename, that is the
  // kAttach.
  Result<std::optional<TreeOperation>> FindOperation(const std::string& old_path);

 private:
  BackupManifest(std::shared_ptr<Database> database, int64_t index)
      : database_(std::move(database)), index_(index) {}

  // `sql` has the parameters `index_` and the key of `path`.
  Result<bool> HasRow(const char* sql, const std::string& path);

  std::shared_ptr<Database> database_;
  int64_t index_;
};

}  // namespace diskbound
