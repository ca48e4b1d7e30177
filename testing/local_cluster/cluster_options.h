// The settings of a local cluster, and the disk-server command line that they give.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"

namespace diskbound {

struct ClusterOptions {
  static constexpr size_t kMaxNodeCount = 4096;

  std::filesystem::path directory;
  // The diskbound executable.
  std::filesystem::path binary;
  // The executable of mkfs and the nodes, if it is not `binary`.
  std::filesystem::path node_binary;
  size_t node_count = 2;
  // "flash", "modest", "slow", "limited", or empty for a LUN without added latency or limits.
  std::string profile;
  // These take precedence over the profile and over the defaults, which are a 400 TB LUN in
  // `directory`/data on a free loopback port.
  std::vector<std::string> disk_server_arguments;
  // Appended to every node's `mount` command.
  std::vector<std::string> mount_arguments;
  // For mkfs; zero selects its default.
  Duration lease_period{};
  size_t slot_count = 0;
  // Keeps each node, its connection's server thread and its load generator threads on one CPU. That
  // saves wakeups across CPUs when the nodes outnumber them. It is off by default because it limits
  // a node and its clients to one CPU (journal/cpu-per-tile.md).
  bool has_affinity = false;
};

// Returns the value of the option `name`, given as "name value" or "name=value".
std::optional<std::string> FindOption(const std::vector<std::string>& arguments,
                                      std::string_view name);

// Returns `arguments` with the option `name` set to `value`.
std::vector<std::string> ReplaceOption(std::vector<std::string> arguments, const std::string& name,
                                       const std::string& value);

// Returns the arguments that follow `diskbound disk-server`.
Result<std::vector<std::string>> BuildDiskServerArguments(const ClusterOptions& options);

}  // namespace diskbound
