// Tells a reference into a removed tree from damage.
#pragma once

#include "node/transaction/record_reader.h"

namespace diskbound {

// Reads the device. A directory with a damaged inode counts as linked while another of its records
// is intact.
Task<Result<bool>> IsDirectoryRemoved(RecordReader& reader, InodeId id);

// Returns ENOENT if `directory` has been removed, and otherwise reports the damage of `sector`.
Task<tl::unexpected<Error>> ClassifyMissingRecord(RecordReader& reader, InodeId directory,
                                                  SectorNumber sector, std::string description);

}  // namespace diskbound
