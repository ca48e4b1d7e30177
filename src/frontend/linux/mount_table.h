// Finds the mounts inside a Diskbound mount, in /proc/PID/mountinfo.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace diskbound {

using MountNames = std::set<std::string, std::less<>>;

// Returns the directory in /proc of one process for each mount namespace and root directory.
std::vector<std::filesystem::path> ListMountViews();

// Fails with EBUSY if `thread_id` or any process may have a mount point at or below `tree`, an
// absolute path within the filesystem `device`. Blocks.
Status CheckNoMountInTree(pid_t thread_id, const std::string& device,
                          const std::filesystem::path& tree);

// Whether `thread_id` sees a mount of `device`, and all that it sees have "nosuid". Blocks.
bool HasOnlyNosuidMounts(pid_t thread_id, const std::string& device);

// Returns the mount points in `mount_info`, the text of /proc/PID/mountinfo, that may lie inside a
// Diskbound mount, without the path of that mount.
std::vector<std::filesystem::path> ParseNestedMountPoints(const std::string& mount_info);

// Returns the last name of each mount point inside the mount through which `thread_id` has opened
// the file `inode_number` of `device`. If its descriptors are unreadable, every mount of `device`
// counts. Fails with EPERM unless the thread, an ancestor or this process sees the mount. Blocks.
Result<MountNames> ReadNestedMountNames(pid_t thread_id, const std::string& device,
                                        uint64_t inode_number);

}  // namespace diskbound
