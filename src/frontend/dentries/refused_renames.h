// Stops the copy with which libraries work around a refused rename.
#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "base/result.h"
#include "node/api/types.h"

namespace diskbound {

// After any error from rename(2), Python's shutil.move and Perl's File::Copy::move copy the source
// over the target and unlink it. That publishes a file that has lost writes, or loses the later
// writes of a slow writer. Both open the source first, so failing that open protects both files.
class RefusedRenames {
 public:
  void RecordRefusal(pid_t thread_id, InodeId source) { sources_.Insert(thread_id, source); }
  void ClearRefusal(pid_t thread_id) { sources_.Erase(thread_id); }

  // Fails with EIO if this is the thread's first open since a refusal, and reads that source.
  Status CheckOpen(pid_t thread_id, InodeId file, int flags) {
    const InodeId* const source = sources_.Find(thread_id);
    const bool starts_copy =
        source != nullptr && *source == file && (flags & O_ACCMODE) == O_RDONLY;
    ClearRefusal(thread_id);
    return starts_copy
               ? MakeError(EIO, "cannot copy inode {} in place of its refused rename", file.block)
               : Status();
  }

 private:
  BoundedCache<pid_t, InodeId> sources_{kThreadHistorySize};
};

}  // namespace diskbound
