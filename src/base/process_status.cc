#include "base/process_status.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <csignal>

#include "base/text_file.h"

namespace diskbound {

std::optional<ProcessStatus> ReadProcessStatus(const std::filesystem::path& directory) {
  // Indexes among the fields after the command name, which may itself contain ") ".
  constexpr size_t kStateIndex = 0;
  constexpr size_t kParentIdIndex = 1;
  constexpr size_t kFlagsIndex = 6;
  constexpr size_t kMinorFaultCountIndex = 7;
  constexpr size_t kUserTimeIndex = 11;
  constexpr size_t kThreadCountIndex = 17;
  constexpr size_t kStartTimeIndex = 19;
  const std::string text = ReadTextFile(directory / "stat").value_or("");
  const std::vector<std::string> fields =
      absl::StrSplit(text.substr(text.rfind(')') + 1), ' ', absl::SkipEmpty());
  ProcessStatus status;
  uint32_t flags = 0;
  if (fields.size() <= kStartTimeIndex ||
      !absl::SimpleAtoi(fields[kParentIdIndex], &status.parent_id) ||
      !absl::SimpleAtoi(fields[kFlagsIndex], &flags) ||
      !absl::SimpleAtoi(fields[kMinorFaultCountIndex], &status.minor_fault_count) ||
      !absl::SimpleAtoi(fields[kUserTimeIndex], &status.user_time) ||
      !absl::SimpleAtoi(fields[kThreadCountIndex], &status.thread_count) ||
      !absl::SimpleAtoi(fields[kStartTimeIndex], &status.start_time)) {
    return std::nullopt;
  }
  status.state = fields[kStateIndex].front();
  // The kernel's PF_EXITING and PF_KTHREAD.
  constexpr uint32_t kExitingFlag = 4;
  constexpr uint32_t kKernelThreadFlag = 0x200000;
  status.is_kernel_thread = (flags & kKernelThreadFlag) != 0;
  status.has_started_exit = (flags & kExitingFlag) != 0;
  return status;
}

bool HasPendingFatalSignal(const std::filesystem::path& directory) {
  // Not "stat", whose reader waits for a lock that execve holds during its filesystem calls.
  const std::string text = ReadTextFile(directory / "status").value_or("");
  const auto parse_mask = [&](std::string_view field) -> uint64_t {
    const size_t index = text.find(field);
    return index == std::string::npos ? 0 : std::strtoull(&text[index + field.size()], nullptr, 16);
  };
  uint64_t signals = (parse_mask("\nSigPnd:") | parse_mask("\nShdPnd:")) &
                     ~(parse_mask("\nSigBlk:") | parse_mask("\nSigIgn:") | parse_mask("\nSigCgt:"));
  // By default, these are ignored or stop the process.
  for (const int number :
       {SIGCHLD, SIGCONT, SIGURG, SIGWINCH, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU}) {
    signals &= ~(uint64_t{1} << (number - 1));
  }
  return signals != 0;
}

}  // namespace diskbound
