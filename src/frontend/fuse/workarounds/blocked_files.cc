#include "frontend/fuse/workarounds/blocked_files.h"

#include <sys/syscall.h>

#include <filesystem>

namespace diskbound {
namespace {

bool LocksDirectoryAndFile(const SystemCall& call) {
#ifdef SYS_unlink
  if (call.IsAnyOf({SYS_unlink, SYS_link})) {
    return true;
  }
#endif
  return call.IsRename() || call.IsAnyOf({SYS_unlinkat, SYS_linkat});
}

}  // namespace

Task<Status> WaitForBlockedFiles(Request& request, const SystemCall& call, InodeId directory) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(20);
  MountState& mount = request.GetMount();
  if (!LocksDirectoryAndFile(call) || mount.filesystem.ListBlockedFiles().empty()) {
    co_return Status();
  }
  const std::vector<PathArgument> arguments =
      call.GetPathArguments().value_or(std::vector<PathArgument>());
  for (const PathArgument& argument : arguments) {
    const auto read_name = [thread_id = request.GetThreadId(), address = argument.address] {
      const std::filesystem::path path = ReadPathArgument(thread_id, address).value_or("");
      return path.filename().string();
    };
    const std::optional<std::string> name = co_await mount.workers.RunFunction(read_name);
    const EntryName entry = {directory, name.value_or("")};
    const Result<Attributes> file = co_await mount.filesystem.Lookup(mount.root, entry);
    if (HasErrorCode(file, ETIMEDOUT)) {
      co_return tl::unexpected(file.error());
    }
    while (file && mount.filesystem.ListBlockedFiles().contains(file->id)) {
      if (request.IsAbandoned()) {
        co_return MakeError(EINTR);
      }
      co_await mount.runtime.Sleep(kPollInterval);
    }
  }
  co_return Status();
}

}  // namespace diskbound
