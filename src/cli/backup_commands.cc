#include "cli/backup_commands.h"

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/tree_output.h"
#include "tools/admin/text.h"
#include "tools/backup/receive.h"
#include "tools/backup/send.h"

namespace diskbound {
namespace {

struct DiffArguments {
  std::string old_snapshot;
  std::string new_snapshot;
  bool prints_json = false;
};

struct SendArguments {
  SendOptions options;
  bool prints_json = false;
};

struct ReceiveArguments {
  ReceiveOptions options;
  bool prints_json = false;
};

// Returns the result of `run`, which gets callbacks that print to standard error.
template <typename Function>
auto RunWithBackupCallbacks(std::string_view command_name, const Function& run) {
  RaiseDescriptorLimit();
  ProgressLine progress;
  return run(BackupCallbacks{.report_progress = std::bind_front(&ProgressLine::Show, &progress),
                             .report_notice = [&](const std::string& text) {
                               progress.Erase();
                               fmt::print(std::cerr, "diskbound {}: {}\n", command_name, text);
                             }});
}

// Returns the path relative to the project's root.
std::string GetRelativeChangePath(const std::string& path) {
  return path.empty() ? "." : path.substr(1);
}

void PrintChangeLine(const Change& change) {
  const auto format_path = [&](const std::string& path) {
    return EscapePath(GetRelativeChangePath(path)) + (change.is_directory ? "/" : "");
  };
  fmt::print(std::cout, "{}\t{}{}\n", " +MR-"[fmt::underlying(change.kind)],
             change.kind == ChangeKind::kRenamed ? format_path(change.old_path) + '\t' : "",
             format_path(change.path));
}

nlohmann::ordered_json ConvertChangeToJson(const Change& change) {
  constexpr std::array kNames = {"", "added", "modified", "renamed", "removed"};
  nlohmann::ordered_json object = {{"change", kNames.at(fmt::underlying(change.kind))}};
  if (change.kind == ChangeKind::kRenamed) {
    SetJsonPath(object, "old_path", GetRelativeChangePath(change.old_path));
  }
  SetJsonPath(object, "path", GetRelativeChangePath(change.path));
  object["is_directory"] = change.is_directory;
  return object;
}

Status RunSnapshotDiff(const DiffArguments& arguments) {
  ASSIGN_OR_RETURN(const SnapshotPath path, ParseSnapshotPath(arguments.old_snapshot));
  ASSIGN_OR_RETURN(const SnapshotSource old_snapshot, SnapshotSource::Open(path));
  ASSIGN_OR_RETURN(const SnapshotSource new_snapshot,
                   OpenSiblingSnapshot(old_snapshot, arguments.new_snapshot));
  ASSIGN_OR_RETURN(const std::unique_ptr<ChangeSet> changes,
                   RunWithBackupCallbacks("snapshot", [&](const BackupCallbacks& callbacks) {
                     return CompareSnapshots(&old_snapshot, new_snapshot, callbacks);
                   }));
  JsonArrayPrinter array;
  RETURN_IF_ERROR(changes->VisitChanges([&](const Change& change) {
    arguments.prints_json ? array.PrintElement(ConvertChangeToJson(change))
                          : PrintChangeLine(change);
    return std::cout ? Status() : MakeSystemError("cannot write to", "standard output");
  }));
  if (arguments.prints_json) {
    array.Finish();
  }
  return {};
}

Status RunSend(const SendArguments& arguments) {
  ASSIGN_OR_RETURN(
      const SendReport report,
      RunWithBackupCallbacks("send", std::bind_front(SendSnapshot, arguments.options)));
  if (!arguments.prints_json) {
    fmt::print(std::cout, "sent {} names, {} removals and {} renames to {} archives of {}\n",
               report.member_count, report.removal_count, report.rename_count,
               report.archive_paths.size(), FormatSize(report.archive_bytes));
    return {};
  }
  auto archives = nlohmann::ordered_json::array();
  for (const std::string& path : report.archive_paths) {
    SetJsonPath(archives.emplace_back(), "path", path);
  }
  PrintJson({{"member_count", report.member_count},
             {"resumed_member_count", report.resumed_member_count},
             {"removal_count", report.removal_count},
             {"rename_count", report.rename_count},
             {"archive_bytes", report.archive_bytes},
             {"archives", archives}});
  return {};
}

Status RunReceive(const ReceiveArguments& arguments) {
  constexpr std::array kOutcomes = {"verified", "received", "already received"};
  umask(0);
  ASSIGN_OR_RETURN(
      const std::vector<ReceivedBackup> backups,
      RunWithBackupCallbacks("receive", std::bind_front(ReceiveBackups, arguments.options)));
  auto objects = nlohmann::ordered_json::array();
  for (const ReceivedBackup& backup : backups) {
    const char* const outcome = kOutcomes.at(fmt::underlying(backup.outcome));
    SetJsonPath(objects.emplace_back(), "snapshot", backup.snapshot_name);
    objects.back().update({{"outcome", outcome}, {"archive_bytes", backup.archive_bytes}});
    if (!arguments.prints_json) {
      fmt::print(std::cout, "{} @{}, {}\n", outcome, EscapePath(backup.snapshot_name),
                 FormatSize(backup.archive_bytes));
    }
  }
  if (arguments.prints_json) {
    PrintJson(objects);
  }
  return {};
}

void DefineSend(CLI::App& application) {
  const auto arguments = std::make_shared<SendArguments>();
  SendOptions& options = arguments->options;
  CLI::App& command = *application.add_subcommand(
      "send", "Back up a snapshot, or its changes since an earlier one, to pax archives");
  command.add_option("SNAPSHOT", options.snapshot, "DIRECTORY@NAME, for a project's root")
      ->required();
  command.add_option("-i,--incremental", options.base, "Send only the changes since this snapshot")
      ->type_name("@NAME");
  command.add_option("--output", options.output_prefix, "Write PREFIX.000001.tar and so on")
      ->type_name("PREFIX")
      ->required();
  AddSizeOption(command, "--split-size", options.split_size, "The largest size of an archive");
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  SetAction(command, [arguments] { return RunSend(*arguments); });
}

void DefineReceive(CLI::App& application) {
  const auto arguments = std::make_shared<ReceiveArguments>();
  ReceiveOptions& options = arguments->options;
  CLI::App& command = *application.add_subcommand(
      "receive", "Restore the archives of send into a project, and create their snapshots");
  command.add_option("DIRECTORY", options.directory, "New or empty, or the target of the base")
      ->required();
  command
      .add_option("ARCHIVE", options.archive_paths, "All parts of one or more backups, in order")
      ->required();
  command.add_flag("--verify-only", options.verifies_only,
                   "Read and check the archives, and change nothing");
  command.add_flag("--no-owner", options.skips_owners,
                   "Give the files to the caller, without set-user-ID and set-group-ID bits");
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  SetAction(command, [arguments] { return RunReceive(*arguments); });
}

const CommandRegistration kSendRegistration(DefineSend);
const CommandRegistration kReceiveRegistration(DefineReceive);

}  // namespace

void DefineSnapshotDiff(CLI::App& parent) {
  const auto arguments = std::make_shared<DiffArguments>();
  CLI::App& command = *parent.add_subcommand("diff", "List the changes between two snapshots");
  command.add_option("OLD", arguments->old_snapshot, "DIRECTORY@NAME, for a project's root")
      ->required();
  command.add_option("NEW", arguments->new_snapshot, "@NAME")->required();
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  SetAction(command, [arguments] { return RunSnapshotDiff(*arguments); });
}

}  // namespace diskbound
