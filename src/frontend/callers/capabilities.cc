#include "frontend/callers/capabilities.h"

#include <sstream>

#include "base/text_file.h"

namespace diskbound {
namespace {

// Returns the text that follows `label` in `status`, which is empty if that has no such field.
std::istringstream FindStatusField(const std::string& status, std::string_view label) {
  const size_t index = status.find(label);
  return std::istringstream(index == std::string::npos ? "" : status.substr(index + label.size()));
}

// `map` is the uid_map or gid_map of another user namespace, and `id` one of this namespace.
bool IsIdMapped(const std::string& map, uint32_t id) {
  std::istringstream stream(map);
  for (uint64_t inner_id = 0, outer_id = 0, count = 0; stream >> inner_id >> outer_id >> count;) {
    if (id >= outer_id && id < outer_id + count) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool HasThreadCapability(pid_t thread_id, uint32_t uid, int capability,
                         std::optional<FileOwner> owner) {
  const auto read_file = [&](std::string_view name) {
    return ReadTextFile(fmt::format("/proc/{}/{}", thread_id, name)).value_or("");
  };
  const std::string status = read_file("status");
  uint64_t effective_set = 0;
  FindStatusField(status, "\nCapEff:") >> std::hex >> effective_set;
  // The real, effective, saved and filesystem uid.
  std::array<int64_t, 4> uids = {-1, -1, -1, -1};
  FindStatusField(status, "\nUid:") >> uids[0] >> uids[1] >> uids[2] >> uids[3];
  // access(2) and io_uring can send a request with other credentials than those in /proc.
  if ((effective_set >> capability & 1) == 0 || uids[3] != uid) {
    return false;
  }
  static const std::string own_uid_map = ReadTextFile("/proc/self/uid_map").value_or("");
  const std::string uid_map = read_file("uid_map");
  // Any user has all capabilities in a new user namespace, but only over the ids that it maps.
  return uid_map == own_uid_map ||
         (owner && IsIdMapped(uid_map, owner->uid) && IsIdMapped(read_file("gid_map"), owner->gid));
}

}  // namespace diskbound
