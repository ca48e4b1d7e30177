// The project that backups are received into, and the record of an unfinished receive.
//
// A receive creates and locks a staging directory, and then creates a marker snapshot. At its end
// it removes the directory, creates the backup's snapshot, checks that, and deletes the marker.
// Those last steps have no lock, so several receives can run them, and only the check decides. A
// backup counts as received once its snapshot exists without its marker.
#pragma once

#include <set>

#include "tools/backup/backup_manifest.h"
#include "tools/backup/comparison.h"
#include "tools/backup/staging_directory.h"

namespace diskbound {

class ReceiveTarget {
 public:
  // Changes nothing. `directory` may be missing, or not be a project yet.
  static Result<ReceiveTarget> Open(std::string directory);

  [[nodiscard]] bool HasSnapshot(uint64_t id) const { return FindSnapshot(id) != nullptr; }
  [[nodiscard]] bool HasReceived(const BackupIdentity& backup) const;
  // Requires HasSnapshot.
  [[nodiscard]] Result<SnapshotSource> OpenSnapshot(uint64_t id) const;
  // Fails unless the directory, or the parent of a missing one, is in a Diskbound mount.
  [[nodiscard]] Status CheckLocation() const;
  // Fails unless `backup` continues what the target has. Changes nothing.
  [[nodiscard]] Status CheckCanReceive(const BackupIdentity& backup) const;
  // Fails if another snapshot has the name that `backup` needs.
  [[nodiscard]] Status CheckNameIsFree(const BackupIdentity& backup) const;
  // Requires HasReceived. Fails unless the files are still those of the snapshot of `backup`.
  [[nodiscard]] Status CheckStillHas(const BackupIdentity& backup,
                                     const BackupCallbacks& callbacks) const;

  // Starts or resumes the receive of `backup`. Fails without a change if the files differ from its
  // base, if it would change a nested project, or if another receive is running.
  Result<ReceiveProgress> Begin(const BackupIdentity& backup, BackupManifest& manifest,
                                const BackupCallbacks& callbacks);
  [[nodiscard]] const OwnedDescriptor& GetRoot() const { return root_; }
  // Null after RemoveStaging, and if Begin has found none.
  [[nodiscard]] const StagingDirectory* GetStaging() const { return staging_.get(); }
  // Returns the current paths of the roots of other projects.
  [[nodiscard]] Result<std::set<std::string>> ListNestedRoots() const;
  Status RemoveStaging();
  // Creates the snapshot unless it exists, and compares it with `manifest`. If they agree, holds it
  // in place of the base, and otherwise deletes it.
  struct FinishOptions {
    bool skips_owners = false;
    // Set unless this receive has seen each operation take effect.
    bool checks_tree_hash = false;
  };
  Status Finish(const BackupIdentity& backup, BackupManifest& manifest, FinishOptions options,
                const BackupCallbacks& callbacks);

 private:
  Status Refresh();
  [[nodiscard]] const project_protocol::SnapshotInfo* FindSnapshot(uint64_t id) const;
  [[nodiscard]] bool HasSnapshotNamed(const std::string& name) const;
  [[nodiscard]] Status CheckEmpty(const BackupIdentity& backup) const;
  [[nodiscard]] Status CheckNoOtherMarker(const BackupIdentity& backup) const;
  // Returns the ids of the snapshots that show the start or the end of a receive.
  [[nodiscard]] std::set<uint64_t> ListReceiveSnapshots() const;
  // Fails if a receive has started or ended since ListReceiveSnapshots returned `ids`.
  Status CheckNoOtherReceive(const std::set<uint64_t>& ids);
  [[nodiscard]] Status CheckUnchanged(const BackupIdentity& backup,
                                      const BackupCallbacks& callbacks) const;
  [[nodiscard]] Status CheckNestedRootsAreKept(BackupManifest& manifest) const;
  [[nodiscard]] Status CheckResult(const BackupIdentity& backup, BackupManifest& manifest,
                                   FinishOptions options, const BackupCallbacks& callbacks) const;
  Status CreateIfMissing();
  // Succeeds without `staging_` if the directory is missing.
  Status OpenStaging(const BackupIdentity& backup);
  Status CreateMarker(const BackupIdentity& backup, const std::set<uint64_t>& receive_ids);

  std::string directory_;
  // Absent if `directory_` is missing.
  OwnedDescriptor root_;
  std::unique_ptr<StagingDirectory> staging_;
  bool is_project_ = false;
  std::vector<project_protocol::SnapshotInfo> snapshots_;
};

}  // namespace diskbound
