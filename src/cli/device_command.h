// What the subcommands share that work on a device without mounting it.
#pragma once

#include <nlohmann/json.hpp>

#include "base/event_loop.h"
#include "cli/command.h"
#include "tools/admin/volume.h"

namespace diskbound {

struct DeviceArguments {
  std::string command_name;
  // The initiator name under which this process writes.
  std::string writer_name;
  std::string location;
  bool prints_json = false;
};

// Adds a subcommand with the DEVICE argument.
CLI::App& AddDeviceCommand(CLI::App& application, const std::string& name,
                           const std::string& description, DeviceArguments& arguments);

void AddJsonFlag(CLI::App& command, DeviceArguments& arguments);

CLI::Option* AddHostsWereResetFlag(CLI::App& command, bool& were_hosts_reset);

// kRead sets DeviceOptions::is_read_only. kExclusive is kWrite with DeviceOptions::is_exclusive.
enum class DeviceAccess : uint8_t { kRead, kWrite, kExclusive };

// With kRead, the location may be a mount point. Opens the device and runs `action` on a new event
// loop.
Status RunOnDevice(const DeviceArguments& arguments, DeviceAccess access,
                   const std::function<Task<Status>(EventLoop&, BlockDevice&)>& action);

// Like SetAction, for an action on the volume that the device holds.
template <typename Arguments>
void SetVolumeAction(CLI::App& command, std::shared_ptr<Arguments> arguments, DeviceAccess access,
                     Task<Status> (*action)(const AdminVolume&, const Arguments&)) {
  SetAction(command, [=] {
    return RunOnDevice(*arguments, access,
                       [&](Runtime& runtime, BlockDevice& device) -> Task<Status> {
                         CO_ASSIGN_OR_RETURN(const AdminVolume volume,
                                             co_await AdminVolume::Open(runtime, device));
                         co_return co_await action(volume, *arguments);
                       });
  });
}

}  // namespace diskbound
