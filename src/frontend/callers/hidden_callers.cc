#include "frontend/callers/hidden_callers.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>
#include <mutex>

#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

template <typename Body>
Body CopyRequestBody(const void* request) {
  Body body{};
  std::memcpy(&body, static_cast<const char*>(request) + sizeof(fuse_in_header), sizeof(body));
  return body;
}

bool RequiresVisibleCaller(const fuse_in_header& header, const void* request) {
  switch (header.opcode) {
    case FUSE_INIT:
    case FUSE_DESTROY:
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_INTERRUPT:
    case FUSE_FLUSH:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_STATFS:
    case FUSE_SYNCFS:
    // A kernel thread sends these two for Linux AIO.
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:
      return false;
    case FUSE_READ:
      return (CopyRequestBody<fuse_read_in>(request).read_flags & FUSE_READ_LOCKOWNER) != 0;
    case FUSE_WRITE:
      return (CopyRequestBody<fuse_write_in>(request).write_flags & FUSE_WRITE_CACHE) == 0;
    default:
      return true;
  }
}

}  // namespace

bool RefuseIfCallerIsHidden(int fuse_descriptor, const void* request) {
  fuse_in_header header{};
  std::memcpy(&header, request, sizeof(header));
  if (header.pid != 0 || !RequiresVisibleCaller(header, request)) {
    return false;
  }
  static std::once_flag warning_flag;
  std::call_once(warning_flag, [] {
    spdlog::warn(
        "refusing callers outside the node's PID namespace; to serve them, run the node in the "
        "host's PID namespace, for example with --pid=host");
  });
  // A path walk fails at its first GETATTR, unless the kernel has cached that. A LOOKUP gets
  // ENOMEM, because the kernel would detach the mounts below its name after EACCES.
  const fuse_out_header reply = {.len = sizeof(reply),
                                 .error = header.opcode == FUSE_LOOKUP ? -ENOMEM : -EACCES,
                                 .unique = header.unique};
  // Fails only if the request or the connection has been aborted.
  std::ignore = write(fuse_descriptor, &reply, sizeof(reply));
  return true;
}

Task<Status> CheckCallerIsTraceable(WorkerPool& workers, pid_t thread_id) {
  if (!(co_await workers.RunFunction(std::bind_front(IsTraceDenied, thread_id))).value_or(false)) {
    co_return Status();
  }
  static std::once_flag warning_flag;
  std::call_once(warning_flag, [] {
    spdlog::warn(
        "refusing to open files for processes that the node may not trace; to serve them, grant it "
        "CAP_SYS_PTRACE");
  });
  co_return MakeError(EACCES);
}

}  // namespace diskbound
