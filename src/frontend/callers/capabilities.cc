#include "frontend/callers/capabilities.h"

#include <linux/capability.h>

#include <iterator>
#include <sstream>

#include "base/text_file.h"
#include "frontend/callers/system_call.h"

namespace diskbound {
namespace {

struct ThreadAuthority {
  uint32_t filesystem_uid = 0;
  uint32_t filesystem_gid = 0;
  Authority authority;
};

// Returns the rest of the line that starts with `label`, which is empty if `status` has none.
std::istringstream FindStatusField(const std::string& status, std::string_view label) {
  const size_t index = status.find(label);
  if (index == std::string::npos) {
    return {};
  }
  const size_t begin = index + label.size();
  return std::istringstream(status.substr(begin, status.find('\n', begin) - begin));
}

// `process` is a directory in /proc, and `kind` is "uid" or "gid".
std::string ReadIdMapText(const std::filesystem::path& process, std::string_view kind) {
  return ReadTextFile(process / fmt::format("{}_map", kind)).value_or("");
}

IdMap ReadIdMap(const std::filesystem::path& process, std::string_view kind) {
  IdMap map = {.ranges = {}};
  std::istringstream lines(ReadIdMapText(process, kind));
  for (IdRange range; lines >> range.namespace_id >> range.host_id >> range.count;) {
    map.ranges.push_back(range);
  }
  if (const auto text = ReadTextFile(fmt::format("/proc/sys/kernel/overflow{}", kind))) {
    std::istringstream(*text) >> map.overflow_id;
  }
  return map;
}

bool IsInOwnUserNamespace(const std::filesystem::path& process) {
  std::error_code error;
  static const auto own_link = std::filesystem::read_symlink("/proc/self/ns/user", error);
  const auto link = std::filesystem::read_symlink(process / "ns/user", error);
  // Reading the link takes the permission to trace the thread.
  return error ? ReadIdMapText(process, "uid") == ReadIdMapText("/proc/self", "uid")
               : link == own_link;
}

std::optional<ThreadAuthority> ReadThreadAuthority(pid_t thread_id) {
  const std::filesystem::path process = fmt::format("/proc/{}", thread_id);
  const std::string status = ReadTextFile(process / "status").value_or("");
  ThreadAuthority thread;
  const auto read_filesystem_id = [&](std::string_view label, uint32_t& id) {
    // It follows the real, effective and saved id.
    return !(FindStatusField(status, label) >> id >> id >> id >> id).fail();
  };
  if (!read_filesystem_id("\nUid:", thread.filesystem_uid) ||
      !read_filesystem_id("\nGid:", thread.filesystem_gid)) {
    return std::nullopt;
  }
  Authority& authority = thread.authority;
  FindStatusField(status, "\nCapEff:") >> std::hex >> authority.capabilities;
  std::istringstream groups = FindStatusField(status, "\nGroups:");
  authority.groups.assign(std::istream_iterator<uint32_t>(groups), {});
  authority.has_all_groups = true;
  authority.is_in_host_namespace = IsInOwnUserNamespace(process);
  if (!authority.is_in_host_namespace) {
    authority.uid_map = ReadIdMap(process, "uid");
    authority.gid_map = ReadIdMap(process, "gid");
  }
  return thread;
}

}  // namespace

Authority ReadAuthority(pid_t thread_id, uint32_t uid) {
  std::optional<ThreadAuthority> thread = ReadThreadAuthority(thread_id);
  return thread && thread->filesystem_uid == uid ? std::move(thread->authority) : Authority();
}

bool HasThreadCapability(pid_t thread_id, uint32_t uid, int capability,
                         std::optional<FileOwner> owner) {
  const std::optional<ThreadAuthority> thread = ReadThreadAuthority(thread_id);
  if (!thread) {
    return false;
  }
  const bool has_capability = thread->authority.HasCapability(capability, owner);
  // overlayfs and io_uring can send a request with other credentials than those in /proc. Whether a
  // change through an overlay clears set-id bits depends on the thread, and not on the mounter.
  return thread->filesystem_uid == uid ? has_capability
                                       : uid == 0 && (capability != CAP_FSETID || has_capability);
}

std::optional<bool> IsThreadInGroup(pid_t thread_id, uint32_t request_gid, uint32_t gid) {
  const std::optional<ThreadAuthority> thread = ReadThreadAuthority(thread_id);
  if (!thread) {
    return gid == request_gid ? std::optional(true) : std::nullopt;
  }
  return gid == thread->filesystem_gid || std::ranges::count(thread->authority.groups, gid) > 0;
}

Task<bool> IsOverlayRequest(WorkerPool& workers, pid_t thread_id) {
  const auto stack = co_await workers.RunFunction(std::bind_front(ReadKernelStack, thread_id));
  co_return stack&& IsOverlayStack(*stack);
}

}  // namespace diskbound
