// A scrub that stores its checkpoints and its result on the LUN.
#pragma once

#include "format/scrub_records.h"
#include "tools/fsck/scrub.h"

namespace diskbound {

struct RecordedScrub {
  // Of this call.
  ScrubReport report;
  // Includes the runs that this call has resumed.
  ScrubResult result;
  bool is_resumed = false;
};

// Like ScrubVolume. With `resumes`, it continues the last scrub of `options.path` if that is
// unfinished. If the device refuses the records, it logs a warning and continues.
Task<Result<RecordedScrub>> RunRecordedScrub(const AdminVolume& volume, ScrubOptions options,
                                             bool resumes);

}  // namespace diskbound
