#include "tools/admin/mount_list.h"

#include <mntent.h>

#include <array>
#include <climits>
#include <memory>

namespace diskbound {

Result<std::vector<MountDescription>> ListProcessMounts() {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "re"),
                                                    endmntent);
  if (!table) {
    return MakeSystemError("cannot read", "/proc/self/mounts");
  }
  std::vector<MountDescription> mounts;
  mntent entry{};
  std::array<char, 8 * PATH_MAX> buffer{};
  while (getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    mounts.push_back({entry.mnt_fsname, entry.mnt_dir,
                      std::string_view(entry.mnt_type).ends_with(".diskbound")});
  }
  return mounts;
}

}  // namespace diskbound
