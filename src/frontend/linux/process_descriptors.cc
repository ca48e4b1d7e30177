#include "frontend/linux/process_descriptors.h"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <iterator>
#include <ranges>
#include <sstream>

#include "base/text_file.h"

namespace diskbound {
namespace {

// Returns the number at the start of `text`, or 0.
uint64_t ParseLeadingNumber(std::string_view text, int base = 10) {
  uint64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, base);
  return value;
}

// Returns the value in the line "NAME:\tVALUE", which is not the first of `text`, or 0.
uint64_t ParseField(std::string_view text, std::string_view name, int base = 10) {
  const std::string prefix = fmt::format("\n{}:\t", name);
  const size_t position = text.find(prefix);
  return position == std::string_view::npos
             ? 0
             : ParseLeadingNumber(text.substr(position + prefix.size()), base);
}

// Returns the rest of the first line that starts with `prefix`, or "".
std::string_view FindLineValue(std::string_view text, std::string_view prefix) {
  for (const auto line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    if (const std::string_view view(line.data(), line.size()); view.starts_with(prefix)) {
      return view.substr(prefix.size());
    }
  }
  return {};
}

std::string ReadProcessFile(pid_t process_id, std::string_view name) {
  return ReadTextFile(fmt::format("/proc/{}/{}", process_id, name)).value_or("");
}

// `mount_table` is the text of a mountinfo file, and `information` that of an fdinfo file.
std::optional<std::string> FindDevice(const std::string& mount_table,
                                      std::string_view information) {
  const std::string mount_id = std::to_string(ParseField(information, "mnt_id"));
  for (const auto line : absl::StrSplit(mount_table, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 3));
    if (fields.size() > 2 && fields[0] == mount_id) {
      return fields[2];
    }
  }
  return std::nullopt;
}

// Whether the descriptor link `path` may lead to `device`, which can be unmounted or disconnected.
bool MayBeOnDevice(const std::filesystem::path& path, const std::string& device) {
  struct statx attributes{};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &attributes) == 0
             ? device == fmt::format("{}:{}", attributes.stx_dev_major, attributes.stx_dev_minor)
             : errno != ENOENT;
}

// /proc shows the descriptors and mappings of a process only for its running threads. Returns one
// of those if `thread_id` has exited, and otherwise 0.
pid_t FindSurvivingThread(pid_t thread_id) {
  if (HasDescriptorTable(thread_id)) {
    return 0;
  }
  for (const pid_t id : ListThreads(thread_id)) {
    if (HasDescriptorTable(id)) {
      return id;
    }
  }
  return 0;
}

// Returns the result of kcmp(2), which is -1 after an error.
int64_t CompareDescriptions(const ProcessDescriptor& first, const ProcessDescriptor& second) {
  return syscall(SYS_kcmp, first.process_id, second.process_id, KCMP_FILE, first.number,
                 second.number);
}

}  // namespace

std::optional<std::string> FindMountDevice(const std::string& mount_point) {
  const int descriptor = open(mount_point.c_str(), O_PATH | O_CLOEXEC);
  if (descriptor < 0) {
    return std::nullopt;
  }
  const std::string information =
      ReadTextFile(fmt::format("/proc/self/fdinfo/{}", descriptor)).value_or("");
  close(descriptor);
  return FindDevice(ReadTextFile("/proc/self/mountinfo").value_or(""), information);
}

std::vector<pid_t> ListAncestry(pid_t thread_id) {
  std::vector<pid_t> ancestry;
  // A process id that is reused during the walk could form a cycle.
  for (pid_t id = thread_id; id != 0 && std::ranges::count(ancestry, id) == 0;
       id = ReadProcessIds(id).parent_id) {
    ancestry.push_back(id);
  }
  return ancestry;
}

ProcessIds ReadProcessIds(pid_t thread_id) {
  const std::string status = ReadProcessFile(thread_id, "status");
  return {static_cast<pid_t>(ParseField(status, "Tgid")),
          static_cast<pid_t>(ParseField(status, "PPid")),
          static_cast<pid_t>(ParseField(status, "NSsid")),
          static_cast<pid_t>(ParseField(status, "NSpgid")),
          FindLineValue(status, "NStgid:").ends_with("\t1")};
}

