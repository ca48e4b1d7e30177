// diskbound extract: copies files out of a volume without mounting it.
#include "base/leaving_node.h"
#include "base/units.h"
#include "cli/check_command.h"
#include "cli/device_command.h"
#include "tools/admin/text.h"
#include "tools/fsck/extract.h"

namespace diskbound {
namespace {

struct ExtractArguments : DeviceArguments {
  ExtractOptions options;
};

std::string FormatCounts(const ExtractReport& report) {
  return fmt::format("copied {} names and {}, with {} failures", report.name_count,
                     FormatSize(report.written_bytes), report.failure_count);
}

Task<Status> ExtractDevice(Runtime& runtime, BlockDevice& device, const ExtractArguments& arguments,
                           CheckExitCode& code) {
  auto failures = nlohmann::ordered_json::array();
  ExtractOptions options = arguments.options;
  options.report_failure = [&](const std::string& path, const std::string& reason) {
    if (arguments.prints_json) {
      failures.push_back({{"path", path}, {"reason", reason}});
    }
    PrintFinding(arguments.prints_json, fmt::format("{}: {}", QuoteText(path), reason));
  };
  options.report_progress = [](const ExtractReport& report) {
    fmt::print(std::cerr, "so far {}\n", FormatCounts(report));
  };
  CO_ASSIGN_OR_RETURN(const ExtractReport report, co_await ExtractFiles(runtime, device, options));
  if (arguments.prints_json) {
    PrintJson({{"name_count", report.name_count},
               {"written_bytes", report.written_bytes},
               {"failures", failures}});
  } else {
    fmt::print(std::cout, "{}\n", FormatCounts(report));
  }
  code = report.failure_count == 0 ? CheckExitCode::kClean : CheckExitCode::kUncorrected;
  co_return Status();
}

void DefineExtract(CLI::App& application) {
  const auto arguments = std::make_shared<ExtractArguments>();
  ExtractOptions& options = arguments->options;
  CLI::App& command = AddDeviceCommand(
      application, "extract", "Copy files out of a volume that no node is using, without a mount",
      *arguments);
  command
      .add_option("OUTPUT_DIRECTORY", options.output_directory,
                  "A directory to create; the copy is its subdirectory `files`")
      ->required();
  command.add_option("PATH", options.paths,
                     "Files and directories to copy, from the root of the volume (default: all)");
  AddJsonFlag(command, *arguments);
  SetCheckAction(command, [arguments](CheckExitCode& code) {
    return RunOnDevice(*arguments, DeviceAccess::kRead, [&](Runtime& runtime, BlockDevice& device) {
      return RetryWhileNodeLeaves(runtime,
                                  [&] { return ExtractDevice(runtime, device, *arguments, code); });
    });
  });
}

const CommandRegistration kExtractRegistration(DefineExtract);

}  // namespace
}  // namespace diskbound
