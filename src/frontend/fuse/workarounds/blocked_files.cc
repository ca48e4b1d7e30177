#include "frontend/fuse/workarounds/blocked_files.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <filesystem>
#include <memory>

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

// Returns the directory of the last component of `path`, as an absolute path of the helper.
std::string MakeParentPath(pid_t thread_id, int descriptor, const std::filesystem::path& path) {
  const std::string start = path.is_absolute()       ? "root"
                            : descriptor == AT_FDCWD ? "cwd"
                                                     : fmt::format("fd/{}", descriptor);
  return fmt::format("/proc/{}/{}/{}", thread_id, start, path.parent_path().string());
}

// Sets `*is_different` if `path` leads to a directory other than `directory`. The walk can wait for
// a lock that the caller holds, so this runs in the background.
Task<> CompareDirectories(HelperProcess& helper, pid_t caller_thread_id, std::string path,
                          InodeId directory, std::shared_ptr<bool> is_different) {
  pid_t thread_id = 0;
  HelperCall call{{.type = HelperCall::Type::kResolvePath, .caller_thread_id = caller_thread_id},
                  std::move(path)};
  const Result<uint64_t> inode_number = co_await helper.Run(std::move(call), thread_id);
  *is_different = inode_number ? *inode_number != directory.block.GetValue()
                               : HasErrorCode(inode_number, ENOENT);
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
    const auto read_path = [thread_id = request.GetThreadId(), address = argument.address] {
      return ReadPathArgument(thread_id, address).value_or("");
    };
    const std::filesystem::path path = (co_await mount.workers.RunFunction(read_path)).value_or("");
    const EntryName entry = {directory, path.filename().string()};
    const Result<Attributes> file = co_await mount.filesystem.Lookup(mount.root, entry);
    if (HasErrorCode(file, ETIMEDOUT)) {
      co_return tl::unexpected(file.error());
    }
    const auto is_blocked = [&] { return mount.filesystem.ListBlockedFiles().contains(file->id); };
    if (!file || !is_blocked()) {
      continue;
    }
    // The walk also checks the ancestors of the entry's directory, and those of the other path.
    const auto is_other_directory = std::make_shared<bool>(false);
    mount.runtime.Spawn(
        CompareDirectories(mount.helper, request.GetThreadId(),
                           MakeParentPath(request.GetThreadId(), argument.descriptor, path),
                           directory, is_other_directory));
    while (!*is_other_directory && is_blocked()) {
      if (request.IsAbandoned()) {
        co_return MakeError(EINTR);
      }
      co_await mount.runtime.Sleep(kPollInterval);
    }
  }
  co_return Status();
}

}  // namespace diskbound
