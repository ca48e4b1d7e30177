// Compares a received snapshot with its backup.
#pragma once

#include "tools/backup/backup_manifest.h"
#include "tools/backup/comparison.h"

namespace diskbound {

// The code of an error that names a difference.
inline constexpr int kDifferenceError = EUCLEAN;

// As RestoreOptions::skips_owners.
Member RemoveOwner(Member member);

// Fails unless each member of `manifest` is in `snapshot`, with its attributes or as its hard link.
// With `skips_owners`, the members must have passed RemoveOwner.
Status CheckMembers(BackupManifest& manifest, const SnapshotSource& snapshot, bool skips_owners,
                    const BackupCallbacks& callbacks);

// Fails unless `manifest` explains each of `changes` outside `staging_path`, and each of its files
// is among them. `snapshot` is the newer side of `changes`.
Status CheckChanges(BackupManifest& manifest, ChangeSet& changes, const SnapshotSource& snapshot,
                    const std::string& staging_path);

// Turns the EACCES of a check into a notice, since a received mode can deny its own owner the
// access.
Status TolerateDeniedCheck(const Status& status, const BackupCallbacks& callbacks);

// Whether `change` concerns only the root of another project, which has its own backups.
Result<bool> IsChangeOfNestedRoot(const Change& change, const SnapshotSource& snapshot);

}  // namespace diskbound
