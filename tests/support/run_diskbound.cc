#include "support/run_diskbound.h"

#include "support/program_paths.h"

namespace diskbound {

CommandOutput RunDiskbound(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), kDiskboundPath);
  const Result<CommandOutput> output = RunCommand(arguments);
  EXPECT_THAT(output, Succeeds());
  return output.value_or(CommandOutput{.exit_code = -1});
}

void PrintTo(const CommandOutput& output, std::ostream* stream) {
  *stream << "exit code " << output.exit_code << "\nstandard output:\n"
          << output.standard_output << "\nstandard error:\n"
          << output.standard_error;
}

}  // namespace diskbound
