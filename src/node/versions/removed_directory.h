// Tells a reference into a removed tree from damage.
#pragma once

#include "node/transaction/record_reader.h"

namespace diskbound {

// Reads the device. Fails if the inode is damaged, unless another record shows its release.
Task<Result<bool>> IsDirectoryRemoved(RecordReader& reader, InodeId id);

// Returns ENOENT if `directory` has been removed, and otherwise reports the damage of `sector`.
Task<tl::unexpected<Error>> ClassifyMissingRecord(RecordReader& reader, InodeId directory,
                                                  SectorNumber sector, std::string description);

}  // namespace diskbound
