#include "testing/local_cluster/fuse_mount.h"

#include <mntent.h>

#include <array>
#include <climits>
#include <memory>

#include "testing/local_cluster/process.h"

namespace diskbound {

bool IsMounted(const std::filesystem::path& mount_point) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "r"), endmntent);
  CHECK(table != nullptr);
  mntent entry{};
  std::array<char, 4 * PATH_MAX> buffer;
  while (getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    if (mount_point.native() == entry.mnt_dir) {
      return true;
    }
  }
  return false;
}

Status DetachMount(const std::filesystem::path& mount_point) {
  if (!IsMounted(mount_point)) {
    return {};
  }
  ASSIGN_OR_RETURN(const CommandOutput output,
                   RunCommand({"fusermount3", "-u", "-z", mount_point}, std::chrono::minutes(1)));
  if (IsMounted(mount_point)) {
    return MakeError(EBUSY, "unmount {}: {}", mount_point.native(), output.standard_error);
  }
  return {};
}

}  // namespace diskbound
