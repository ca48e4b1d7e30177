#include "testing/local_cluster/cluster_options.h"

#include <algorithm>
#include <map>

namespace diskbound {
namespace {

using OptionValues = std::map<std::string, std::string>;

auto FindOptionName(const std::vector<std::string>& arguments, std::string_view name) {
  return std::ranges::find_if(arguments, [name](std::string_view argument) {
    return argument.substr(0, argument.find('=')) == name;
  });
}

Result<OptionValues> GetProfile(const std::string& name) {
  static const std::map<std::string, OptionValues> profiles = {
      {"", {}},
      {"flash", {{"--latency", "200us"}, {"--bandwidth", "6.4G"}}},
      {"modest", {{"--latency", "1ms"}, {"--bandwidth", "3.5G"}, {"--caw-rate", "20000"}}},
      {"slow", {{"--latency", "5ms"}, {"--bandwidth", "3.5G"}, {"--caw-rate", "10000"}}},
      {"limited",
       {{"--latency", "1ms"},
        {"--bandwidth", "3.5G"},
        {"--caw-rate", "20000"},
        {"--command-rate", "100000"}}}};
  if (!profiles.contains(name)) {
    return MakeError(EINVAL, "invalid profile '{}': expected flash, modest, slow or limited", name);
  }
  return profiles.at(name);
}

}  // namespace

std::optional<std::string> FindOption(const std::vector<std::string>& arguments,
                                      std::string_view name) {
  const auto option = FindOptionName(arguments, name);
  if (option == arguments.end()) {
    return std::nullopt;
  }
  if (option->size() > name.size()) {
    return option->substr(name.size() + 1);
  }
  return option + 1 == arguments.end() ? "" : option[1];
}

std::vector<std::string> ReplaceOption(std::vector<std::string> arguments, const std::string& name,
                                       const std::string& value) {
  if (const auto option = FindOptionName(arguments, name); option != arguments.end()) {
    const bool has_separate_value = *option == name && option + 1 != arguments.end();
    arguments.erase(option, option + (has_separate_value ? 2 : 1));
  }
  arguments.insert(arguments.end(), {name, value});
  return arguments;
}

Result<std::vector<std::string>> BuildDiskServerArguments(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(OptionValues defaults, GetProfile(options.profile));
  defaults["--listen"] = "127.0.0.1:0";
  defaults["--size"] = "400T";
  if (!FindOption(options.disk_server_arguments, "--memory")) {
    defaults["--data-directory"] = options.directory / "data";
  }
  std::vector<std::string> arguments = options.disk_server_arguments;
  for (const auto& [name, value] : defaults) {
    if (!FindOption(options.disk_server_arguments, name)) {
      arguments.insert(arguments.end(), {name, value});
    }
  }
  if (options.has_affinity) {
    arguments.emplace_back("--affinity");
  }
  return arguments;
}

}  // namespace diskbound
