// diskbound probe: reports whether a LUN is fit for a volume.
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/device_command.h"
#include "device/probe.h"

namespace diskbound {
namespace {

const char* GetSeverityName(ProbeCheck::Severity severity) {
  constexpr std::array kNames = {"passed", "warning", "unverified", "failed"};
  return kNames[static_cast<size_t>(severity)];
}

Status RunProbe(const std::string& location, bool prints_json) {
  ASSIGN_OR_RETURN(
      const std::vector<ProbeCheck> checks,
      ProbeDevice({.location = location, .initiator_name = fmt::format("probe-{}", getpid())}));
  const ProbeCheck& worst = *std::ranges::max_element(checks, {}, &ProbeCheck::severity);
  const bool is_fit = worst.severity <= ProbeCheck::Severity::kWarning;
  if (prints_json) {
    nlohmann::ordered_json report = {{"device", location}, {"fit", is_fit}};
    for (const ProbeCheck& check : checks) {
      report["checks"].push_back({{"name", check.name},
                                  {"verdict", GetSeverityName(check.severity)},
                                  {"detail", check.detail}});
    }
    PrintJson(report);
  } else {
    for (const ProbeCheck& check : checks) {
      fmt::print(std::cout, "{:<10}  {:<26}  {}\n", GetSeverityName(check.severity), check.name,
                 check.detail);
    }
    if (is_fit) {
      fmt::print(std::cout, "{} is fit for a Diskbound volume.\n", location);
    }
  }
  if (!is_fit) {
    std::fflush(stdout);
    return MakeError(ENOTSUP, "{} is {}: {}", location,
                     worst.severity == ProbeCheck::Severity::kFailed ? "unfit" : "unverified",
                     worst.detail);
  }
  return {};
}

void DefineProbe(CLI::App& application) {
  const auto arguments = std::make_shared<DeviceArguments>();
  CLI::App& command = AddDeviceCommand(
      application, "probe", "Test whether a LUN is fit for a volume, without changing its data",
      *arguments);
  AddJsonFlag(command, *arguments);
  SetAction(command, [arguments] { return RunProbe(arguments->location, arguments->prints_json); });
}

const CommandRegistration kProbeRegistration(DefineProbe);

}  // namespace
}  // namespace diskbound
