#include "frontend/linux/host_check.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/text_file.h"
#include "device/open_device.h"
#include "frontend/linux/block_mount.h"
#include "frontend/linux/sync_trigger_file.h"

namespace diskbound {
namespace {

struct RequiredCapability {
  int number = 0;
  std::string_view name;
  std::string_view purpose;
};

constexpr std::array<RequiredCapability, 6> kRequiredCapabilities = {{
    {CAP_SYS_ADMIN, "CAP_SYS_ADMIN", "mount, and reset the LUN"},
    {CAP_SYS_CHROOT, "CAP_SYS_CHROOT", "mount as fuseblk"},
    {CAP_MKNOD, "CAP_MKNOD", "mount as fuseblk"},
    {CAP_SYS_PTRACE, "CAP_SYS_PTRACE", "see other users' system calls and lost locks"},
    {CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH", "apply a peer's truncation to a mapped file"},
    {CAP_KILL, "CAP_KILL", "end a process with stale mappings"},
}};

Status CheckCapabilities() {
  __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) {
    return MakeSystemError("cannot read", "the capabilities");
  }
  std::vector<std::string> missing;
  for (const auto& [number, name, purpose] : kRequiredCapabilities) {
    if ((sets[CAP_TO_INDEX(number)].effective & CAP_TO_MASK(number)) == 0) {
      missing.push_back(fmt::format("{} (to {})", name, purpose));
    }
  }
  if (!missing.empty()) {
    return MakeError(EPERM, "the node lacks {}; run it as root with these capabilities",
                     fmt::join(missing, ", "));
  }
  if (ReadTextFile("/proc/sys/kernel/yama/ptrace_scope").value_or("") == "3\n") {
    return MakeError(EPERM,
                     "kernel.yama.ptrace_scope is 3, which disables CAP_SYS_PTRACE; set it to 2 or "
                     "less, and reboot");
  }
  return {};
}

Status CheckMountType() {
  if (const Status status = CheckBlockMountSupport(); !status) {
    return MakeError(status.error().code,
                     "sync(2) would miss stores to mappings, because the mount cannot have the "
                     "type fuseblk ({}); run `modprobe -a fuse loop`, and mount as root with "
                     "access to /dev/loop*",
                     status.error().ToString());
  }
  return {};
}

// The trigger file answers a READ at any offset, but the page cache ends at the file's size.
Result<bool> DoesSpliceSendRead() {
  ASSIGN_OR_RETURN(const SyncTriggerFile file, CreateSyncTriggerFile());
  std::array pipe_ends{-1, -1};
  const absl::Cleanup close_descriptors = [&] {
    std::ranges::for_each(
        std::array{pipe_ends[0], pipe_ends[1], file.socket_descriptor, file.file_descriptor},
        close);
  };
  off64_t offset = kSyncTriggerFileSize;
  const ssize_t size = pipe2(pipe_ends.data(), O_CLOEXEC) == 0
                           ? splice(file.file_descriptor, &offset, pipe_ends[1], nullptr, 1, 0)
                           : -1;
  if (size < 0) {
    return MakeSystemError("splice from", "a test file");
  }
  return size > 0;
}

Status CheckSplice() {
  const Result<bool> sends_read = DoesSpliceSendRead();
  if (!sends_read) {
    return MakeError(sends_read.error().code,
                     "cannot create the test's FUSE mount, which needs root");
  }
  if (!*sends_read) {
    return MakeError(
        ENOTSUP,
        "this kernel serves sendfile(2) and splice(2) from its page cache, so they can "
        "return stale data, zeros or an early end of file; use Linux 6.1, a 6.12 from "
        "6.12.119 on, or 7.3.6 or later");
  }
  return {};
}

ProbeCheck MakeHostCheck(std::string name, const Status& status, std::string_view passed_detail,
                         ProbeCheck::Severity failure_severity) {
  if (status) {
    return {std::move(name), ProbeCheck::Severity::kPassed, std::string(passed_detail)};
  }
  return {std::move(name), failure_severity, status.error().ToString()};
}

}  // namespace

bool HasRequiredCapabilities() { return CheckCapabilities().has_value(); }

bool IsHostCheckEnforced(std::string_view device_location, bool allows_unsupported_host) {
  return !allows_unsupported_host && !IsDiskServerLocation(device_location);
}

std::vector<ProbeCheck> CheckHost(bool is_enforced) {
  using enum ProbeCheck::Severity;
  const ProbeCheck::Severity severity = is_enforced ? kFailed : kWarning;
  return {MakeHostCheck("host capabilities", CheckCapabilities(), "all that a node uses", severity),
          MakeHostCheck("host mount type", CheckMountType(), "fuseblk", severity),
          MakeHostCheck("host sendfile", CheckSplice(), "bypasses the page cache", severity)};
}

}  // namespace diskbound
