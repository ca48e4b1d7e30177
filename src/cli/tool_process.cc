#include "cli/tool_process.h"

#include <asio/ip/host_name.hpp>
#include <future>

#include "device/open_device.h"
#include "frontend/linux/linux_host.h"

namespace diskbound {
namespace {

// The disk server drains by initiator name, so this takes a connection with that name.
bool DrainInitiator(const std::string& location, const std::string& initiator_name) {
  EventLoop loop;
  const Result<std::unique_ptr<BlockDevice>> device =
      loop.Run(OpenDevice(loop, {.location = location, .initiator_name = initiator_name}));
  const bool is_drained = device && loop.Run((*device)->Drain());
  loop.DestroyTasks();
  return is_drained;
}

Task<bool> DrainEndedTool(std::string location, BlockDevice& device, ToolIdentity tool) {
  const LinuxHost host;
  const ProcessIdentity self = host.GetIdentity();
  // A process of another boot may be running on a clone of this host.
  if (tool.process.machine_id != self.machine_id || tool.process.boot_id != self.boot_id ||
      host.IsRunning(tool.process)) {
    co_return false;
  }
  if (IsDiskServerLocation(location)) {
    // A thread runs one event loop at a time.
    co_return std::async(std::launch::async, DrainInitiator, location, tool.initiator_name).get();
  }
  co_return (co_await device.Drain()).has_value();
}

}  // namespace

ToolProcess DescribeToolProcess(const DeviceArguments& arguments, BlockDevice& device) {
  return {
      .identity = {.process = LinuxHost().GetIdentity(),
                   .initiator_name = arguments.writer_name,
                   .host_name = asio::ip::host_name().substr(0, ToolIdentity::kMaxNameSize)},
      .drain_ended_tool = std::bind_front(DrainEndedTool, arguments.location, std::ref(device))};
}

}  // namespace diskbound
