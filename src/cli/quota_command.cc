// diskbound quota: limits the bytes and files of projects, and reports their usage.
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/project_command.h"

namespace diskbound {
namespace {

using project_protocol::ProjectInfo;
using project_protocol::UsageState;

struct QuotaArguments {
  std::string directory;
  project_protocol::QuotaRequest request;
  bool prints_json = false;
};

std::string FormatShare(uint64_t used, uint64_t limit) {
  return limit == 0 ? "-"
                    : fmt::format("{:.0f}%",
                                  100.0 * static_cast<double>(used) / static_cast<double>(limit));
}

Status RunQuotaSet(const QuotaArguments& arguments) {
  if (arguments.request.max_bytes != 0 && arguments.request.max_bytes < kBlockSize) {
    return MakeError(EINVAL, "--bytes is {}; expected at least {}, or 0 for no limit",
                     arguments.request.max_bytes, kBlockSize);
  }
  const Result<ProjectInfo> previous = GetProject(arguments.directory, {});
  RETURN_IF_ERROR(SetQuota(arguments.directory, arguments.request));
  RETURN_IF_ERROR(previous);
  ASSIGN_OR_RETURN(const ProjectInfo project,
                   WaitUntilCounted(arguments.directory, previous->count_epoch));
  if (arguments.prints_json) {
    PrintJson(ConvertUsageToJson(project));
  }
  return {};
}

Status RunQuotaReport(const ProjectSelection& selection) {
  ASSIGN_OR_RETURN(const std::vector<ProjectInfo> projects,
                   selection.ListProjects({.includes_usage = true}));
  auto objects = nlohmann::ordered_json::array();
  std::vector<std::vector<std::string>> rows = {
      {"USED", "LIMIT", "USE%", "FILES", "LIMIT", "USE%", "PATH"}};
  for (const ProjectInfo& project : projects) {
    if (project.usage_state == UsageState::kNotKept) {
      continue;
    }
    objects.push_back(ConvertUsageToJson(project));
    rows.push_back({FormatSize(project.used_bytes),
                    project.max_bytes != 0 ? FormatSize(project.max_bytes) : "-",
                    FormatShare(project.used_bytes, project.max_bytes),
                    std::to_string(project.used_files),
                    project.max_files != 0 ? std::to_string(project.max_files) : "-",
                    FormatShare(project.used_files, project.max_files),
                    EscapePath(project.path) +
                        (project.usage_state == UsageState::kCounting ? " (being counted)" : "")});
  }
  selection.prints_json ? PrintJson(objects) : PrintColumns(rows);
  return {};
}

void DefineQuota(CLI::App& application) {
  CLI::App& command = *application.add_subcommand(
      "quota", "Limit the bytes and files of a project, or report the usage of projects");
  command.require_subcommand(1);

  const auto arguments = std::make_shared<QuotaArguments>();
  CLI::App& set = *command.add_subcommand("set", "Set or remove the limits of a project");
  set.add_option("DIRECTORY", arguments->directory, "The project's root")->required();
  const CLI::Option* const bytes = AddSizeOption(set, "--bytes", arguments->request.max_bytes,
                                                 "The limit of file data; 0 removes it");
  const CLI::Option* const files =
      AddSizeOption(set, "--files", arguments->request.max_files,
                    "The limit of files and directories, such as 100M; 0 removes it")
          ->type_name("COUNT");
  set.add_flag("--json", arguments->prints_json, "Print the limits and the usage as JSON");
  SetAction(set, [arguments, bytes, files]() -> Status {
    arguments->request.sets_max_bytes = bytes->count() > 0;
    arguments->request.sets_max_files = files->count() > 0;
    if (bytes->count() + files->count() == 0) {
      return MakeError(EINVAL, "expected --bytes, --files or both");
    }
    return RunQuotaSet(*arguments);
  });

  const auto selection = std::make_shared<ProjectSelection>();
  CLI::App& report = *command.add_subcommand("report", "Show the usage and the limits of projects");
  selection->AddOptions(report);
  SetAction(report, [selection] { return RunQuotaReport(*selection); });
}

const CommandRegistration kQuotaRegistration(DefineQuota);

}  // namespace
}  // namespace diskbound
