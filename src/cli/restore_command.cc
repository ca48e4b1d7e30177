// diskbound restore: copies a tree into a mount, and replaces only what is missing or damaged.
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/command.h"
#include "cli/tree_output.h"
#include "tools/admin/text.h"
#include "tools/restore/restore.h"

namespace diskbound {
namespace {

struct RestoreArguments {
  RestoreOptions options;
  bool prints_json = false;
};

std::string FormatCounts(const RestoreReport& report) {
  return fmt::format("created {} names, replaced {}, kept {} and wrote {}, with {} failures",
                     report.created_count, report.replaced_count, report.kept_count,
                     FormatSize(report.written_bytes), report.failure_count);
}

Status RunRestore(const RestoreArguments& arguments) {
  // Standard error gets all of them.
  constexpr size_t kMaxListedPathCount = 1000;
  RaiseDescriptorLimit();
  umask(0);
  ProgressLine progress;
  const auto report_path = [&](nlohmann::ordered_json& list, const std::string& path,
                               const std::string& reason) {
    progress.Erase();
    fmt::print(std::cerr, "{}: {}\n", QuoteText(path), reason);
    if (list.size() < kMaxListedPathCount) {
      SetJsonPath(list.emplace_back(), "path", path);
      list.back()["reason"] = reason;
    }
  };
  auto failures = nlohmann::ordered_json::array();
  auto notices = nlohmann::ordered_json::array();
  RestoreOptions options = arguments.options;
  options.report_failure = std::bind_front(report_path, std::ref(failures));
  options.report_notice = std::bind_front(report_path, std::ref(notices));
  options.report_progress = [&](const RestoreReport& report) {
    progress.Show(FormatCounts(report));
  };
  ASSIGN_OR_RETURN(const RestoreReport report, RestoreTree(options));
  progress.Erase();
  if (arguments.prints_json) {
    PrintJson({{"created_count", report.created_count},
               {"replaced_count", report.replaced_count},
               {"kept_count", report.kept_count},
               {"written_bytes", report.written_bytes},
               {"failure_count", report.failure_count},
               {"has_stopped_early", report.has_stopped_early},
               {"failures", failures},
               {"notices", notices}});
  } else {
    fmt::print(std::cout, "{}\n", FormatCounts(report));
  }
  if (report.failure_count > 0) {
    return MakeError(
        EIO, "{}; remove the cause of the failures and repeat it",
        report.has_stopped_early ? "the restore has stopped early" : "the restore is incomplete");
  }
  return {};
}

void DefineRestore(CLI::App& application) {
  const auto arguments = std::make_shared<RestoreArguments>();
  RestoreOptions& options = arguments->options;
  CLI::App& command = *application.add_subcommand(
      "restore", "Copy a tree into a mount, and replace only what is missing or damaged");
  command.add_option("SOURCE", options.source, "A directory or file on any filesystem")->required();
  command.add_option("TARGET", options.target, "The path of its copy, in a mount")->required();
  command.add_option("--threads", options.thread_count, "Copy this many files at a time")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command.add_flag("--no-owner", options.skips_owners,
                   "Give the copies to the caller, without set-user-ID and set-group-ID bits");
  command.add_flag("--split-links", options.splits_links,
                   "Copy a single file although it has other hard links");
  command
      .add_option("--skip-attribute", options.skipped_attributes,
                  "Do not copy this extended attribute; can be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  SetAction(command, [arguments] { return RunRestore(*arguments); });
}

const CommandRegistration kRestoreRegistration(DefineRestore);

}  // namespace
}  // namespace diskbound
