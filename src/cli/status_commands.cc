// diskbound status, top and metrics: three views of the slot table.
#include <absl/strings/str_join.h>
#include <unistd.h>

#include "base/text_file.h"
#include "cli/device_command.h"
#include "tools/admin/health.h"
#include "tools/admin/metrics.h"
#include "tools/admin/status_format.h"

namespace diskbound {
namespace {

struct StatusArguments : DeviceArguments {
  Duration interval = std::chrono::seconds(2);
  uint64_t count = 0;
  std::string output_path;
  bool checks_health = false;
};

Task<Status> ShowStatus(const AdminVolume& volume, const StatusArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const VolumeStatus status, co_await StatusMonitor(volume).Observe());
  const std::vector<std::string> problems = ListHealthProblems(status);
  if (arguments.prints_json) {
    PrintJson(ConvertToJson(status));
  } else if (arguments.checks_health) {
    fmt::print(std::cout, "{}\n", problems.empty() ? "healthy" : absl::StrJoin(problems, "\n"));
  } else {
    fmt::print(std::cout, "{}", FormatStatus(status));
  }
  if (arguments.checks_health && !problems.empty()) {
    co_return MakeError(EIO, "the volume needs attention");
  }
  co_return Status();
}

Task<Status> ShowActivity(const AdminVolume& volume, const StatusArguments& arguments) {
  constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";
  StatusMonitor monitor(volume);
  for (uint64_t count = 1;; ++count) {
    CO_ASSIGN_OR_RETURN(const VolumeStatus status, co_await monitor.Observe());
    if (arguments.prints_json) {
      PrintJson(ConvertToJson(status));
    } else {
      fmt::print(std::cout, "{}{}\n", isatty(STDOUT_FILENO) ? kClearScreen : "",
                 FormatActivity(status));
    }
    std::fflush(stdout);
    if (count == arguments.count) {
      co_return Status();
    }
    co_await volume.runtime.Sleep(arguments.interval);
  }
}

Task<Status> WriteMetrics(const AdminVolume& volume, const StatusArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const VolumeStatus status, co_await StatusMonitor(volume).Observe());
  if (!arguments.output_path.empty()) {
    co_return WriteTextFile(arguments.output_path, FormatMetrics(status));
  }
  fmt::print(std::cout, "{}", FormatMetrics(status));
  co_return Status();
}

void DefineStatus(CLI::App& application) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command =
      AddDeviceCommand(application, "status",
                       "Show the nodes, their leases, the space and the quarantines", *arguments);
  command.add_flag("--check", arguments->checks_health,
                   "Print only the problems, and exit with 1 if there is one");
  AddJsonFlag(command, *arguments);
  SetVolumeAction(command, arguments, DeviceAccess::kRead, ShowStatus);
}

void DefineTop(CLI::App& application) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = AddDeviceCommand(application, "top",
                                       "Show the activity of all nodes continuously", *arguments);
  AddDurationOption(command, "--interval", arguments->interval,
                    "The time between refreshes (default: 2s)");
  command.add_option("--count", arguments->count, "Exit after this many refreshes")
      ->check(CLI::Range(1U, UINT32_MAX));
  AddJsonFlag(command, *arguments);
  SetVolumeAction(command, arguments, DeviceAccess::kRead, ShowActivity);
}

void DefineMetrics(CLI::App& application) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command =
      AddDeviceCommand(application, "metrics",
                       "Print the metrics of the volume and all nodes for Prometheus", *arguments);
  command.add_option("--output", arguments->output_path, "Replace this file atomically instead")
      ->type_name("FILE");
  SetVolumeAction(command, arguments, DeviceAccess::kRead, WriteMetrics);
}

const CommandRegistration kStatusRegistration(DefineStatus);
const CommandRegistration kTopRegistration(DefineTop);
const CommandRegistration kMetricsRegistration(DefineMetrics);

}  // namespace
}  // namespace diskbound
