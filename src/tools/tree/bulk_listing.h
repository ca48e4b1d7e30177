// Lists directories of a Diskbound mount with attributes: the client of base/bulk_protocol.h.
#pragma once

#include <string>
#include <vector>

#include "base/bulk_protocol.h"
#include "tools/restore/descriptors.h"
#include "tools/tree/task_stack.h"

namespace diskbound {

using bulk_protocol::EntryStatus;

struct ListedEntry {
  std::string name;
  EntryStatus status;
};

using ListedEntries = std::vector<ListedEntry>;

// Passes all entries of `directory` to `visit`, in batches and from tasks of `tasks` that run
// concurrently. A batch that cannot be read is an error in its place, and ENOTTY says that the
// directory is not on a Diskbound mount.
using BatchVisitor = std::function<Status(Result<ListedEntries>)>;
Status ListInBatches(TaskStack& tasks, std::shared_ptr<const OwnedDescriptor> directory,
                     BatchVisitor visit);

}  // namespace diskbound
