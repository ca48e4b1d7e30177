#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/units.h"
#include "cli/command.h"
#include "testing/disk_server/control_client.h"

namespace diskbound {
namespace {

using disk_server::SerializeJson;

struct FaultArguments {
  std::string location;
  disk_server::FaultRule rule;
  Duration latency{};
  Duration jitter{};
  Duration duration{};
  uint64_t rule_id = 0;
  std::string order = "arrival";
  uint64_t seed = 0;
};

void ParseSectorRange(const std::string& text, disk_server::FaultRule& rule) {
  const std::vector<std::string> parts = absl::StrSplit(text, '-');
  if (parts.size() > 2 || !absl::SimpleAtoi(parts.front(), &rule.first_sector) ||
      !absl::SimpleAtoi(parts.back(), &rule.last_sector)) {
    throw CLI::ValidationError("--sectors",
                               fmt::format("invalid range '{}': expected N or FIRST-LAST", text));
  }
}

nlohmann::json BuildRequest(const CLI::App& command, FaultArguments arguments) {
  disk_server::FaultRule& rule = arguments.rule;
  rule.latency_ns = arguments.latency.count();
  rule.jitter_ns = arguments.jitter.count();
  rule.duration_ns = arguments.duration.count();
  if (command.count("--counters") > 0) {
    return {{"action", "counters"}};
  }
  if (command.count("--clear") > 0) {
    return {{"action", "clear"}, {"initiator", rule.initiator}, {"id", arguments.rule_id}};
  }
  if (command.count("--release") > 0) {
    return {{"action", "release"},
            {"initiator", rule.initiator},
            {"order", arguments.order},
            {"seed", arguments.seed}};
  }
  if (command.count("--profile") > 0) {
    nlohmann::json profile = nlohmann::json::object();
    for (const auto& [option, field, value] :
         {std::tuple("--latency", "latency_ns", rule.latency_ns),
          std::tuple("--bandwidth", "bandwidth", rule.bandwidth),
          std::tuple("--caw-rate", "caw_rate", rule.caw_rate),
          std::tuple("--command-rate", "command_rate", rule.command_rate)}) {
      if (command.count(option) > 0) {
        profile[field] = value;
      }
    }
    return {{"action", "profile"}, {"profile", profile}};
  }
  if (command.parse_order().size() == command.count("DEVICE") + command.count("--json")) {
    return {{"action", "status"}};
  }
  return {{"action", "add"}, {"rule", rule}};
}

void PrintCounters(const disk_server::CounterReport& report) {
  constexpr std::string_view kRowFormat = "{:<24}{:>12}{:>12}{:>12}{:>12}{:>12}{:>12}\n";
  fmt::print(kRowFormat, "INITIATOR", "READS", "WRITES", "CAWS", "MISCOMPARES", "READ", "WRITTEN");
  const auto print_row = [&](const std::string& name, const disk_server::Counters& counters) {
    fmt::print(kRowFormat, name, counters.reads, counters.writes, counters.caws,
               counters.miscompares, FormatSize(counters.read_bytes),
               FormatSize(counters.written_bytes));
  };
  for (const auto& [name, counters] : report.initiators) {
    print_row(SerializeJson(nlohmann::json(name)), counters);
  }
  print_row("total", report.total);
  fmt::print("in {:.1f} s, the bandwidth was busy for {:.1f} s and the CAW rate for {:.1f} s\n",
             report.uptime_ns / 1e9, report.total.transfer_busy_ns / 1e9,
             report.total.caw_busy_ns / 1e9);
}

// Prints the fields of `object` that differ from those of `defaults`.
void PrintFields(std::string_view label, const nlohmann::json& object,
                 const nlohmann::json& defaults = nlohmann::json::object()) {
  fmt::print("{}:", label);
  for (const auto& [name, value] : object.items()) {
    if (!defaults.contains(name) || defaults[name] != value) {
      fmt::print(" {}={}", name, SerializeJson(value));
    }
  }
  fmt::print("\n");
}

void PrintState(const nlohmann::json& state) {
  if (state.contains("released_count")) {
    fmt::print("released commands: {}\n", state["released_count"].get<uint64_t>());
  }
  PrintFields("profile", state.at("profile"));
  for (const nlohmann::json& rule : state.at("rules")) {
    PrintFields("rule", rule, disk_server::FaultRule());
  }
  for (const nlohmann::json& command : state.at("held")) {
    PrintFields("held", command);
  }
  for (const auto& [name, key] : state.at("registrations").items()) {
    PrintFields("registration", {{"initiator", name}, {"key", key}});
  }
}

Status RunFault(const CLI::App& command, const FaultArguments& arguments) {
  ASSIGN_OR_RETURN(
      const nlohmann::json reply,
      disk_server::SendControlRequest(arguments.location, BuildRequest(command, arguments)));
  if (command.count("--json") > 0) {
    PrintJson(reply);
  } else if (command.count("--counters") > 0) {
    PrintCounters(reply.get<disk_server::CounterReport>());
  } else {
    PrintState(reply);
  }
  return {};
}

// Returns the options that only a new rule takes.
std::vector<CLI::Option*> AddRuleOptions(CLI::App& command, FaultArguments& arguments) {
  disk_server::FaultRule& rule = arguments.rule;
  return {
      command
          .add_option("--kind", rule.kinds, "Select read, write, caw, unmap, register or preempt")
          ->delimiter(',')
          ->allow_extra_args(false),
      command
          .add_option_function<std::string>(
              "--sectors", [&rule](const std::string& text) { ParseSectorRange(text, rule); },
              "Select the commands that touch these sectors")
          ->type_name("FIRST-LAST"),
      AddSizeOption(command, "--skip", rule.skip_count, "Let the first N selected commands pass")
          ->type_name("N"),
      AddSizeOption(command, "--count", rule.count, "Affect only N commands")->type_name("N"),
      AddDurationOption(command, "--duration", arguments.duration, "End the rule after this time"),
      AddDurationOption(command, "--jitter", arguments.jitter, "Add a random delay up to this"),
      command.add_flag("--stall", rule.stall, "Make commands wait until the rule ends"),
      command.add_flag("--hold", rule.hold, "Keep commands until --release"),
      command.add_flag("--drop-reply", rule.drop_reply, "Execute commands but send no reply"),
      command.add_flag("--fail", rule.fail, "Answer with a medium error"),
      command.add_flag("--no-space", rule.no_space,
                       "Refuse writes and CAWs, as a full thin pool does"),
      command.add_option("--crash", rule.crash, "Exit before, in the middle of or after a command")
          ->type_name("before|middle|after")};
}

void DefineFaultCommand(CLI::App& application) {
  const auto arguments = std::make_shared<FaultArguments>();
  CLI::App& command = *application.add_subcommand(
      "fault", "Add a fault rule to a running disk server; without options, show its rules");
  command.add_option("DEVICE", arguments->location, "tcp://HOST:PORT")->required();
  command.add_flag("--json")->description("Print JSON");
  CLI::Option* initiator =
      command
          .add_option("--initiator", arguments->rule.initiator, "Select one node (default: all)")
          ->type_name("NAME");
  const std::vector<CLI::Option*> limit_options = {
      AddDurationOption(command, "--latency", arguments->latency, "Add a delay"),
      AddSizeOption(command, "--bandwidth", arguments->rule.bandwidth, "Limit bytes per second"),
      AddSizeOption(command, "--caw-rate", arguments->rule.caw_rate, "Limit CAWs per second")
          ->type_name("N"),
      AddSizeOption(command, "--command-rate", arguments->rule.command_rate,
                    "Limit commands per second; a CAW counts twice")
          ->type_name("N")};
  const std::vector<CLI::Option*> rule_options = AddRuleOptions(command, *arguments);

  CLI::Option* clear =
      command.add_flag("--clear")->description("End the rules; held commands stay held");
  CLI::Option* release = command.add_flag("--release")->description("Execute the held commands");
  CLI::Option* counters =
      command.add_flag("--counters")->description("Show the commands per initiator");
  CLI::Option* profile = command.add_flag("--profile")
                             ->description("Change the LUN's own latency or limits; 0 removes one");
  command.add_option("--rule", arguments->rule_id, "Clear only the rule with this id")
      ->check(CLI::PositiveNumber)
      ->needs(clear);
  command.add_option("--order", arguments->order, "Order of the release")
      ->type_name("arrival|reverse|random")
      ->needs(release);
  command.add_option("--seed", arguments->seed, "Seed of the random order")->needs(release);

  clear->excludes(release, counters, profile);
  release->excludes(counters, profile);
  counters->excludes(profile, initiator);
  profile->excludes(initiator);
  for (CLI::Option* option : limit_options) {
    option->excludes(clear, release, counters);
  }
  for (CLI::Option* option : rule_options) {
    option->excludes(clear, release, counters, profile);
  }
  SetAction(command, [&command, arguments] { return RunFault(command, *arguments); });
}

const CommandRegistration kFaultRegistration(DefineFaultCommand);

}  // namespace
}  // namespace diskbound
