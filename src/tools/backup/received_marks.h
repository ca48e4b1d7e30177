// Gives received files the mark of lost writes. A marked file can be neither renamed nor linked, so
// a receive sets the marks last, and suspends those of the base's files until then.
#pragma once

#include "tools/backup/backup_manifest.h"
#include "tools/backup/comparison.h"

namespace diskbound {

// The values are stored.
enum class PathSide : char { kBase = 'o', kResult = 'n' };

// Calls `change`, which renames or links the entry `name` of `parent`. If its mark prevents that,
// records its `path` in `staging`, clears the mark and calls again. Thread-safe.
Status RunWithSuspendedMark(const OwnedDescriptor& staging, const OwnedDescriptor& parent,
                            const std::string& name, PathSide side, const std::string& path,
                            const std::function<Status()>& change);

// Marks the files that `staging` has records of, and removes those. Can be repeated.
Status RestoreSuspendedMarks(const OwnedDescriptor& staging, const OwnedDescriptor& root,
                             BackupManifest& manifest);

// Marks the members that have the mark, and names each in a notice.
Status MarkMembers(const OwnedDescriptor& root, BackupManifest& manifest,
                   const BackupCallbacks& callbacks);

}  // namespace diskbound
