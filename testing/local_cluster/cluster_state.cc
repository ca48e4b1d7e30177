#include "testing/local_cluster/cluster_state.h"

#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "format/superblock.h"

namespace diskbound {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterState, binary, node_binary, working_directory, node_count,
                                   disk_server_arguments, mount_arguments, device, data_directory,
                                   lease_period_ns, slot_count, cpus, is_formatted)

Result<ClusterState> ClusterState::Load(const std::filesystem::path& directory) try {
  const Result<std::string> text = ReadTextFile(directory / "cluster.json");
  if (!text) {
    return MakeError(text.error().code, "no cluster in {}: {}", directory.native(),
                     text.error().ToString());
  }
  nlohmann::json fields = nlohmann::json::parse(*text);
  // Earlier versions did not write these fields.
  fields.emplace("node_binary", fields.at("binary"));
  fields.emplace("cpus", nlohmann::json::array());
  return fields.get<ClusterState>();
} catch (const nlohmann::json::exception& exception) {
  return MakeError(EINVAL, "invalid cluster.json in {}: {}", directory.native(), exception.what());
}

Status ClusterState::Save(const std::filesystem::path& directory) const try {
  return WriteTextFile(directory / "cluster.json", nlohmann::json(*this).dump(2) + "\n");
} catch (const nlohmann::json::type_error&) {
  return MakeError(EINVAL, "the paths and arguments of a cluster must be valid UTF-8");
}

Status ClusterState::AdoptVolume(const ClusterState& previous) {
  if (!previous.is_formatted || data_directory.empty() ||
      !std::filesystem::exists(data_directory) || previous.data_directory != data_directory) {
    return {};
  }
  if ((lease_period_ns != 0 && GetLeasePeriod() != previous.GetLeasePeriod()) ||
      (slot_count != 0 && slot_count != previous.slot_count)) {
    return MakeError(EEXIST, "{} holds a volume with another --lease-period or --slots",
                     data_directory);
  }
  is_formatted = true;
  lease_period_ns = previous.lease_period_ns;
  slot_count = previous.slot_count;
  return {};
}

Duration ClusterState::GetLeasePeriod() const {
  return lease_period_ns == 0 ? Superblock().lease_period : Duration(lease_period_ns);
}

}  // namespace diskbound
