// diskbound grow: extends a volume over more of its device.
#include "base/units.h"
#include "cli/device_command.h"
#include "cli/tool_process.h"
#include "tools/grow/grow.h"

namespace diskbound {
namespace {

struct GrowArguments : DeviceArguments {
  uint64_t size = 0;
  bool were_hosts_reset = false;
  const CLI::Option* size_option = nullptr;
};

Task<Status> Grow(const AdminVolume& volume, const GrowArguments& arguments) {
  CO_ASSIGN_OR_RETURN(
      const GrowReport report,
      co_await GrowVolume(
          volume, *arguments.size_option ? std::optional(arguments.size) : std::nullopt,
          arguments.were_hosts_reset, DescribeToolProcess(arguments, volume.device)));
  if (arguments.prints_json) {
    PrintJson({{"previous_capacity_bytes", report.previous_capacity_bytes},
               {"capacity_bytes", report.capacity_bytes},
               {"is_limited_by_region_table", report.is_limited_by_region_table}});
    co_return Status();
  }
  fmt::print(std::cout, "the capacity was {} and is {}\n",
             FormatSize(report.previous_capacity_bytes), FormatSize(report.capacity_bytes));
  if (report.is_limited_by_region_table) {
    fmt::print(std::cout, "the region table is full, so the rest of the device remains unused\n");
  }
  co_return Status();
}

void DefineGrow(CLI::App& application) {
  const auto arguments = std::make_shared<GrowArguments>();
  CLI::App& command = AddDeviceCommand(
      application, "grow", "Extend a volume, mounted or not, over more of its device", *arguments);
  arguments->size_option = AddSizeOption(command, "--size", arguments->size,
                                         "How much of the device to use (default: all of it)");
  AddHostsWereResetFlag(command, arguments->were_hosts_reset);
  AddJsonFlag(command, *arguments);
  SetVolumeAction(command, arguments, DeviceAccess::kWrite, Grow);
}

const CommandRegistration kGrowRegistration(DefineGrow);

}  // namespace
}  // namespace diskbound
