#include "frontend/linux/linux_host.h"

#include <unistd.h>
#include <xxhash.h>

#include <csignal>
#include <filesystem>
#include <sstream>

#include "base/process_status.h"
#include "base/runtime.h"
#include "base/text_file.h"
#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

// Returns an empty string if `path` is unreadable.
std::string ReadText(const std::string& path) { return ReadTextFile(path).value_or(""); }

uint64_t HashText(const std::string& text) { return XXH3_64bits(text.data(), text.size()); }

// Returns what this process's time namespace adds to the time since the boot.
Duration ReadBootTimeOffset() {
  std::istringstream text(ReadText("/proc/self/timens_offsets"));
  std::string clock_name;
  for (int64_t seconds = 0, nanoseconds = 0; text >> clock_name >> seconds >> nanoseconds;) {
    if (clock_name == "boottime") {
      return std::chrono::seconds(seconds) + Duration(nanoseconds);
    }
  }
  return {};
}

// `start_time` is from /proc. The result can be one clock tick too late.
uint64_t RemoveBootTimeOffset(uint64_t start_time) {
  const Duration tick = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
  const Duration offset = ReadBootTimeOffset();
  return start_time - (offset / tick - (offset % tick < Duration() ? 1 : 0));
}

}  // namespace

LinuxHost::LinuxHost() {
  const std::string boot_id = ReadText("/proc/sys/kernel/random/boot_id");
  const std::string machine_id = ReadText("/etc/machine-id");
  // Hosts cloned from one image share a machine id, and must not pass for each other's next boot.
  const std::string hardware_id = ReadText("/sys/class/dmi/id/product_uuid");
  const std::string host_name = ReadText("/proc/sys/kernel/hostname");
  std::error_code error;
  const std::string pid_namespace = std::filesystem::read_symlink("/proc/self/ns/pid", error);

  // Without a machine id, no earlier boot is known to be this host's.
  identity_.machine_id = HashText((machine_id.empty() ? boot_id : machine_id) + hardware_id +
                                  host_name + pid_namespace);
  identity_.boot_id = HashText(boot_id);
  identity_.process_id = getpid();
  identity_.start_time =
      RemoveBootTimeOffset(ReadProcessStatus("/proc/self").value_or(ProcessStatus{}).start_time);
}

std::optional<int64_t> LinuxHost::GetBootWallTime() const {
  const Duration uptime = ReadProcessClock() - ReadBootTimeOffset();
  return Duration(std::chrono::system_clock::now().time_since_epoch() - uptime).count();
}

bool LinuxHost::IsRunning(const ProcessIdentity& process) const {
  if (const auto status = ReadProcessStatus(fmt::format("/proc/{}", process.process_id))) {
    // A zombie's other threads may still be inside a SCSI command.
    const bool has_exited = status->state == 'Z' && status->thread_count == 1;
    const auto difference =
        static_cast<int64_t>(RemoveBootTimeOffset(status->start_time) - process.start_time);
    // Release 0.4.0 has recorded the time with its offset.
    return (std::abs(difference) <= 1 || status->start_time == process.start_time) && !has_exited;
  }
  // /proc may hide other users' processes. Signal 0 only tests for existence.
  return kill(process.process_id, 0) == 0 || errno != ESRCH;
}

}  // namespace diskbound