std::vector<pid_t> ListThreads(pid_t process_id) {
  std::vector<pid_t> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process_id), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    thread_ids.push_back(static_cast<pid_t>(ParseLeadingNumber(entry->path().filename().native())));
  }
  return thread_ids;
}

std::optional<std::vector<pid_t>> ListChildren(pid_t process_id) {
  if (access("/proc/thread-self/children", F_OK) != 0) {
    return std::nullopt;
  }
  std::vector<pid_t> child_ids;
  for (const pid_t id : ListThreads(process_id)) {
    std::istringstream text(ReadProcessFile(process_id, fmt::format("task/{}/children", id)));
    child_ids.insert(child_ids.end(), std::istream_iterator<pid_t>(text), {});
  }
  return child_ids;
}

pid_t ReadLastProcessId() {
  const std::string text = ReadTextFile("/proc/loadavg").value_or("");
  return static_cast<pid_t>(ParseLeadingNumber(text.substr(text.rfind(' ') + 1)));
}

std::string ReadCgroupPath(pid_t thread_id) {
  return std::string(FindLineValue(ReadProcessFile(thread_id, "cgroup"), "0::"));
}

bool HasThread(pid_t process_id, pid_t thread_id) {
  return process_id == thread_id ||
         access(fmt::format("/proc/{}/task/{}", process_id, thread_id).c_str(), F_OK) == 0;
}

bool IsTraceDenied(pid_t thread_id) {
  std::error_code error;
  std::ignore = std::filesystem::read_symlink(fmt::format("/proc/{}/root", thread_id), error);
  // An exiting thread's files in /proc belong to root.
  return (error.value() == EACCES || error.value() == EPERM) && HasDescriptorTable(thread_id);
}

bool HasDescriptorTable(pid_t thread_id) {
  return ParseField(ReadProcessFile(thread_id, "status"), "FDSize") != 0;
}

pid_t ReadProcessId(pid_t thread_id) { return ReadProcessIds(thread_id).process_id; }

ProcessStart ReadProcessStart(pid_t thread_id) {
  // Of `tty_nr` and `starttime`, counted from the end of the command's name.
  constexpr size_t kTerminalIndex = 5;
  constexpr size_t kStartTimeIndex = 20;
  const pid_t process_id = ReadProcessId(thread_id);
  const std::string text = ReadProcessFile(process_id, "stat");
  const std::vector<std::string> fields = absl::StrSplit(text.substr(text.rfind(')') + 1), ' ');
  if (fields.size() <= kStartTimeIndex) {
    return {};
  }
  return {process_id,
          std::chrono::milliseconds(ParseLeadingNumber(fields[kStartTimeIndex]) * 1000 /
                                    sysconf(_SC_CLK_TCK)),
          fields[kTerminalIndex] != "0"};
}

std::chrono::milliseconds ReadProcessClock() {
  timespec now{};
  CHECK(clock_gettime(CLOCK_BOOTTIME, &now) == 0);
  const int64_t tick_rate = sysconf(_SC_CLK_TCK);
  const int64_t tick_count = now.tv_sec * tick_rate + now.tv_nsec * tick_rate / std::nano::den;
  return std::chrono::milliseconds(tick_count * 1000 / tick_rate);
}

std::vector<pid_t> ListProcesses() {
  const ProcessInodes processes = ListProcessInodes();
  const auto process_ids = processes | std::views::keys;
  return {process_ids.begin(), process_ids.end()};
}

ProcessInodes ListProcessInodes() {
  ProcessInodes processes;
  if (DIR* const directory = opendir("/proc")) {
    while (const dirent* const entry = readdir(directory)) {
      if (const uint64_t process_id = ParseLeadingNumber(entry->d_name)) {
        processes[static_cast<pid_t>(process_id)] = entry->d_ino;
      }
    }
    closedir(directory);
  }
  return processes;
}

std::vector<int> ListDescriptorNumbers(pid_t process_id, const std::string& device) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (MayBeOnDevice(entry->path(), device)) {
      numbers.push_back(static_cast<int>(ParseLeadingNumber(entry->path().filename().native())));
    }
  }
  return numbers;
}

