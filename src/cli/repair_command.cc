// diskbound repair: isolates damaged files and rebuilds damaged directories, through a mount.
#include <fcntl.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/limits.h"
#include "cli/command.h"
#include "tools/admin/text.h"
#include "tools/restore/node_requests.h"

namespace diskbound {
namespace {

struct RepairArguments {
  std::string path;
  bool prints_json = false;
};

// Returns where the damaged inode is now, relative to the volume's root, or an empty string.
Result<std::string> RequestRepairOfPath(std::string path_text) {
  while (path_text.size() > 1 && path_text.ends_with('/')) {
    path_text.pop_back();
  }
  const std::filesystem::path path = path_text;
  const std::string name = path.filename();
  if (name.empty() || name == "." || name == ".." || name.size() > kMaxNameSize) {
    return MakeError(EINVAL, "{} does not end with a name of 1 to {} bytes", QuoteText(path_text),
                     kMaxNameSize);
  }
  const std::string directory = path.has_parent_path() ? path.parent_path().string() : ".";
  const Result<std::string> isolated_path =
      OpenDescriptor(AT_FDCWD, directory, O_PATH | O_DIRECTORY, "open its directory")
          .and_then(
              [&](const OwnedDescriptor& parent) { return RequestRepair(parent.Get(), name); });
  if (HasErrorCode(isolated_path, ENOTTY)) {
    return MakeError(
        EINVAL,
        "{} is not inside a Diskbound mount; a volume's root needs `diskbound fsck --repair`",
        QuoteText(path_text));
  }
  if (!isolated_path) {
    return MakeError(isolated_path.error().code, "{}: {}", QuoteText(path_text),
                     isolated_path.error().ToString());
  }
  return *isolated_path;
}

Status RepairPath(const RepairArguments& arguments) {
  ASSIGN_OR_RETURN(const std::string isolated_path, RequestRepairOfPath(arguments.path));
  if (arguments.prints_json) {
    PrintJson({{"path", arguments.path},
               {"was_damaged", !isolated_path.empty()},
               {"isolated_path", isolated_path}});
  } else if (isolated_path.empty()) {
    fmt::print(std::cout, "{} has no damaged record or data\n", QuoteText(arguments.path));
  } else {
    fmt::print(std::cout, "the damaged part of {} is now {} in the volume\n",
               QuoteText(arguments.path), QuoteText(isolated_path));
  }
  return {};
}

void DefineRepair(CLI::App& application) {
  const auto arguments = std::make_shared<RepairArguments>();
  CLI::App& command = *application.add_subcommand(
      "repair", "Move a damaged file to lost+found, or rebuild a damaged directory, while mounted");
  command.add_option("PATH", arguments->path, "A file or directory that `scrub` names, in a mount")
      ->required();
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  SetAction(command, [arguments] { return RepairPath(*arguments); });
}

const CommandRegistration kRepairRegistration(DefineRepair);

}  // namespace
}  // namespace diskbound
