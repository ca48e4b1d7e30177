// Applies the mode bits of a FIFO, which the kernel opens without an OPEN request.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "frontend/callers/system_call.h"
#include "frontend/fuse/request.h"

namespace diskbound {

// Fails with EACCES if the lookup that has found `attributes` is for a forbidden open of a FIFO.
inline Task<Status> CheckFifoPermission(Request& request, const Attributes& attributes) {
  if (!S_ISFIFO(attributes.mode) || IsRoot(request.GetCaller()) ||
      request.GetMount().has_default_permissions) {
    co_return Status();
  }
  const SystemCall call =
      co_await ReadSystemCall(request.GetMount().workers, request.GetThreadId());
  const int flags = call.GetOpenFlags().value_or(O_PATH);
  if ((flags & (O_PATH | O_DIRECTORY)) != 0 || (flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL)) {
    co_return Status();
  }
  const int mask =
      ((flags & O_ACCMODE) != O_WRONLY ? R_OK : 0) | ((flags & O_ACCMODE) != O_RDONLY ? W_OK : 0);
  co_return co_await request.GetFilesystem().CheckAccess(request.GetCaller(), attributes.id, mask);
}

}  // namespace diskbound
