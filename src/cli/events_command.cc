// diskbound events: prints the latest log messages of all nodes.
#include "cli/device_command.h"
#include "cli/tree_output.h"
#include "tools/admin/node_events.h"

namespace diskbound {
namespace {

struct EventsArguments : DeviceArguments {
  bool follows = false;
};

void PrintEvent(const SlotEvent& entry, bool prints_json) {
  const NodeEvent& event = entry.event;
  if (prints_json) {
    PrintJsonLine({{"time", FormatWallTime(event.wall_time)},
                   {"node", entry.node_name},
                   {"slot", entry.slot_index},
                   {"number", entry.number},
                   {"severity", GetSeverityName(event.severity)},
                   {"message", event.message}});
  } else {
    fmt::print(std::cout, "{} {} {}: {}\n", FormatWallTime(event.wall_time),
               EscapePath(entry.node_name), GetSeverityName(event.severity),
               EscapePath(event.message));
  }
}

Task<Status> ShowEvents(const AdminVolume& volume, const EventsArguments& arguments) {
  for (EventReader reader(volume);;) {
    CO_ASSIGN_OR_RETURN(const std::vector<SlotEvent> events, co_await reader.Poll());
    for (const SlotEvent& event : events) {
      PrintEvent(event, arguments.prints_json);
    }
    if (!arguments.follows || !std::cout.flush()) {
      co_return Status();
    }
    co_await volume.runtime.Sleep(volume.superblock.GetHeartbeatInterval());
  }
}

void DefineEvents(CLI::App& application) {
  const auto arguments = std::make_shared<EventsArguments>();
  CLI::App& command = AddDeviceCommand(application, "events",
                                       "Print the latest log messages of all nodes", *arguments);
  command.add_flag("-f,--follow", arguments->follows, "Keep printing new messages");
  AddJsonFlag(command, *arguments);
  SetVolumeAction(command, arguments, DeviceAccess::kRead, ShowEvents);
}

const CommandRegistration kEventsRegistration(DefineEvents);

}  // namespace
}  // namespace diskbound
