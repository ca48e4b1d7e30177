// The project that backups are received into, and the record of an unfinished receive.
//
// A receive creates a staging directory, whose extended attribute records its progress, and then a
// marker snapshot. At its end it removes the directory, creates the backup's snapshot and deletes
// the marker. So a marker without the directory says that only those last steps remain, unless a
// user has removed it, which CheckResult detects.
#pragma once

#include "tools/backup/comparison.h"

namespace diskbound {

// The values are stored.
enum class ReceiveStep : uint8_t { kDetach, kAttach, kExtract, kComplete };

struct ReceiveProgress {
  ReceiveStep step = ReceiveStep::kDetach;
  // For kExtract: the members that are durable.
  uint64_t member_count = 0;
  bool is_resumed = false;
};

class ReceiveTarget {
 public:
  // Changes nothing. `directory` may be missing, or not be a project yet.
  static Result<ReceiveTarget> Open(std::string directory);

  [[nodiscard]] bool HasSnapshot(uint64_t id) const { return FindSnapshot(id) != nullptr; }
  // Fails unless the directory, or the parent of a missing one, is in a Diskbound mount.
  [[nodiscard]] Status CheckLocation() const;
  // Fails unless `backup` continues what the target has. Changes nothing.
  [[nodiscard]] Status CheckCanReceive(const BackupIdentity& backup) const;
  // Fails if another snapshot has the name that `backup` needs.
  [[nodiscard]] Status CheckNameIsFree(const BackupIdentity& backup) const;

  // Starts or resumes the receive of `backup`. Fails without a change if the files differ from its
  // base.
  Result<ReceiveProgress> Begin(const BackupIdentity& backup, const BackupCallbacks& callbacks);
  [[nodiscard]] const OwnedDescriptor& GetRoot() const { return root_; }
  [[nodiscard]] const OwnedDescriptor& GetStaging() const { return staging_; }
  [[nodiscard]] Status SaveProgress(const ReceiveProgress& progress) const;
  // Moves the progress to ReceiveStep::kComplete.
  [[nodiscard]] Status RemoveStaging(const BackupIdentity& backup) const;
  // Follows RemoveStaging. Fails unless the changes since the marker are those of `backup`.
  [[nodiscard]] Status CheckResult(const BackupIdentity& backup,
                                   const BackupCallbacks& callbacks) const;
  // Creates the snapshot unless it exists, and holds it in place of the base.
  Status Finish(const BackupIdentity& backup, const BackupCallbacks& callbacks);

 private:
  Status Refresh();
  [[nodiscard]] const project_protocol::SnapshotInfo* FindSnapshot(uint64_t id) const;
  [[nodiscard]] bool HasSnapshotNamed(const std::string& name) const;
  [[nodiscard]] Status CheckEmpty(const BackupIdentity& backup) const;
  // Compares the snapshot `name` with a temporary one.
  [[nodiscard]] Result<std::unique_ptr<ChangeSet>> ListChangesSince(
      const std::string& name, const BackupCallbacks& callbacks) const;
  [[nodiscard]] Status CheckUnchanged(const BackupIdentity& backup,
                                      const BackupCallbacks& callbacks) const;
  Status CreateAndLock();
  Result<ReceiveProgress> LoadProgress(const BackupIdentity& backup);

  std::string directory_;
  // Absent if `directory_` is missing.
  OwnedDescriptor root_;
  OwnedDescriptor staging_;
  bool is_project_ = false;
  std::vector<project_protocol::SnapshotInfo> snapshots_;
};

}  // namespace diskbound
