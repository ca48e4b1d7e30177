#include "frontend/dentries/blocked_files.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <memory>

#include "base/concurrency.h"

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

// Returns `path` as an absolute path of the helper.
std::string MakeHelperPath(pid_t thread_id, int descriptor, const std::filesystem::path& path) {
  const std::string start = path.is_absolute()       ? "root"
                            : descriptor == AT_FDCWD ? "cwd"
                                                     : fmt::format("fd/{}", descriptor);
  return fmt::format("/proc/{}/{}/{}", thread_id, start, path.string());
}

Task<std::string> ReadCallerPath(Request& request, PathArgument argument) {
  const auto read_path = [thread_id = request.GetThreadId(), address = argument.address] {
    return ReadPathArgument(thread_id, address).value_or("");
  };
  co_return (co_await request.GetMount().workers.RunFunction(read_path)).value_or("");
}

Task<Result<uint64_t>> ResolveInodeNumber(HelperProcess& helper, pid_t caller_thread_id,
                                          std::string path) {
  pid_t thread_id = 0;
  HelperCall call{{.type = HelperCall::Type::kResolvePath, .caller_thread_id = caller_thread_id},
                  std::move(path)};
  co_return co_await helper.Run(std::move(call), thread_id);
}

// Sets `*is_different` if `path` leads to a directory other than `directory`. The walk can wait for
// a lock that the caller holds, so this runs in the background.
Task<> CompareDirectories(HelperProcess& helper, pid_t caller_thread_id, std::string path,
                          InodeId directory, std::shared_ptr<bool> is_different) {
  const Result<uint64_t> inode_number =
      co_await ResolveInodeNumber(helper, caller_thread_id, std::move(path));
  *is_different = inode_number
                      ? *inode_number != directory.block.GetValue()
                      : HasErrorCode(inode_number, ENOENT) || HasErrorCode(inode_number, ENOTDIR) ||
                            HasErrorCode(inode_number, ELOOP);
}

struct SourceResolution {
  explicit SourceResolution(Runtime& runtime) : has_ended(runtime) {}

  Event has_ended;
  // 0 unless the resolution has succeeded.
  uint64_t inode_number = 0;
};

// Stores the inode number of `path` in `resolution`. Runs in the background, as CompareDirectories
// does.
Task<> ResolveSource(HelperProcess& helper, pid_t caller_thread_id, std::string path,
                     std::shared_ptr<SourceResolution> resolution) {
  resolution->inode_number =
      (co_await ResolveInodeNumber(helper, caller_thread_id, std::move(path))).value_or(0);
  resolution->has_ended.Set();
}

Task<Status> WaitWhile(Request& request, auto condition) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(20);
  while (condition()) {
    if (request.IsAbandoned()) {
      co_return MakeError(EINTR);
    }
    co_await request.GetMount().runtime.Sleep(kPollInterval);
  }
  co_return Status();
}

// Waits for the source of linkat(2), if `flags` make that the target of a link or descriptor.
Task<Status> WaitForIndirectSource(Request& request, PathArgument source, uint64_t flags) {
  constexpr Duration kResolutionTimeout = std::chrono::milliseconds(500);
  MountState& mount = request.GetMount();
  const std::string path = co_await ReadCallerPath(request, source);
  if ((flags & (path.empty() ? AT_EMPTY_PATH : AT_SYMLINK_FOLLOW)) == 0) {
    co_return Status();
  }
  const auto resolution = std::make_shared<SourceResolution>(mount.runtime);
  mount.runtime.Spawn(ResolveSource(mount.helper, request.GetThreadId(),
                                    MakeHelperPath(request.GetThreadId(), source.descriptor, path),
                                    resolution));
  co_await resolution->has_ended.WaitFor(kResolutionTimeout);
  const auto is_blocked = [&] {
    return std::ranges::any_of(mount.filesystem.ListBlockedFiles(), [&](InodeId file) {
      return resolution->inode_number == file.block.GetValue();
    });
  };
  co_return co_await WaitWhile(request, is_blocked);
}

}  // namespace

Task<Status> WaitForBlockedFiles(Request& request, const SystemCall& call, InodeId directory) {
  MountState& mount = request.GetMount();
  if (!LocksDirectoryAndFile(call) || mount.filesystem.ListBlockedFiles().empty()) {
    co_return Status();
  }
  const std::vector<PathArgument> arguments =
      call.GetPathArguments().value_or(std::vector<PathArgument>());
  if (call.IsAnyOf({SYS_linkat}) && !arguments.empty()) {
    CO_RETURN_IF_ERROR(co_await WaitForIndirectSource(request, arguments[0], call.arguments[4]));
  }
  for (const PathArgument& argument : arguments) {
    const std::filesystem::path path = co_await ReadCallerPath(request, argument);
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
    mount.runtime.Spawn(CompareDirectories(
        mount.helper, request.GetThreadId(),
        MakeHelperPath(request.GetThreadId(), argument.descriptor, path.parent_path()), directory,
        is_other_directory));
    const auto may_be_blocked = [&] { return !*is_other_directory && is_blocked(); };
    CO_RETURN_IF_ERROR(co_await WaitWhile(request, may_be_blocked));
  }
  co_return Status();
}

}  // namespace diskbound
