// diskbound probe: reports whether a LUN and this host are fit for a volume.
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/device_command.h"
#include "device/probe.h"
#include "frontend/linux/host_check.h"

namespace diskbound {
namespace {

struct ProbeArguments : DeviceArguments {
  bool allows_unsupported_host = false;
};

const char* GetSeverityName(ProbeCheck::Severity severity) {
  constexpr std::array kNames = {"passed", "warning", "unverified", "failed"};
  return kNames[static_cast<size_t>(severity)];
}

nlohmann::ordered_json ConvertChecksToJson(const std::vector<ProbeCheck>& checks) {
  nlohmann::ordered_json list;
  for (const ProbeCheck& check : checks) {
    list.push_back({{"name", check.name},
                    {"verdict", GetSeverityName(check.severity)},
                    {"detail", check.detail}});
  }
  return list;
}

void PrintProbeChecks(const std::vector<ProbeCheck>& checks) {
  for (const ProbeCheck& check : checks) {
    fmt::print(std::cout, "{:<10}  {:<26}  {}\n", GetSeverityName(check.severity), check.name,
               check.detail);
  }
}

nlohmann::ordered_json ConvertRatesToJson(const LunRates& rates) {
  return {{"reads_per_second", std::llround(rates.read_rate)},
          {"caws_per_second", std::llround(rates.caw_rate)},
          {"tiles_per_second", std::llround(rates.GetTileRate())}};
}

void PrintRates(const LunRates& rates) {
  fmt::print(
      std::cout,
      "The LUN executes at least {:.0f} small reads/s, or {:.0f} compare-and-writes/s.\n"
      "Without other load, that allows about {:.0f} tiles/s to be published, read and deleted.\n",
      rates.read_rate, rates.caw_rate, rates.GetTileRate());
}

// Fails if one of the `checks` of `subject` is worse than a warning.
Status RequireFitness(std::string_view subject, const std::vector<ProbeCheck>& checks) {
  const ProbeCheck& worst = *std::ranges::max_element(checks, {}, &ProbeCheck::severity);
  if (worst.severity <= ProbeCheck::Severity::kWarning) {
    return {};
  }
  return MakeError(ENOTSUP, "{} is {}: {}", subject,
                   worst.severity == ProbeCheck::Severity::kFailed ? "unfit" : "unverified",
                   worst.detail);
}

Status RunProbe(const ProbeArguments& arguments) {
  const std::string& location = arguments.location;
  ASSIGN_OR_RETURN(
      const ProbeReport report,
      ProbeDevice({.location = location, .initiator_name = fmt::format("probe-{}", getpid())}));
  const std::vector<ProbeCheck> host_checks =
      CheckHost(IsHostCheckEnforced(location, arguments.allows_unsupported_host));
  Status fitness = RequireFitness(location, report.checks).and_then([&] {
    return RequireFitness("this host", host_checks);
  });
  if (arguments.prints_json) {
    PrintJson(
        {{"device", location},
         {"fit", fitness.has_value()},
         {"checks", ConvertChecksToJson(report.checks)},
         {"host_checks", ConvertChecksToJson(host_checks)},
         {"rates", report.rates ? ConvertRatesToJson(*report.rates) : nlohmann::ordered_json()}});
  } else {
    PrintProbeChecks(report.checks);
    PrintProbeChecks(host_checks);
    if (report.rates) {
      PrintRates(*report.rates);
    }
    if (fitness) {
      fmt::print(std::cout, "{} is fit for a Diskbound volume.\n", location);
    }
  }
  std::fflush(stdout);
  return fitness;
}

void DefineProbe(CLI::App& application) {
  const auto arguments = std::make_shared<ProbeArguments>();
  CLI::App& command = AddDeviceCommand(
      application, "probe",
      "Test whether a LUN and this host are fit for a volume; changes no data", *arguments);
  AddJsonFlag(command, *arguments);
  command.add_flag("--allow-unsupported-host", arguments->allows_unsupported_host,
                   "Report a failed check of the host as a warning");
  SetAction(command, [arguments] { return RunProbe(*arguments); });
}

const CommandRegistration kProbeRegistration(DefineProbe);

}  // namespace
}  // namespace diskbound
