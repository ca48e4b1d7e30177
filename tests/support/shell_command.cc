#include "support/shell_command.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <array>
#include <cstdio>

namespace diskbound {

CommandOutput RunShellCommand(const std::string& command) {
  // NOLINTNEXTLINE(bugprone-command-processor): the tests supply the command.
  FILE* const pipe = popen(command.c_str(), "r");
  CHECK(pipe != nullptr);
  CommandOutput output;
  for (std::array<char, 65536> buffer{}; feof(pipe) == 0 && ferror(pipe) == 0;) {
    output.standard_output.append(buffer.data(), fread(buffer.data(), 1, buffer.size(), pipe));
  }
  const int status = pclose(pipe);
  EXPECT_TRUE(WIFEXITED(status)) << "signal " << WTERMSIG(status) << " has ended " << command;
  output.exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  return output;
}

}  // namespace diskbound
