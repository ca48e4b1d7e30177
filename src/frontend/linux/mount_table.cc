#include "frontend/linux/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "base/text_file.h"
#include "frontend/callers/system_call.h"
#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

struct MountEntry {
  std::string parent_id;
  std::string device;
  std::string mount_point;
  std::string type;
};

// By mount id. After chroot(2) it omits each mount whose root is outside the process's root
// directory, so if it has a mount, it has all of that mount's children.
using MountTable = std::map<std::string, MountEntry>;

MountTable ParseMountTable(const std::string& mount_info) {
  constexpr size_t kMountPointIndex = 4;
  MountTable table;
  for (const absl::string_view line : absl::StrSplit(mount_info, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const size_t type_index = std::ranges::find(fields, "-") - fields.begin() + 1;
    if (std::string path; type_index > kMountPointIndex && type_index < fields.size() &&
                          absl::CUnescape(fields[kMountPointIndex], &path)) {
      table[fields[0]] = {.parent_id = fields[1],
                          .device = fields[2],
                          .mount_point = path,
                          .type = fields[type_index]};
    }
  }
  return table;
}

// Returns the descriptors of the file `inode_number` on which `thread_id` may be calling ioctl(2).
Result<std::vector<ProcessDescriptor>> FindIoctlDescriptors(pid_t thread_id,
                                                            uint64_t inode_number) {
  const SystemCall call = InspectThread(thread_id);
  if (call.number != SYS_ioctl) {
    return ListDescriptors(thread_id, std::nullopt, {inode_number});
  }
  ASSIGN_OR_RETURN(
      const std::optional<ProcessDescriptor> descriptor,
      ReadDescriptor(thread_id, static_cast<int>(call.arguments[0]), std::nullopt, {inode_number}));
  return descriptor ? std::vector{*descriptor} : std::vector<ProcessDescriptor>();
}

}  // namespace

std::vector<std::filesystem::path> ParseNestedMountPoints(const std::string& mount_info) {
  const MountTable table = ParseMountTable(mount_info);
  std::vector<std::filesystem::path> paths;
  for (const auto& [id, mount] : table) {
    const auto parent = table.find(mount.parent_id);
    if (parent == table.end()) {
      // The omitted parent may be a volume's mount.
      if (mount.mount_point != "/") {
        paths.emplace_back(mount.mount_point);
      }
    } else if (parent->second.type.ends_with(".diskbound") &&
               parent->second.mount_point != mount.mount_point) {
      paths.emplace_back(
          std::string(absl::StripPrefix(mount.mount_point, parent->second.mount_point)));
    }
  }
  return paths;
}

Result<MountNames> ReadNestedMountNames(pid_t thread_id, const std::string& device,
                                        uint64_t inode_number) {
  const auto descriptors = FindIoctlDescriptors(thread_id, inode_number);
  const auto may_hold_file = [&](const MountTable::value_type& mount) {
    const auto is_on_mount = [&](const ProcessDescriptor& descriptor) {
      return std::to_string(descriptor.mount_id) == mount.first;
    };
    return mount.second.device == device &&
           (!descriptors || std::ranges::any_of(*descriptors, is_on_mount));
  };
  std::vector<pid_t> process_ids = ListAncestry(thread_id);
  if (!process_ids.empty()) {
    process_ids.push_back(getpid());
  }
  MountNames names;
  bool is_found = false;
  for (const pid_t process_id : process_ids) {
    const MountTable table =
        ParseMountTable(ReadTextFile(fmt::format("/proc/{}/mountinfo", process_id)).value_or(""));
    for (const auto& [id, mount] : table) {
      const auto parent = table.find(mount.parent_id);
      if (parent != table.end() && may_hold_file(*parent) &&
          parent->second.mount_point != mount.mount_point) {
        names.insert(std::filesystem::path(mount.mount_point).filename());
      }
    }
    is_found = is_found || std::ranges::any_of(table, may_hold_file);
    if (is_found && descriptors) {
      break;
    }
  }
  if (!is_found) {
    return MakeError(EPERM, "cannot find the mount of the publisher of thread {}", thread_id);
  }
  return names;
}

}  // namespace diskbound
