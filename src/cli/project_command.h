// What the commands on projects share.
#pragma once

#include <optional>

#include "cli/command.h"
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

// Returns `text`, or if it has other bytes than printable ASCII without spaces, QuoteText(text).
std::string QuoteIfNeeded(const std::string& text);

// Sets `object[key]` to `text`. If that is not UTF-8, `key`_base64 also gets its exact bytes.
void SetJsonText(nlohmann::ordered_json& object, const std::string& key, const std::string& text);

// Prints `rows`, of which the first is the header, in aligned columns.
void PrintColumns(const std::vector<std::vector<std::string>>& rows);

}  // namespace diskbound
