#include "base/process_status.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/text_file.h"

namespace diskbound {

std::optional<ProcessStatus> ReadProcessStatus(const std::filesystem::path& directory) {
  // Indexes among the fields after the command name, which may itself contain ") ".
  constexpr size_t kStateIndex = 0;
  constexpr size_t kThreadCountIndex = 17;
  constexpr size_t kStartTimeIndex = 19;
  const std::string text = ReadTextFile(directory / "stat").value_or("");
  const std::vector<std::string> fields =
      absl::StrSplit(text.substr(text.rfind(')') + 1), ' ', absl::SkipEmpty());
  ProcessStatus status;
  if (fields.size() <= kStartTimeIndex ||
      !absl::SimpleAtoi(fields[kThreadCountIndex], &status.thread_count) ||
      !absl::SimpleAtoi(fields[kStartTimeIndex], &status.start_time)) {
    return std::nullopt;
  }
  status.state = fields[kStateIndex].front();
  return status;
}

}  // namespace diskbound
