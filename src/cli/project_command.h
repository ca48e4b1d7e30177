// What the commands on projects share.
#pragma once

#include <optional>

#include "cli/command.h"
#include "cli/tree_output.h"
#include "tools/projects/project_client.h"

namespace diskbound {

// The arguments of a command that lists projects.
struct ProjectSelection {
  // Adds the optional DIRECTORY and --json.
  void AddOptions(CLI::App& command);
  [[nodiscard]] Result<std::vector<project_protocol::ProjectInfo>> ListProjects(
      project_protocol::ListRequest request) const;

  std::optional<std::string> directory;
  bool prints_json = false;
};

// Returns the project with its usage once no recount is pending, or its count_epoch exceeds
// `previous_epoch`: directory moves can request recounts without end. Shows the progress until
// then.
Result<project_protocol::ProjectInfo> WaitUntilCounted(const std::string& directory,
                                                       uint32_t previous_epoch);

nlohmann::ordered_json ConvertUsageToJson(const project_protocol::ProjectInfo& project);

// Prints `rows`, of which the first is the header, in aligned columns.
void PrintColumns(const std::vector<std::vector<std::string>>& rows);

}  // namespace diskbound
