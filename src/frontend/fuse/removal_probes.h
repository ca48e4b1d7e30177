// Serves admin_protocol::GetFileProbeName and GetDirectoryProbeName.
#pragma once

#include "frontend/fuse/request.h"

namespace diskbound {

// These two take a `name` that exceeds kMaxNameSize. They fail with ENAMETOOLONG unless it is a
// probe's, and the thread has a write intent for `parent`.

// Answers a LOOKUP with an inode that does not exist on the volume.
Status LookUpRemovalProbe(Request& request, fuse_ino_t parent, std::string_view name);
// Adds the arrival of an UNLINK or RMDIR to the write intent, and fails with ENOENT.
Status RecordRemovalProbe(Request& request, fuse_ino_t parent, std::string_view name);

}  // namespace diskbound
