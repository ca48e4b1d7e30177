#include "cli/check_command.h"

namespace diskbound {

void SetCheckAction(CLI::App& command, std::function<Status(CheckExitCode&)> action) {
  // A caller of fsck would read the parser's own exit codes as a mask of other outcomes.
  command.preparse_callback([&command](size_t /*argument_count*/) {
    command.get_parent()->failure_message(
        [](const CLI::App* application, const CLI::Error& error) -> std::string {
          fmt::print(std::cerr, "{}", CLI::FailureMessage::simple(application, error));
          std::exit(static_cast<int>(CheckExitCode::kUsageError));
        });
  });
  command.callback([&command, action = std::move(action)] {
    CheckExitCode code = CheckExitCode::kClean;
    if (!RunAction(command, [&] { return action(code); })) {
      code = CheckExitCode::kOperationalError;
    }
    if (code != CheckExitCode::kClean) {
      throw CLI::RuntimeError(static_cast<int>(code));
    }
  });
}

nlohmann::ordered_json ConvertToJson(const std::vector<Problem>& problems) {
  auto list = nlohmann::ordered_json::array();
  for (const Problem& problem : problems) {
    list.push_back({{"type", GetProblemTypeName(problem.type)},
                    {"block", problem.block},
                    {"path", problem.path},
                    {"description", problem.description}});
  }
  return list;
}

void PrintFinding(bool prints_json, std::string_view line) {
  fmt::print(prints_json ? std::cerr : std::cout, "{}\n", line);
  std::fflush(stdout);
}

void PrintProblems(const std::vector<Problem>& problems, uint64_t problem_count) {
  for (const Problem& problem : problems) {
    fmt::print(std::cout, "{}\n", problem.ToString());
  }
  if (problem_count > problems.size()) {
    fmt::print(std::cout, "{} more problems are not listed\n", problem_count - problems.size());
  }
}

}  // namespace diskbound
