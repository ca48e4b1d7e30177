#include <csignal>

#include "cli/command.h"
#include "device/tcp/wire_protocol.h"
#include "testing/disk_server/disk_server.h"

namespace diskbound {
namespace {

struct DiskServerArguments {
  DiskServerOptions options;
  Duration latency{};
};

Status RunDiskServer(DiskServerArguments arguments) {
  // Blocked before the server's threads start, so that they inherit the mask.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  arguments.options.profile.latency_ns = arguments.latency.count();
  arguments.options.token = wire::GetTokenFromEnvironment();
  ASSIGN_OR_RETURN(const auto server, DiskServer::Start(arguments.options));
  fmt::print("listening on {}\n", server->GetLocation());
  std::fflush(stdout);
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  return {};
}

void DefineDiskServerCommand(CLI::App& application) {
  const auto arguments = std::make_shared<DiskServerArguments>();
  DiskServerOptions& options = arguments->options;
  CLI::App& command =
      *application.add_subcommand("disk-server", "Run the stand-in LUN in the foreground");
  command
      .add_option(
          "--listen", options.listen_address,
          "Port 0 picks a free port. Without DISKBOUND_TOKEN, only loopback, this user and root")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  AddSizeOption(command, "--size", options.size, "Size of the LUN, such as 400T")->required();

  CLI::App& storage = *command.add_option_group("Storage")->require_option(1);
  storage
      .add_option("--data-directory", options.data_directory,
                  "Keep the LUN in sparse files that survive power loss")
      ->type_name("DIR")
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
  CLI::Option* const memory =
      storage.add_flag("--memory")->description("Keep the LUN in memory, and lose it at exit");
  AddSizeOption(command, "--preallocate", options.preallocated_size,
                "Memory to take at the start, so that writes do not wait for page faults")
      ->needs(memory);

  AddDurationOption(command, "--latency", arguments->latency, "Delay of every command");
  AddSizeOption(command, "--bandwidth", options.profile.bandwidth,
                "Bytes per second for the whole LUN (default: no limit)");
  AddSizeOption(command, "--caw-rate", options.profile.caw_rate,
                "Compare-and-writes per second for the whole LUN (default: no limit)")
      ->type_name("N");
  AddSizeOption(
      command, "--command-rate", options.profile.command_rate,
      "Commands per second for the whole LUN; a compare-and-write counts twice (default: no limit)")
      ->type_name("N");
  command.add_flag("--reservations", options.has_reservations,
                   "Offer SCSI-3 persistent reservations");
  command
      .add_option("--trace", options.trace_path,
                  "Append a JSON line per command; commands then execute one at a time")
      ->type_name("FILE");
  command
      .add_option("--threads", options.thread_count,
                  "Worker threads (default: half the cores, at least 2)")
      ->check(CLI::Range(1, 256));
  command
      .add_flag("--affinity", options.has_affinity,
                "Run one worker thread on each core, and serve a connection on the core that it "
                "arrives on")
      ->excludes("--threads");
  SetAction(command, [arguments] { return RunDiskServer(*arguments); });
}

const CommandRegistration kDiskServerRegistration(DefineDiskServerCommand);

}  // namespace
}  // namespace diskbound
