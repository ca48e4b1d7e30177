// diskbound snapshot: creates, deletes, holds, lists and schedules the snapshots of projects.
#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/backup_commands.h"
#include "cli/project_command.h"
#include "tools/admin/text.h"

namespace diskbound {
namespace {

using project_protocol::HoldKind;
using project_protocol::ProjectInfo;
using project_protocol::SnapshotInfo;

struct SnapshotArguments {
  std::string snapshot;
  bool prints_json = false;
};

struct ScheduleArguments {
  std::string directory;
  std::optional<uint16_t> keep_hourly;
  std::optional<uint16_t> keep_daily;
  bool prints_json = false;
};

std::string FormatCreationTime(const SnapshotInfo& snapshot) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixNanos(snapshot.creation_time),
                          absl::UTCTimeZone());
}

nlohmann::ordered_json ConvertSnapshotToJson(const std::string& path,
                                             const SnapshotInfo& snapshot) {
  nlohmann::ordered_json object;
  SetJsonPath(object, "path", path);
  SetJsonPath(object, "name", snapshot.name);
  object["id"] = fmt::format("{:016x}", snapshot.id);
  object["creation_time"] = FormatCreationTime(snapshot);
  object["origin"] = snapshot.origin == SnapshotOrigin::kHourly  ? "hourly"
                     : snapshot.origin == SnapshotOrigin::kDaily ? "daily"
                                                                 : "manual";
  object["is_held"] = snapshot.is_held;
  object["is_send_base"] = snapshot.is_send_base;
  object["retained_bytes"] = snapshot.retained_block_count * kBlockSize;
  return object;
}

Result<nlohmann::ordered_json> DescribeSnapshot(const SnapshotPath& path) {
  ASSIGN_OR_RETURN(const ProjectInfo project,
                   GetProject(path.directory, {.includes_snapshots = true}));
  const auto found = std::ranges::find(project.snapshots, path.name, &SnapshotInfo::name);
  if (found == project.snapshots.end()) {
    return MakeError(ENOENT, "{} has no snapshot {}", QuoteText(project.path),
                     QuoteText(path.name));
  }
  return ConvertSnapshotToJson(project.path, *found);
}

Status RunSnapshotCreate(const SnapshotPath& path, bool prints_json) {
  ASSIGN_OR_RETURN(const project_protocol::ProjectList list, ListProjects(path.directory, {}));
  ASSIGN_OR_RETURN(const SnapshotInfo snapshot, CreateSnapshot(path));
  nlohmann::ordered_json object = ConvertSnapshotToJson(list.projects.at(0).path, snapshot);
  auto& excluded = object["excluded_projects"] = nlohmann::ordered_json::array();
  for (const ProjectInfo& nested : std::span(list.projects).subspan(1)) {
    fmt::print(std::cerr,
               "diskbound snapshot: the snapshot excludes {}, which is another project\n",
               QuoteText(nested.path));
    SetJsonPath(excluded.emplace_back(), "path", nested.path);
  }
  if (prints_json) {
    PrintJson(object);
  }
  return {};
}

Status RunSnapshotDelete(const SnapshotPath& path, bool prints_json) {
  if (!prints_json) {
    return DeleteSnapshot(path);
  }
  ASSIGN_OR_RETURN(const nlohmann::ordered_json object, DescribeSnapshot(path));
  return DeleteSnapshot(path).map([&] { PrintJson(object); });
}

Status PrintSnapshot(const SnapshotPath& path) {
  return DescribeSnapshot(path).map([](const auto& object) { PrintJson(object); });
}

Status RunSnapshotHold(const SnapshotPath& path, bool prints_json) {
  RETURN_IF_ERROR(SetSnapshotHold(path, HoldKind::kUser, /*is_held=*/true));
  return prints_json ? PrintSnapshot(path) : Status();
}

Status RunSnapshotRelease(const SnapshotPath& path, bool prints_json) {
  for (const HoldKind kind : {HoldKind::kUser, HoldKind::kSendBase}) {
    RETURN_IF_ERROR(SetSnapshotHold(path, kind, /*is_held=*/false));
  }
  return prints_json ? PrintSnapshot(path) : Status();
}

