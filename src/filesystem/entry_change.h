// The first steps of every operation that adds, removes or moves a name.
#pragma once

#include "directory/entry_editor.h"
#include "filesystem/types.h"

namespace diskbound {

// Checks `name`, and waits while a listing has paused the writers of its directory. Call it before
// the transaction.
Task<Status> PrepareEntryChange(Session& session, const EntryName& name);

struct LocatedEntry {
  Inode parent;
  EntryEditor::Position position;
};

// Reads the directory's inode and the leaf of `name` in the transaction of `editor`, concurrently.
// Fails unless `caller` may search the directory. `name` must outlive the editor.
Task<Result<LocatedEntry>> LocateEntry(EntryEditor& editor, const Credentials& caller,
                                       const EntryName& name);

}  // namespace diskbound