Result<std::optional<ProcessDescriptor>> ReadDescriptor(pid_t process_id, int number,
                                                        const std::optional<std::string>& device,
                                                        const std::set<uint64_t>& inode_numbers) {
  const Result<std::string> information =
      ReadTextFile(fmt::format("/proc/{}/fdinfo/{}", process_id, number));
  if (HasErrorCode(information, ENOENT)) {
    return std::nullopt;
  }
  RETURN_IF_ERROR(information);
  const uint64_t inode_number = ParseField(*information, "ino");
  const uint64_t flags = ParseField(*information, "flags", 8);
  const std::string link_path = fmt::format("/proc/{}/fd/{}", process_id, number);
  // Pipes and sockets have a mount that no process sees, and a link such as "pipe:[1]".
  std::error_code link_error;
  if (inode_numbers.contains(inode_number) && (flags & O_PATH) == 0 &&
      std::filesystem::read_symlink(link_path, link_error).is_absolute() &&
      (!device || MayBeOnDevice(link_path, *device))) {
    return ProcessDescriptor{process_id, number, inode_number, (flags & O_ACCMODE) == O_RDWR,
                             ParseField(*information, "mnt_id")};
  }
  return std::nullopt;
}

Result<std::vector<ProcessDescriptor>> ListDescriptors(pid_t process_id,
                                                       const std::optional<std::string>& device,
                                                       const std::set<uint64_t>& inode_numbers) {
  std::vector<ProcessDescriptor> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const auto number = static_cast<int>(ParseLeadingNumber(entry->path().filename().native()));
    ASSIGN_OR_RETURN(const std::optional<ProcessDescriptor> descriptor,
                     ReadDescriptor(process_id, number, device, inode_numbers));
    if (descriptor) {
      descriptors.push_back(*descriptor);
    }
  }
  if (const pid_t thread_id = FindSurvivingThread(process_id)) {
    return ListDescriptors(thread_id, device, inode_numbers);
  }
  if (error) {
    return MakeError(error.value());
  }
  return descriptors;
}

Result<std::set<uint64_t>> ListSharedMappings(pid_t process_id,
                                              const std::optional<std::string>& device) {
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(fmt::format("/proc/{}/maps", process_id)));
  if (const pid_t thread_id = text.empty() ? FindSurvivingThread(process_id) : 0) {
    return ListSharedMappings(thread_id, device);
  }
  std::set<uint64_t> inode_numbers;
  for (const auto line : absl::StrSplit(text, '\n')) {
    // The address range, permissions, offset, major and minor device number, inode number and path.
    const std::vector<std::string> fields =
        absl::StrSplit(line, absl::MaxSplits(absl::ByAnyChar(" :"), 6));
    if (fields.size() > 5 && fields[1].ends_with('s') &&
        (!device || *device == fmt::format("{}:{}", ParseLeadingNumber(fields[3], 16),
                                           ParseLeadingNumber(fields[4], 16)))) {
      inode_numbers.insert(ParseLeadingNumber(fields[5]));
    }
  }
  return inode_numbers;
}

bool HasLocalLock(const std::optional<std::string>& device, uint64_t inode_number) {
  const std::string text = ReadTextFile("/proc/locks").value_or("");
  const std::vector<std::string> words = absl::StrSplit(text, ' ');
  return std::ranges::any_of(words, [&](const std::string& word) {
    // The hexadecimal major and minor device number, and the inode number.
    const std::vector<std::string> fields = absl::StrSplit(word, ':');
    return fields.size() == 3 && ParseLeadingNumber(fields[2]) == inode_number &&
           (!device || *device == fmt::format("{}:{}", ParseLeadingNumber(fields[0], 16),
                                              ParseLeadingNumber(fields[1], 16)));
  });
}

bool IsSameDescription(const ProcessDescriptor& first, const ProcessDescriptor& second) {
  return CompareDescriptions(first, second) == 0;
}

bool IsDifferentDescription(const ProcessDescriptor& first, const ProcessDescriptor& second) {
  return CompareDescriptions(first, second) > 0;
}

}  // namespace diskbound
