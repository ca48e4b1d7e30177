// diskbound locks: lists the holders of files' locks and their waiters, on all nodes.
#include <filesystem>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/diagnostic_attribute.h"
#include "cli/tree_output.h"

namespace diskbound {
namespace {

constexpr std::string_view kLockRowFormat = "{:<16} {:>8} {:<10} {:<9} {:<7} {:>10} {:>10}  {}\n";

struct LocksArguments {
  std::vector<std::string> paths;
  bool prints_json = false;
};

using PathLocks = std::vector<std::pair<std::string, LockDescription>>;

Status AddFileLocks(const std::string& path, PathLocks& locks) {
  ASSIGN_OR_RETURN(const auto descriptions,
                   ReadDiagnosticList<LockDescription>(path, kLocksAttributeName));
  for (const LockDescription& lock : descriptions) {
    locks.emplace_back(path, lock);
  }
  return {};
}

// A directory stands for the regular files in it.
Status AddPathLocks(const std::string& path, PathLocks& locks) {
  std::error_code error;
  RETURN_IF_ERROR(AddFileLocks(path, locks));
  if (!std::filesystem::is_directory(path, error)) {
    return {};
  }
  for (std::filesystem::directory_iterator entry(path, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (std::error_code ignored; !entry->is_symlink(ignored) && entry->is_regular_file(ignored)) {
      const Status status = AddFileLocks(entry->path(), locks);
      if (!HasErrorCode(status, ENOENT) && !HasErrorCode(status, ESTALE)) {
        RETURN_IF_ERROR(status);
      }
    }
  }
  return error ? MakeError(error.value(), "{}: {}", QuoteText(path), error.message()) : Status();
}

void PrintLocks(const PathLocks& locks, bool prints_json) {
  constexpr std::array kKindNames = {"fcntl", "flock", "delegation"};
  constexpr std::array kModeNames = {"unknown", "shared", "exclusive"};
  auto objects = nlohmann::ordered_json::array();
  std::string table =
      fmt::format(kLockRowFormat, "NODE", "PID", "TYPE", "MODE", "STATE", "START", "END", "PATH");
  for (const auto& [path, lock] : locks) {
    const LockRange& range = lock.range;
    const char* type =
        lock.is_write_lock ? "write" : kKindNames.at(static_cast<size_t>(range.kind));
    const char* mode = kModeNames.at(static_cast<size_t>(range.mode));
    const char* state = lock.is_waiting ? "waiting" : "held";
    const bool has_end = range.last_offset != LockRange::kMaxOffset;
    objects.push_back({{"node", lock.node_name},
                       {"process_id", lock.process_id},
                       {"type", type},
                       {"mode", mode},
                       {"state", state},
                       {"start", range.first_offset},
                       {"end", has_end ? nlohmann::ordered_json(range.last_offset) : nullptr}});
    SetJsonPath(objects.back(), "path", path);
    table += fmt::format(kLockRowFormat, lock.node_name.empty() ? "-" : EscapePath(lock.node_name),
                         lock.process_id == 0 ? "-" : std::to_string(lock.process_id), type, mode,
                         state, range.first_offset,
                         has_end ? std::to_string(range.last_offset) : "EOF", QuoteText(path));
  }
  if (prints_json) {
    PrintJson(objects);
  } else if (!locks.empty()) {
    std::cout << table;
  }
}

Status ShowLocks(const LocksArguments& arguments) {
  PathLocks locks;
  for (const std::string& path : arguments.paths) {
    RETURN_IF_ERROR(AddPathLocks(path, locks));
  }
  PrintLocks(locks, arguments.prints_json);
  return {};
}

void DefineLocks(CLI::App& application) {
  const auto arguments = std::make_shared<LocksArguments>();
  CLI::App& command = *application.add_subcommand(
      "locks", "List the holders of a file's locks and their waiters, on all nodes");
  command.add_option("PATH", arguments->paths, "A file in a mount, or a directory for its files")
      ->required();
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  SetAction(command, [arguments] { return ShowLocks(*arguments); });
}

const CommandRegistration kLocksRegistration(DefineLocks);

}  // namespace
}  // namespace diskbound
