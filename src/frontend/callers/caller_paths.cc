#include "frontend/callers/caller_paths.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <climits>
#include <optional>
#include <utility>

namespace diskbound {
namespace {

// Returns the path that replaces the entry `name`, or nothing if openat(2) resolves it correctly.
std::optional<std::string> ReadCallerLink(pid_t thread_id, int directory, const std::string& name) {
  std::string target(PATH_MAX, '\0');
  const ssize_t size = readlinkat(directory, name.c_str(), target.data(), target.size());
  if (size <= 0) {
    return std::nullopt;
  }
  target.resize(size);
  struct statfs filesystem{};
  if (fstatfs(directory, &filesystem) != 0 || filesystem.f_type != PROC_SUPER_MAGIC) {
    return target.starts_with('/') ? fmt::format("/proc/{}/root{}", thread_id, target) : target;
  }
  if (name == "self" || name == "thread-self") {
    return fmt::format("/proc/{}", thread_id);
  }
  // The text of a link such as fd/3 need not be a valid path.
  return std::nullopt;
}

}  // namespace

Result<int> OpenCallerPath(pid_t thread_id, const std::string& path) {
  // The kernel's MAXSYMLINKS.
  constexpr int kMaxSymlinkCount = 40;
  int directory = open("/", O_PATH | O_CLOEXEC);
  if (directory < 0) {
    return MakeError(errno);
  }
  absl::Cleanup close_directory = [&] { close(directory); };
  std::string remaining_path = path + "/";
  for (int link_count = 0; !remaining_path.empty();) {
    // A leading slash is a component of its own.
    const std::string name =
        remaining_path.substr(0, std::max<size_t>(remaining_path.find('/'), 1));
    remaining_path.erase(0, remaining_path.find_first_not_of('/', name.size()));
    if (const std::optional<std::string> target = ReadCallerLink(thread_id, directory, name)) {
      if (++link_count > kMaxSymlinkCount) {
        return MakeError(ELOOP);
      }
      remaining_path.insert(0, *target + "/");
      continue;
    }
    const int directory_flag = remaining_path.empty() ? 0 : O_DIRECTORY;
    const int child = openat(directory, name.c_str(), O_PATH | directory_flag | O_CLOEXEC);
    if (child < 0) {
      return MakeError(errno);
    }
    close(std::exchange(directory, child));
  }
  std::move(close_directory).Cancel();
  return directory;
}

}  // namespace diskbound
