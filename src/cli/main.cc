#include <sodium.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"

int main(int argc, char** argv) try {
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
  CLI11_PARSE(application, argc, argv);
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "diskbound: %s\n", exception.what());
  return 1;
}
