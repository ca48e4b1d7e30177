// Operations on a FUSE mount point that never block, even if its daemon is paused or dead.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace diskbound {

// `mount_point` must be absolute, with no symbolic link in it.
bool IsMounted(const std::filesystem::path& mount_point);

// Detaches the mount, if there is one. Its daemon exits when the last file on it is closed.
Status DetachMount(const std::filesystem::path& mount_point);

}  // namespace diskbound
