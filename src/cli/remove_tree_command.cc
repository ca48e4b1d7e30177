// diskbound remove-tree: removes directories with everything in them, through a mount.
#include <sys/stat.h>

#include <filesystem>

#include "cli/command.h"
#include "tools/admin/node_client.h"
#include "tools/admin/text.h"

namespace diskbound {
namespace {

Status RequestTreeRemoval(std::string text) {
  while (text.size() > 1 && text.ends_with('/')) {
    text.pop_back();
  }
  const std::filesystem::path path = text;
  const std::string name = path.filename();
  if (name.empty() || name == "." || name == "..") {
    return MakeError(EINVAL, "expected a path that ends with the name of a directory");
  }
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const Result<Bytes> result = CallNode(parent, admin_protocol::kRemoveTree, NodeAccess::kChange,
                                        Bytes(name.begin(), name.end()), ErrorSubject::kArgument);
  // The kernel sends no removal probe for a removed `parent`, which the node reports as EACCES.
  struct stat attributes{};
  if (HasErrorCode(result, EACCES) && lstat(text.c_str(), &attributes) != 0 && errno == ENOENT) {
    return MakeError(ENOENT);
  }
  RETURN_IF_ERROR(result);
  return {};
}

Status RemoveTrees(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    if (const Status status = RequestTreeRemoval(path); !status) {
      return MakeError(status.error().code, "cannot remove {}: {}", QuoteText(path),
                       status.error().ToString());
    }
  }
  return {};
}

void DefineRemoveTree(CLI::App& application) {
  const auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *application.add_subcommand(
      "remove-tree", "Remove a directory at once, and free its files in the background");
  command.add_option("DIRECTORY", *paths, "A directory in a mount")->required();
  SetAction(command, [paths] { return RemoveTrees(*paths); });
}

const CommandRegistration kRemoveTreeRegistration(DefineRemoveTree);

}  // namespace
}  // namespace diskbound
