// Rules for the times and reclamation state of an inode.
#pragma once

#include <algorithm>

#include "format/inode_records.h"

namespace diskbound {

// Returns the change time that follows `previous`: `now`, or if a peer's clock is up to a minute
// ahead, the instant after `previous`.
int64_t AdvanceTime(int64_t previous, int64_t now);
// Returns the modification time that follows `previous`. It differs from `previous` and lies in the
// second of `now`, even if that is earlier, because programs such as rsync compare whole seconds.
int64_t ChooseModificationTime(int64_t previous, int64_t now);
// Likewise for an Inode or a DirectoryState. A modification time that a user has set to the future
// does not affect the result.
template <typename Record>
  requires std::is_class_v<Record>
int64_t ChooseModificationTime(const Record& record, int64_t now) {
  return ChooseModificationTime(std::min(record.modification_time, record.change_time), now);
}

// For an `error` from reading a directory: replaces ESTALE by ENOENT, and keeps Error::sector.
tl::unexpected<Error> MapDirectoryError(Error error);

// Fails with ESTALE once reclamation of `inode` has started.
Status CheckNotReclaimed(const Inode& inode);

}  // namespace diskbound
