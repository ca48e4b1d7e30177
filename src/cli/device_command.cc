#include "cli/device_command.h"

#include <filesystem>
#include <random>

#include "base/leaving_node.h"
#include "device/open_device.h"
#include "tools/admin/deferred_errors.h"
#include "tools/admin/mount_list.h"

namespace diskbound {
namespace {

// Returns the device of the volume that is mounted at `path`, or else nothing.
std::optional<std::string> FindMountedDevice(const std::filesystem::path& path) {
  std::optional<std::string> device;
  for (const MountDescription& mount :
       ListProcessMounts().value_or(std::vector<MountDescription>())) {
    if (mount.is_diskbound &&
        std::filesystem::path(mount.mount_point) / "" == (path / "").lexically_normal()) {
      device = mount.device;
    }
  }
  return device;
}

// Replaces a mount point by its device. A path without symbolic links is not accessed, because its
// node may be unresponsive.
std::string ResolveDeviceLocation(const std::string& location) {
  std::error_code error;
  std::optional<std::string> device = FindMountedDevice(std::filesystem::absolute(location, error));
  if (!device) {
    device = FindMountedDevice(std::filesystem::canonical(location, error));
  }
  return device.value_or(location);
}

// The array reports a lost write to only one command, which may be a tool's instead of a node's.
// Returns the tool's error, which includes that of `action_status`.
Status ReportLostWrites(const DeviceOptions& options, uint32_t error_count,
                        const Status& action_status) {
  EventLoop loop;
  const Result<std::unique_ptr<BlockDevice>> device = loop.Run(OpenDevice(loop, options));
  const Status store_status = device
                                  ? loop.Run(StoreDeferredErrorCount(loop, **device, error_count))
                                  : tl::unexpected(device.error());
  loop.DestroyTasks();
  return MakeError(
      EIO,
      "{}the array has reported {} lost writes, and {}; unmount all nodes, and run `diskbound fsck "
      "--repair --verify-data`",
      action_status ? "" : action_status.error().ToString() + "; ", error_count,
      store_status ? "the nodes now refuse changes"
                   : "the nodes could not be notified: " + store_status.error().ToString());
}

}  // namespace

CLI::App& AddDeviceCommand(CLI::App& application, const std::string& name,
                           const std::string& description, DeviceArguments& arguments) {
  arguments.command_name = name;
  std::random_device random;
  arguments.writer_name = fmt::format("{}-{:08x}{:08x}", name, random(), random());
  CLI::App& command = *application.add_subcommand(name, description);
  command
      .add_option("DEVICE", arguments.location, "A SCSI disk, a multipath map or tcp://HOST:PORT")
      ->required();
  return command;
}

void AddJsonFlag(CLI::App& command, DeviceArguments& arguments) {
  command.add_flag("--json", arguments.prints_json, "Print JSON");
}

CLI::Option* AddHostsWereResetFlag(CLI::App& command, bool& were_hosts_reset) {
  return command.add_flag(
      "--hosts-were-reset", were_hosts_reset,
      "Confirm that the hosts of the nodes and tools that a refusal has listed have been "
      "reset or powered off. If one has not, its delayed writes can destroy files");
}

Status RunOnDevice(const DeviceArguments& arguments, DeviceAccess access,
                   const std::function<Task<Status>(EventLoop&, BlockDevice&)>& action) {
  EventLoop loop;
  // Writers drain and register, which affects every process with their name. Readers share a name,
  // because the disk server keeps an entry per name.
  const std::string initiator_name =
      access == DeviceAccess::kRead ? arguments.command_name : arguments.writer_name;
  const DeviceOptions options = {.location = access == DeviceAccess::kRead
                                                 ? ResolveDeviceLocation(arguments.location)
                                                 : arguments.location,
                                 .initiator_name = initiator_name,
                                 .is_exclusive = access == DeviceAccess::kExclusive,
                                 .is_read_only = access == DeviceAccess::kRead};
  std::unique_ptr<BlockDevice> device;
  RETURN_IF_ERROR(loop.Run(RetryWhileNodeLeaves(loop, [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(device, co_await OpenDevice(loop, options));
    co_return Status();
  })));
  Status status = loop.Run(action(loop, *device));
  loop.DestroyTasks();
  if (const uint32_t error_count = device->GetDeferredErrorCount(); error_count > 0) {
    device.reset();
    return ReportLostWrites({.location = options.location, .initiator_name = arguments.writer_name},
                            error_count, status);
  }
  return status;
}

}  // namespace diskbound
