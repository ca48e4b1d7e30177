#include <sodium.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

#include "base/standard_streams.h"
#include "cli/command.h"

namespace diskbound {
namespace {

// CLI11 reports a misspelled subcommand only as a missing one.
std::string DescribeParseError(const CLI::App* application, const CLI::Error& error) {
  const CLI::App* command = application;
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
  }
  const std::vector<std::string> unknown_arguments = command->remaining();
  if (command->get_require_subcommand_min() == 0 || unknown_arguments.empty()) {
    return CLI::FailureMessage::simple(application, error);
  }
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command->get_subcommands({})) {
    if (!subcommand->get_name().empty() && !subcommand->get_group().empty()) {
      names.push_back(subcommand->get_name());
    }
  }
  std::ranges::sort(names);
  return fmt::format("{}: unknown subcommand {:?}; expected one of: {}\n", application->get_name(),
                     unknown_arguments.front(), fmt::join(names, ", "));
}

// Returns the exit code.
int RunCommandLine(CLI::App& application, std::vector<std::string> arguments) {
  // `help mount` means `mount --help`.
  if (!arguments.empty() && (arguments.front() == "help" || arguments.front() == "version")) {
    arguments.push_back("--" + arguments.front());
    arguments.erase(arguments.begin());
  }
  // CLI11 takes arguments from the end.
  std::ranges::reverse(arguments);
  application.failure_message(DescribeParseError);
  try {
    application.parse(std::move(arguments));
  } catch (const CLI::ParseError& error) {
    return application.exit(error);
  }
  return 0;
}

}  // namespace
}  // namespace diskbound

int main(int argc, char** argv) try {
  diskbound::ReserveStandardStreams();
  // If the caller has ignored it, the kernel discards the exit codes of children.
  std::signal(SIGCHLD, SIG_DFL);
  // The mask is inherited too, and could keep SIGTERM from stopping a node.
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  spdlog::set_default_logger(spdlog::stderr_color_mt("diskbound"));
  spdlog::cfg::load_env_levels();
  if (sodium_init() < 0) {
    throw std::runtime_error("cannot initialize libsodium");
  }

  CLI::App application("A cluster filesystem for nodes that share nothing but one LUN",
                       "diskbound");
  application.set_version_flag("--version", DISKBOUND_VERSION);
  application.require_subcommand(1);
  for (const diskbound::CommandDefinition define :
       diskbound::CommandRegistration::GetDefinitions()) {
    define(application);
  }
  diskbound::IgnoreLeadingZeros(application);
  return diskbound::RunCommandLine(application, {argv + 1, argv + argc});
} catch (const std::exception& exception) {
  std::fprintf(stderr, "diskbound: %s\n", exception.what());
  return 1;
}
