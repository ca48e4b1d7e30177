// diskbound scan: lists the files of a tree with their attributes, or its usage per directory.
#include <absl/time/clock.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/tree_output.h"
#include "tools/tree/scan.h"
#include "tools/tree/usage_summary.h"

namespace diskbound {
namespace {

struct ScanArguments {
  std::string directory;
  Duration min_age = Duration::min();
  std::optional<size_t> summary_depth;
  bool prints_null = false;
  bool prints_json = false;
};

// Returns the letter of find(1).
char GetTypeLetter(uint32_t mode) { return "-pc-d-b-f-l-s---"[IFTODT(mode)]; }

class ScanPrinter {
 public:
  explicit ScanPrinter(const ScanArguments& arguments)
      : arguments_(arguments),
        prefix_(arguments.directory.substr(0, arguments.directory.find_last_not_of('/') + 1)) {}

  // `path` is as in ScanCallbacks.
  [[nodiscard]] std::string GetFullPath(const std::string& path) const {
    return path.empty() ? arguments_.directory : prefix_ + path;
  }

  void PrintFile(const std::string& path, const EntryStatus& status) {
    if (arguments_.prints_null) {
      std::cout << GetFullPath(path) << '\0';
    } else if (arguments_.prints_json) {
      PrintObject(path, {{"type", std::string(1, GetTypeLetter(status.mode))},
                         {"mode", status.mode & ALLPERMS},
                         {"uid", status.uid},
                         {"gid", status.gid},
                         {"link_count", status.link_count},
                         {"inode", status.inode_number},
                         {"size_bytes", status.size},
                         {"allocated_bytes", status.allocated_bytes},
                         {"atime_ns", status.access_time},
                         {"mtime_ns", status.modification_time},
                         {"ctime_ns", status.change_time}});
    } else {
      fmt::print(
          std::cout, "{}\t{:04o}\t{}\t{}\t{}\t{}\t{}\n", GetTypeLetter(status.mode),
          status.mode & ALLPERMS, status.uid, status.gid, status.size,
          absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixNanos(status.modification_time),
                           absl::UTCTimeZone()),
          EscapePath(GetFullPath(path)));
    }
  }

  void PrintUsage(const std::string& path, const TreeUsage& usage) {
    if (arguments_.prints_json) {
      PrintObject(path, {{"file_count", usage.file_count},
                         {"size_bytes", usage.size_bytes},
                         {"allocated_bytes", usage.allocated_bytes}});
    } else {
      fmt::print(std::cout, "{}\t{}\t{}\t{}{}", usage.file_count, usage.size_bytes,
                 usage.allocated_bytes,
                 arguments_.prints_null ? GetFullPath(path) : EscapePath(GetFullPath(path)),
                 arguments_.prints_null ? '\0' : '\n');
    }
  }

  void Finish() const {
    if (arguments_.prints_json) {
      array_.Finish();
    }
  }

 private:
  void PrintObject(const std::string& path, nlohmann::ordered_json object) {
    SetJsonPath(object, "path", GetFullPath(path));
    array_.PrintElement(object);
  }

  const ScanArguments& arguments_;
  const std::string prefix_;
  JsonArrayPrinter array_;
};

Status RunScan(const ScanArguments& arguments) {
  RaiseDescriptorLimit();
  const int64_t max_time = arguments.min_age == Duration::min()
                               ? INT64_MAX
                               : absl::GetCurrentTimeNanos() - arguments.min_age.count();
  ProgressLine progress;
  ScanPrinter printer(arguments);
  UsageSummary summary(arguments.summary_depth.value_or(0));
  const bool prints_to_terminal = !arguments.summary_depth && isatty(STDOUT_FILENO) != 0;
  uint64_t entry_count = 0;
  uint64_t failure_count = 0;
  const auto visit = [&](const std::string& path, const ListedEntries& entries) -> Status {
    entry_count += entries.size();
    if (prints_to_terminal) {
      progress.Erase();
    }
    for (const ListedEntry& entry : entries) {
      const bool is_directory = S_ISDIR(entry.status.mode);
      if (!is_directory && entry.status.modification_time > max_time) {
        continue;
      }
      if (arguments.summary_depth) {
        RETURN_IF_ERROR(summary.AddEntry(path, entry));
      } else if (!is_directory) {
        printer.PrintFile(path + '/' + entry.name, entry.status);
      }
    }
    return std::cout ? Status() : MakeSystemError("cannot write to", "standard output");
  };
  const auto report_failure = [&](const std::string& path, const Error& error) {
    ++failure_count;
    progress.Erase();
    fmt::print(std::cerr, "{}: {}\n", EscapePath(printer.GetFullPath(path)), error.ToString());
  };
  const auto report_progress = [&] { progress.Show(fmt::format("scanned {} names", entry_count)); };
  RETURN_IF_ERROR(ScanTree(arguments.directory, {visit, report_failure, report_progress}));
  progress.Erase();
  if (arguments.summary_depth) {
    ASSIGN_OR_RETURN(const auto usage_by_path, summary.TakeUsage());
    for (const auto& [path, usage] : usage_by_path) {
      printer.PrintUsage(path, usage);
    }
  }
  printer.Finish();
  return failure_count == 0 ? Status()
                            : MakeError(EIO, "the output lacks {} unreadable paths", failure_count);
}

void DefineScan(CLI::App& application) {
  const auto arguments = std::make_shared<ScanArguments>();
  CLI::App& command = *application.add_subcommand(
      "scan", "List the files of a tree with their attributes, or its usage per directory");
  command.add_option("DIRECTORY", arguments->directory, "A directory in a mount")->required();
  AddDurationOption(command, "--older-than", arguments->min_age,
                    "Include only files that were last modified at least this long ago");
  command
      .add_option("--summarize", arguments->summary_depth,
                  "Print the totals of each directory down to this depth, instead of files")
      ->check(CLI::Range(0, INT_MAX).description(""))
      ->type_name("DEPTH");
  CLI::Option* const null_option =
      command.add_flag("--print0", arguments->prints_null,
                       "Print only the path of each file, followed by a null byte");
  command.add_flag("--json", arguments->prints_json, "Print JSON")->excludes(null_option);
  SetAction(command, [arguments] { return RunScan(*arguments); });
}

const CommandRegistration kScanRegistration(DefineScan);

}  // namespace
}  // namespace diskbound
