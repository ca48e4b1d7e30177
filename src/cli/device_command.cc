#include "cli/device_command.h"

#include <random>

#include "base/leaving_node.h"
#include "device/open_device.h"

namespace diskbound {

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
  const DeviceOptions options = {.location = arguments.location,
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
  return status;
}

}  // namespace diskbound
