#include "frontend/linux/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "base/text_file.h"
#include "frontend/callers/system_call.h"
#include "frontend/linux/helper_calls.h"
#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

struct MountEntry {
  std::string parent_id;
  std::string device;
  // The directory of the filesystem that is at `mount_point`.
  std::string root;
  std::string mount_point;
  std::string type;
  bool has_nosuid = false;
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
    if (MountEntry entry; type_index > kMountPointIndex && type_index < fields.size() &&
                          absl::CUnescape(fields[kMountPointIndex - 1], &entry.root) &&
                          absl::CUnescape(fields[kMountPointIndex], &entry.mount_point)) {
      entry.parent_id = fields[1];
      entry.device = fields[2];
      entry.type = fields[type_index];
      entry.has_nosuid = fields[kMountPointIndex + 1].find(",nosuid") != std::string::npos;
      table[fields[0]] = std::move(entry);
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

// `process` is a directory in /proc.
bool MayHaveRootOnDevice(const std::filesystem::path& process, const std::string& device) {
  const dev_t root_device = ReadCachedDevice(process / "root");
  return root_device == 0 || device == fmt::format("{}:{}", major(root_device), minor(root_device));
}

bool IsMountInTree(const std::filesystem::path& process, const MountTable& table,
                   const MountEntry& mount, const std::string& device,
                   const std::filesystem::path& tree) {
  const std::filesystem::path mount_point = mount.mount_point;
  const auto parent = table.find(mount.parent_id);
  if (parent == table.end()) {
    // After chroot(2), the path starts at an unknown directory.
    return std::find(mount_point.begin(), mount_point.end(), tree.filename()) !=
               mount_point.end() &&
           MayHaveRootOnDevice(process, device);
  }
  const std::filesystem::path path =
      parent->second.root / mount_point.lexically_relative(parent->second.mount_point);
  return parent->second.device == device &&
         std::mismatch(tree.begin(), tree.end(), path.begin(), path.end()).first == tree.end();
}

}  // namespace

std::vector<std::filesystem::path> ListMountViews() {
  std::vector<std::filesystem::path> processes;
  std::set<std::array<std::filesystem::path, 2>> views;
  for (const pid_t process_id : ListProcesses()) {
    const std::filesystem::path process = fmt::format("/proc/{}", process_id);
    // Reading these links takes the permission to trace the process, but its mountinfo does not.
    std::error_code error;
    const std::array view = {std::filesystem::read_symlink(process / "ns/mnt", error),
                             std::filesystem::read_symlink(process / "root", error)};
    if (view.front().empty() || error || views.insert(view).second) {
      processes.push_back(process);
    }
  }
  return processes;
}

Status CheckNoMountInTree(pid_t thread_id, const std::string& device,
                          const std::filesystem::path& tree) {
  // The thread may have a mount namespace of its own.
  std::vector<std::filesystem::path> processes = ListMountViews();
  processes.insert(processes.begin(), fmt::format("/proc/{}", thread_id));
  for (const std::filesystem::path& process : processes) {
    const Result<std::string> text = ReadTextFile(process / "mountinfo");
    const bool is_caller = &process == &processes.front();
    if (is_caller && !text) {
      return MakeError(EPERM, "cannot read the mounts of thread {}", thread_id);
    }
    const MountTable table = ParseMountTable(text.value_or(""));
    for (const auto& [id, mount] : table) {
      if (IsMountInTree(process, table, mount, device, tree)) {
        return MakeError(EBUSY, "{:?} is a mount point{}", mount.mount_point,
                         is_caller ? "" : " of process " + process.filename().string());
      }
    }
  }
  return {};
}

bool HasOnlyNosuidMounts(pid_t thread_id, const std::string& device) {
  MountTable table =
      ParseMountTable(ReadTextFile(fmt::format("/proc/{}/mountinfo", thread_id)).value_or(""));
  std::erase_if(table, [&](const auto& mount) { return mount.second.device != device; });
  return !table.empty() &&
         std::ranges::all_of(table, [](const auto& mount) { return mount.second.has_nosuid; });
}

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
