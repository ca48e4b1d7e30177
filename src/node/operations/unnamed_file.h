// The steps through which other operations handle a file of Filesystem::CreateUnnamed.
#pragma once

#include "node/operations/entry_change.h"

namespace diskbound {

// Must precede any access to the inode `id` on the device, and must not hold the file's mutex.
// Commits an unnamed file that is only in memory as an orphan. Does nothing for other inodes.
Task<Status> StoreIfUnnamed(Node& node, InodeId id);

// Applies `edit` if the inode `id` is only in memory, and then returns its attributes. `edit` must
// not change the size, and the modification time only with `sets_modification_time`.
Task<Result<std::optional<Attributes>>> EditIfUnstored(Node& node, InodeId id, InodeEdit edit,
                                                       bool sets_modification_time = false);

// Gives the unnamed file `id` its first name. Returns nothing if it has had one.
Task<Result<std::optional<Attributes>>> LinkIfUnnamed(Node& node, Session& session,
                                                      const Credentials& caller, InodeId id,
                                                      const EntryName& entry, bool replaces);

// Checks that `caller` may point the entry `located` to a new regular file. With `replaces`, drops
// the link of the entry's inode. Changes nothing after an error.
Task<Status> VacateEntry(Session& session, Transaction& transaction, const Credentials& caller,
                         const EntryName& name, const LocatedEntry& located, bool replaces);

}  // namespace diskbound
