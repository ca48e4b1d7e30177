// diskbound repair: isolates damaged files and rebuilds damaged directories, through a mount.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/limits.h"
#include "base/repair_protocol.h"
#include "cli/command.h"
#include "tools/admin/text.h"

namespace diskbound {
namespace {

struct RepairArguments {
  std::string path;
  bool prints_json = false;
};

// Returns where the damaged inode is now, relative to the volume's root, or an empty string.
Result<std::string> RequestRepair(std::string path_text) {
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
  const auto foreign_error = MakeError(
      EINVAL, "{} is not inside a Diskbound mount; a volume's root needs `diskbound fsck --repair`",
      QuoteText(path_text));
  struct statfs filesystem{};
  if (statfs(directory.c_str(), &filesystem) == 0 && filesystem.f_type != FUSE_SUPER_MAGIC) {
    return foreign_error;
  }
  const int descriptor = open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0);
  if (descriptor < 0) {
    return MakeSystemError("open", directory);
  }
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  repair_protocol::Text text{};
  std::ranges::copy(name, text.begin());
  if (ioctl(descriptor, repair_protocol::kCommand, text.data()) < 0) {
    return errno == ENOTTY ? foreign_error : MakeSystemError("repair", path_text);
  }
  return std::string(text.begin(), std::ranges::find(text, '\0'));
}

Status RepairPath(const RepairArguments& arguments) {
  ASSIGN_OR_RETURN(const std::string isolated_path, RequestRepair(arguments.path));
  if (arguments.prints_json) {
    PrintJson({{"path", arguments.path},
               {"was_damaged", !isolated_path.empty()},
               {"isolated_path", isolated_path}});
  } else if (isolated_path.empty()) {
    fmt::print(std::cout, "{} has no damaged inode or directory record\n",
               QuoteText(arguments.path));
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
