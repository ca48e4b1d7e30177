#include "cli/command.h"

#include <nlohmann/json.hpp>
#include <regex>

#include "base/text_file.h"
#include "base/units.h"

namespace diskbound {
namespace {

template <typename T>
CLI::Option* AddParsedOption(CLI::App& command, const std::string& name, T& target,
                             Result<T> (*parse)(std::string_view), const std::string& description) {
  const auto store = [name, &target, parse](const std::string& text) {
    const Result<T> value = parse(text);
    if (!value) {
      throw CLI::ValidationError(name, value.error().ToString());
    }
    target = *value;
  };
  return command.add_option_function<std::string>(name, store, description);
}

}  // namespace

CommandRegistration::CommandRegistration(CommandDefinition definition) noexcept {
  GetDefinitions().push_back(definition);
}

std::vector<CommandDefinition>& CommandRegistration::GetDefinitions() {
  static std::vector<CommandDefinition> definitions;
  return definitions;
}

bool RunAction(const CLI::App& command, const std::function<Status()>& action) {
  Status status = action();
  if (status && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
    status = MakeSystemError("cannot write to", "standard output");
  }
  if (!status) {
    const CLI::App* const parent = command.get_parent();
    const bool is_nested = parent != nullptr && parent->get_parent() != nullptr;
    fmt::print(std::cerr, "diskbound {}{}: {}\n", is_nested ? parent->get_name() + " " : "",
               command.get_name(), status.error().ToString());
  }
  return status.has_value();
}

void SetAction(CLI::App& command, std::function<Status()> action) {
  command.callback([&command, action = std::move(action)] {
    if (!RunAction(command, action)) {
      throw CLI::RuntimeError(1);
    }
  });
}

CLI::Option* AddSizeOption(CLI::App& command, const std::string& name, uint64_t& bytes,
                           const std::string& description) {
  return AddParsedOption(command, name, bytes, ParseSize, description)->type_name("SIZE");
}

CLI::Option* AddDurationOption(CLI::App& command, const std::string& name, Duration& duration,
                               const std::string& description) {
  return AddParsedOption(command, name, duration, ParseDuration, description)
      ->type_name("DURATION");
}

void IgnoreLeadingZeros(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // A validator appends its description to the type name.
    if (std::regex_match(option->get_type_name(), std::regex("(U?INT|N|DEPTH)(:.*)?"))) {
      option->transform([](const std::string& text) {
        return std::regex_replace(text, std::regex("^0+(?=[0-9])"), "");
      });
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    IgnoreLeadingZeros(*subcommand);
  }
}

void PrintJson(const nlohmann::ordered_json& value, int indent) {
  fmt::print(
      std::cout, "{}\n",
      value.dump(indent, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace));
}

void PrintJsonLine(const nlohmann::ordered_json& value) { PrintJson(value, /*indent=*/-1); }

}  // namespace diskbound
