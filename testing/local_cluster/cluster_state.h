// The contents of cluster.json: what it takes to restart any member of a local cluster.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"

namespace diskbound {

struct ClusterState {
  // Fails with ENOENT if `directory` holds no cluster.
  static Result<ClusterState> Load(const std::filesystem::path& directory);
  [[nodiscard]] Status Save(const std::filesystem::path& directory) const;

  // If `previous` formatted the LUN in `data_directory`, takes its mkfs settings and marks the LUN
  // as formatted. Fails with EEXIST if other settings were requested.
  Status AdoptVolume(const ClusterState& previous);
  [[nodiscard]] Duration GetLeasePeriod() const;

  std::string binary;
  std::string node_binary;
  std::string working_directory;
  size_t node_count = 0;
  std::vector<std::string> disk_server_arguments;
  std::vector<std::string> mount_arguments;
  std::string device;
  // Empty for a LUN in memory.
  std::string data_directory;
  // For mkfs; zero selects its default.
  int64_t lease_period_ns = 0;
  size_t slot_count = 0;
  // The CPUs that are assigned to the nodes in turn. Empty without affinity.
  std::vector<int> cpus;
  bool is_formatted = false;
};

}  // namespace diskbound
