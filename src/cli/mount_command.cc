#include <fcntl.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <asio/ip/host_name.hpp>

#include "base/standard_streams.h"
#include "cli/command.h"
#include "frontend/linux/run_node.h"
#include "node/volume/damage_log_filter.h"

namespace diskbound {
namespace {

struct MountArguments {
  MountOptions options;
  std::optional<std::string> node_name;
  std::vector<std::string> option_lists;
  bool is_foreground = false;
};

void SetLogDestination(spdlog::sink_ptr destination, std::shared_ptr<EventLog> event_log) {
  const auto filter = std::make_shared<DamageLogFilter>(std::move(destination));
  filter->add_sink(std::move(event_log));
  spdlog::default_logger()->sinks() = {filter};
}

// Gives up the terminal and the working directory, and sends the log to syslog.
void DetachProcess(std::shared_ptr<EventLog> event_log) {
  SetLogDestination(std::make_shared<spdlog::sinks::syslog_sink_mt>(
                        "diskbound", LOG_PID, LOG_DAEMON, /*enable_formatting=*/false),
                    std::move(event_log));
  CHECK(setsid() >= 0 && chdir("/") == 0);
  RedirectStandardStreamsToNull();
}

// Returns in the parent once the child has mounted or has exited. Until it has mounted, the child
// prints its own errors.
Status RunNodeInBackground(const MountOptions& options,
                           const std::shared_ptr<EventLog>& event_log) {
  std::array<int, 2> pipe_ends{};
  const pid_t child = pipe2(pipe_ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (child < 0) {
    return MakeError(errno, "cannot start the node process: {}", std::strerror(errno));
  }
  const auto [read_end, write_end] = pipe_ends;
  char byte = 0;
  if (child == 0) {
    close(read_end);
    bool is_detached = false;
    Status status = RunNode(options, *event_log, [&] {
      DetachProcess(event_log);
      is_detached = true;
      std::ignore = write(write_end, &byte, 1);
      close(write_end);
    });
    if (!status && is_detached) {
      spdlog::error("{}", status.error().ToString());
    }
    return status;
  }
  close(write_end);
  if (read(read_end, &byte, 1) == 1) {
    return {};
  }
  int wait_status = 0;
  waitpid(child, &wait_status, 0);
  if (WIFSIGNALED(wait_status)) {
    return MakeError(EINTR, "the node process ended with signal {}", WTERMSIG(wait_status));
  }
  throw CLI::RuntimeError(WEXITSTATUS(wait_status));
}

Status Mount(MountArguments arguments) {
  MountOptions& options = arguments.options;
  if (arguments.node_name) {
    RETURN_IF_ERROR(CheckNodeName(*arguments.node_name));
  }
  options.node_name = arguments.node_name.value_or(asio::ip::host_name());
  for (const std::string& list : arguments.option_lists) {
    RETURN_IF_ERROR(ParseMountOptions(list, options));
  }
  if (options.node_name.empty()) {
    return MakeError(EINVAL, "the host name is empty; pass --node-name");
  }
  const auto event_log = std::make_shared<EventLog>(DISKBOUND_VERSION, FormatMountOptions(options));
  SetLogDestination(spdlog::default_logger()->sinks().front(), event_log);
  return arguments.is_foreground ? RunNode(options, *event_log, [] {})
                                 : RunNodeInBackground(options, event_log);
}

void DefineMount(CLI::App& application) {
  const auto arguments = std::make_shared<MountArguments>();
  MountOptions& options = arguments->options;

  CLI::App& command = *application.add_subcommand("mount", "Run one node and mount the volume");
  command.add_option("DEVICE", options.device_location, "tcp://HOST:PORT or a SCSI device")
      ->required();
  command.add_option("MOUNTPOINT", options.mount_point, "An existing directory")->required();
  command
      .add_option_function<std::string>(
          "--node-name", [arguments](const std::string& name) { arguments->node_name = name; },
          "Unique among the volume's mounts; default: the host name")
      ->type_name("NAME");
  command.add_flag("--foreground", arguments->is_foreground,
                   "Run until unmounted, and log to standard error instead of syslog");
  command
      .add_option(
          "-o,--options", arguments->option_lists,
          "Comma-separated: ro, noexec, nosymfollow, sync, suid or allow_suid, dev or allow_dev, "
          "allow_other, "
          "node_name=NAME, io_timeout=DURATION (how long a call waits for a LUN that does "
          "not answer; default: no limit), read_leases=on|off (whether a recent heartbeat "
          "lets the node answer from memory; default: off), "
          "call_counters=on|off (whether perf events let a path walk take one round trip; "
          "default: on), size_suspension=on|off (whether peers may extend a file that this node "
          "only reads without waiting for it, which makes FIONREAD wrong; default: off), "
          "data_cache=SIZE (memory for file data; default: 128MiB), "
          "allow_unsupported_host (refuse nothing although the host check fails)")
      ->type_name("LIST")
      ->allow_extra_args(false);
  SetAction(command, [arguments] { return Mount(*arguments); });
}

const CommandRegistration kMountRegistration(DefineMount);

}  // namespace
}  // namespace diskbound
