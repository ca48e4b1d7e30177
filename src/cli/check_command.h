// What fsck, scrub and extract share: their exit codes and their lists of problems.
#pragma once

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "tools/fsck/fsck.h"

namespace diskbound {

// The exit codes of fsck(8).
enum class CheckExitCode : uint8_t {
  kClean = 0,
  kCorrected = 1,
  kUncorrected = 4,
  kOperationalError = 8,
  kUsageError = 16,
};

// Like SetAction, for a command with the exit codes of fsck(8). The code starts as kClean.
void SetCheckAction(CLI::App& command, std::function<Status(CheckExitCode&)> action);

nlohmann::ordered_json ConvertToJson(const std::vector<Problem>& problems);

// Prints `line` at once, so that an interrupted command has named what it has found. With
// `prints_json`, it goes to standard error.
void PrintFinding(bool prints_json, std::string_view line);

// Prints one problem per line. `problem_count` includes those that are not listed.
void PrintProblems(const std::vector<Problem>& problems, uint64_t problem_count);

}  // namespace diskbound
