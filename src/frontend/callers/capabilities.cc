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
  // The real, effective and saved uid precede the filesystem uid.
  uint32_t ignored_uid = 0;
  if (!(FindStatusField(status, "\nUid:") >> ignored_uid >> ignored_uid >> ignored_uid >>
        thread.filesystem_uid)) {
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
  // The kernel leaves only the set-id bits to the node. Writeback has no thread.
  if (uid == 0 && (capability != CAP_FSETID || thread_id == 0)) {
    return true;
  }
  const std::optional<ThreadAuthority> thread = ReadThreadAuthority(thread_id);
  if (!thread) {
    return false;
  }
  // overlayfs and io_uring can send a request with other credentials than those in /proc. Whether a
  // write through an overlay clears the bits depends on the thread, and not on the mounter.
  if (thread->filesystem_uid != uid) {
    return uid == 0 && (owner || thread->authority.HasCapability(capability, owner));
  }
  return thread->authority.HasCapability(capability, owner);
}

Task<bool> IsOverlayRequest(WorkerPool& workers, pid_t thread_id) {
  const auto stack = co_await workers.RunFunction(std::bind_front(ReadKernelStack, thread_id));
  co_return stack && stack->find("] ovl_") != std::string::npos;
}

}  // namespace diskbound
