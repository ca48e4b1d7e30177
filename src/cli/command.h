// Registration of subcommands, and the option types that they share.
//
// Commands print to std::cout and std::cerr. Printing to a FILE throws if the write fails, which
// would abort a coroutine.
#pragma once

#include <fmt/ostream.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <iostream>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"

namespace diskbound {

using CommandDefinition = void (*)(CLI::App& application);

// A file of src/cli/ defines each of its subcommands with a static instance of this class.
class CommandRegistration {
 public:
  explicit CommandRegistration(CommandDefinition definition) noexcept;
  static std::vector<CommandDefinition>& GetDefinitions();
};

// Returns false, and prints the error, if `action` fails or its output cannot be written.
bool RunAction(const CLI::App& command, const std::function<Status()>& action);

// Calls RunAction when `command` is selected. A failure becomes exit code 1.
void SetAction(CLI::App& command, std::function<Status()> action);

CLI::Option* AddSizeOption(CLI::App& command, const std::string& name, uint64_t& bytes,
                           const std::string& description);
CLI::Option* AddDurationOption(CLI::App& command, const std::string& name, Duration& duration,
                               const std::string& description);

// Makes all integer options of `command` and its subcommands read "010" as 10. CLI11 reads it as
// octal.
void IgnoreLeadingZeros(CLI::App& command);

// Prints `value` to standard output. Bytes that are not UTF-8 become U+FFFD.
void PrintJson(const nlohmann::ordered_json& value, int indent = 2);
// Likewise, on one line.
void PrintJsonLine(const nlohmann::ordered_json& value);

}  // namespace diskbound
