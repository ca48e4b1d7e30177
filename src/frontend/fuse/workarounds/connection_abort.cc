#include "frontend/fuse/workarounds/connection_abort.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <string>
#include <tuple>

namespace diskbound {
namespace {

// Returns the root of fusectl, which a container may not have mounted.
int OpenControlDirectory() {
  const int context = fsopen("fusectl", FSOPEN_CLOEXEC);
  if (context < 0) {
    return open("/sys/fs/fuse/connections", O_PATH | O_CLOEXEC);
  }
  const absl::Cleanup close_context = [&] { close(context); };
  fsconfig(context, FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  return fsmount(context, FSMOUNT_CLOEXEC, 0);
}

}  // namespace

void AbortConnection(const HelperMount& mount) {
  constexpr int kKernelMinorBitCount = 20;
  const int directory = OpenControlDirectory();
  if (directory < 0) {
    return;
  }
  const absl::Cleanup close_directory = [&] { close(directory); };
  const std::string path =
      fmt::format("{}/abort", major(mount.device) << kKernelMinorBitCount | minor(mount.device));
  const int descriptor = openat(directory, path.c_str(), O_WRONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return;
  }
  // After the end of the connection, another mount may have its device number.
  if (pollfd event = {mount.fuse_descriptor}; poll(&event, 1, 0) == 0) {
    std::ignore = write(descriptor, "1", 1);
  }
  close(descriptor);
}

}  // namespace diskbound
