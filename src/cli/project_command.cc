// diskbound project: makes directories the roots of projects, and lists those.
#include "cli/project_command.h"

#include <sys/stat.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/units.h"
#include "tools/admin/text.h"

namespace diskbound {
namespace {

using project_protocol::ProjectInfo;

struct ProjectArguments {
  std::string directory;
  bool prints_json = false;
};

nlohmann::ordered_json ConvertProjectToJson(const ProjectInfo& project) {
  nlohmann::ordered_json object;
  SetJsonPath(object, "path", project.path);
  object["snapshot_count"] = project.snapshot_count;
  object["keep_hourly"] = project.schedule.keep_hourly;
  object["keep_daily"] = project.schedule.keep_daily;
  return object;
}

Status RunProjectCreate(const ProjectArguments& arguments) {
  const bool is_new = mkdir(arguments.directory.c_str(), ACCESSPERMS) == 0;
  if (!is_new && errno != EEXIST) {
    return MakeSystemError("cannot create", QuoteText(arguments.directory));
  }
  const Status status = CreateProject(arguments.directory);
  if (!status && is_new) {
    rmdir(arguments.directory.c_str());
  }
  RETURN_IF_ERROR(status);
  if (arguments.prints_json) {
    ASSIGN_OR_RETURN(const ProjectInfo project, GetProject(arguments.directory, {}));
    PrintJson(ConvertProjectToJson(project));
  }
  return {};
}

Status RunProjectDelete(const ProjectArguments& arguments) {
  ASSIGN_OR_RETURN(const ProjectInfo project, GetProject(arguments.directory, {}));
  RETURN_IF_ERROR(DeleteProject(arguments.directory));
  if (arguments.prints_json) {
    PrintJson(ConvertProjectToJson(project));
  }
  return {};
}

Status RunProjectRecount(const ProjectArguments& arguments) {
  const Result<ProjectInfo> previous = GetProject(arguments.directory, {});
  RETURN_IF_ERROR(RecountProject(arguments.directory));
  RETURN_IF_ERROR(previous);
  ASSIGN_OR_RETURN(const ProjectInfo project,
                   WaitUntilCounted(arguments.directory, previous->started_count_epoch));
  if (arguments.prints_json) {
    PrintJson(ConvertUsageToJson(project));
  } else {
    fmt::print(std::cout, "{} has {} in {} files and directories\n", QuoteText(project.path),
               FormatSize(project.used_bytes), project.used_files);
  }
  return {};
}

Status RunProjectList(const ProjectSelection& selection) {
  ASSIGN_OR_RETURN(const std::vector<ProjectInfo> projects, selection.ListProjects({}));
  auto objects = nlohmann::ordered_json::array();
  std::vector<std::vector<std::string>> rows = {{"SNAPSHOTS", "HOURLY", "DAILY", "PATH"}};
  for (const ProjectInfo& project : projects) {
    objects.push_back(ConvertProjectToJson(project));
    rows.push_back({std::to_string(project.snapshot_count),
                    std::to_string(project.schedule.keep_hourly),
                    std::to_string(project.schedule.keep_daily), EscapePath(project.path)});
  }
  selection.prints_json ? PrintJson(objects) : PrintColumns(rows);
  return {};
}

void DefineProject(CLI::App& application) {
  CLI::App& command = *application.add_subcommand(
      "project", "Make a directory tree a unit of quotas and snapshots, or list such trees");
  command.require_subcommand(1);
  const auto define_change = [&](const std::string& name, const std::string& description,
                                 Status (*run)(const ProjectArguments&)) {
    const auto arguments = std::make_shared<ProjectArguments>();
    CLI::App& change = *command.add_subcommand(name, description);
    change.add_option("DIRECTORY", arguments->directory, "The project's root, in a mount")
        ->required();
    change.add_flag("--json", arguments->prints_json, "Print the project as JSON");
    SetAction(change, [arguments, run] { return run(*arguments); });
  };
  define_change("create", "Make a new or existing directory the root of a project",
                RunProjectCreate);
  define_change("delete", "End a project that has no snapshots, and keep its files",
                RunProjectDelete);
  define_change("recount", "Count the usage of a project again, while it is in use",
                RunProjectRecount);

  const auto selection = std::make_shared<ProjectSelection>();
  CLI::App& list = *command.add_subcommand("list", "List the projects, with their schedules");
  selection->AddOptions(list);
  SetAction(list, [selection] { return RunProjectList(*selection); });
}

const CommandRegistration kProjectRegistration(DefineProject);

}  // namespace

void ProjectSelection::AddOptions(CLI::App& command) {
  command.add_option("DIRECTORY", directory,
                     "Selects the project that contains it and those below it, instead of all");
  command.add_flag("--json", prints_json, "Print JSON");
}

Result<std::vector<ProjectInfo>> ProjectSelection::ListProjects(
    project_protocol::ListRequest request) const {
  if (!directory) {
    return ListMountedProjects(request);
  }
  ASSIGN_OR_RETURN(project_protocol::ProjectList list,
                   diskbound::ListProjects(*directory, request));
  return std::move(list.projects);
}

Result<ProjectInfo> WaitUntilCounted(const std::string& directory, uint32_t previous_epoch) {
  ProgressLine progress;
  for (;;) {
    ASSIGN_OR_RETURN(const ProjectInfo project, GetProject(directory, {}));
    if (project.usage_state != project_protocol::UsageState::kCounting ||
        project.count_epoch > previous_epoch) {
      return GetProject(directory, {.includes_usage = true});
    }
    progress.Show(fmt::format("counted {} files; an interruption leaves the rest to the nodes",
                              project.counted_file_count));
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

nlohmann::ordered_json ConvertUsageToJson(const ProjectInfo& project) {
  const auto convert_limit = [](uint64_t limit) {
    return limit != 0 ? nlohmann::ordered_json(limit) : nlohmann::ordered_json();
  };
  nlohmann::ordered_json object;
  SetJsonPath(object, "path", project.path);
  object["used_bytes"] = project.used_bytes;
  object["used_files"] = project.used_files;
  object["max_bytes"] = convert_limit(project.max_bytes);
  object["max_files"] = convert_limit(project.max_files);
  object["is_counting"] = project.usage_state == project_protocol::UsageState::kCounting;
  return object;
}

void PrintColumns(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(rows.at(0).size() - 1);
  for (const std::vector<std::string>& row : rows) {
    for (size_t index = 0; index < widths.size(); ++index) {
      widths[index] = std::max(widths[index], row.at(index).size());
    }
  }
  for (const std::vector<std::string>& row : rows) {
    for (size_t index = 0; index < widths.size(); ++index) {
      fmt::print(std::cout, "{:<{}}  ", row[index], widths[index]);
    }
    fmt::print(std::cout, "{}\n", row.back());
  }
}

}  // namespace diskbound