Status RunSnapshotList(const ProjectSelection& selection) {
  ASSIGN_OR_RETURN(const std::vector<ProjectInfo> projects,
                   selection.ListProjects({.includes_snapshots = true}));
  auto objects = nlohmann::ordered_json::array();
  std::vector<std::vector<std::string>> rows = {{"CREATED", "RETAINED", "HOLD", "SNAPSHOT"}};
  for (const ProjectInfo& project : projects) {
    for (const SnapshotInfo& snapshot : project.snapshots) {
      objects.push_back(ConvertSnapshotToJson(project.path, snapshot));
      rows.push_back({FormatCreationTime(snapshot),
                      FormatSize(snapshot.retained_block_count * kBlockSize),
                      snapshot.is_held        ? "held"
                      : snapshot.is_send_base ? "send"
                                              : "-",
                      EscapePath(project.path + "@" + snapshot.name)});
    }
  }
  selection.prints_json ? PrintJson(objects) : PrintColumns(rows);
  return {};
}

Status RunSnapshotSchedule(const ScheduleArguments& arguments) {
  ASSIGN_OR_RETURN(const ProjectInfo project, GetProject(arguments.directory, {}));
  const project_protocol::Schedule schedule = {
      arguments.keep_hourly.value_or(project.schedule.keep_hourly),
      arguments.keep_daily.value_or(project.schedule.keep_daily)};
  if (arguments.keep_hourly || arguments.keep_daily) {
    RETURN_IF_ERROR(SetSchedule(arguments.directory, schedule));
  }
  if (arguments.prints_json) {
    nlohmann::ordered_json object;
    SetJsonPath(object, "path", project.path);
    object["keep_hourly"] = schedule.keep_hourly;
    object["keep_daily"] = schedule.keep_daily;
    PrintJson(object);
  } else {
    fmt::print(std::cout, "{} keeps {} hourly and {} daily snapshots\n", QuoteText(project.path),
               schedule.keep_hourly, schedule.keep_daily);
  }
  return {};
}

void DefineSnapshotSchedule(CLI::App& parent) {
  const auto arguments = std::make_shared<ScheduleArguments>();
  CLI::App& command = *parent.add_subcommand(
      "schedule", "Create and expire snapshots each hour or day, or show that schedule");
  command.add_option("DIRECTORY", arguments->directory, "The project's root")->required();
  command.add_option("--keep-hourly", arguments->keep_hourly, "Keep this many; 0 stops them")
      ->type_name("N");
  command.add_option("--keep-daily", arguments->keep_daily, "Keep this many; 0 stops them")
      ->type_name("N");
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  SetAction(command, [arguments] { return RunSnapshotSchedule(*arguments); });
}

void DefineSnapshot(CLI::App& application) {
  CLI::App& command = *application.add_subcommand(
      "snapshot", "Manage the read-only snapshots under a project's .snapshots directory");
  command.require_subcommand(1);
  const auto define_change = [&](const std::string& name, const std::string& description,
                                 Status (*run)(const SnapshotPath&, bool prints_json)) {
    const auto arguments = std::make_shared<SnapshotArguments>();
    CLI::App& change = *command.add_subcommand(name, description);
    change.add_option("SNAPSHOT", arguments->snapshot, "DIRECTORY@NAME, for a project's root")
        ->required();
    change.add_flag("--json", arguments->prints_json, "Print the snapshot as JSON");
    SetAction(change, [arguments, run]() -> Status {
      ASSIGN_OR_RETURN(const SnapshotPath path, ParseSnapshotPath(arguments->snapshot));
      return run(path, arguments->prints_json);
    });
  };
  define_change("create", "Take a snapshot of a project", RunSnapshotCreate);
  define_change("delete", "Delete a snapshot, and free its blocks in the background",
                RunSnapshotDelete);
  define_change("hold", "Keep a snapshot from being deleted or expired", RunSnapshotHold);
  define_change("release", "End the holds of a snapshot", RunSnapshotRelease);

  const auto selection = std::make_shared<ProjectSelection>();
  CLI::App& list = *command.add_subcommand("list", "List the snapshots, oldest first");
  selection->AddOptions(list);
  SetAction(list, [selection] { return RunSnapshotList(*selection); });
  DefineSnapshotSchedule(command);
  DefineSnapshotDiff(command);
}

const CommandRegistration kSnapshotRegistration(DefineSnapshot);

}  // namespace
}  // namespace diskbound
