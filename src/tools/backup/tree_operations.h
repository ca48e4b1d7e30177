// Applies the removals and renames of an incremental backup.
#pragma once

#include "tools/backup/backup_archives.h"

namespace diskbound {

enum class OperationPhase : uint8_t { kDetach, kAttach };

// Applies the operations of one phase below `root`, many at a time. A phase can be repeated until
// the next one starts. Changes the times and modes of directories, which their members restore.
// Calls `count_operation` for each. Returns whether each has found its entry.
Result<bool> ApplyTreeOperations(BackupArchives& archives, OperationPhase phase,
                                 const OwnedDescriptor& root, const OwnedDescriptor& staging,
                                 const std::function<void()>& count_operation);

// Lets a caller other than root, who owns `directory`, change its entries.
Status MakeDirectoryWritable(const OwnedDescriptor& directory);

}  // namespace diskbound
