// Registration of subcommands, and the option types that they share.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "runtime/result.h"
#include "runtime/runtime.h"

namespace diskbound {

using CommandDefinition = void (*)(CLI::App& application);

// A file of src/cli/ defines each of its subcommands with a static instance of this class.
class CommandRegistration {
 public:
  explicit CommandRegistration(CommandDefinition definition) noexcept;
  static std::vector<CommandDefinition>& GetDefinitions();
};

// Runs `action` when `command` is selected. An error is printed and becomes exit code 1.
void SetAction(CLI::App& command, std::function<Status()> action);

CLI::Option* AddSizeOption(CLI::App& command, const std::string& name, uint64_t& bytes,
                           const std::string& description);
CLI::Option* AddDurationOption(CLI::App& command, const std::string& name, Duration& duration,
                               const std::string& description);

// Prints `value` to standard output. Bytes that are not UTF-8 become U+FFFD.
void PrintJson(const nlohmann::ordered_json& value);

}  // namespace diskbound
