#include "frontend/linux/orphaned_pages.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <future>
#include <thread>

#include "base/text_file.h"
#include "frontend/linux/helper_calls.h"
#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

// A live filesystem may have reused the device number.
bool IsDisconnected(int descriptor) {
  struct statfs statistics{};
  return fstatfs(descriptor, &statistics) != 0 && errno == ENOTCONN;
}

// Returns the node id of the file, or 0 after a failure.
uint64_t InvalidatePagesOfDescriptor(pid_t process_id, int number) {
  const auto process = static_cast<int>(syscall(SYS_pidfd_open, process_id, 0));
  const auto file = static_cast<int>(syscall(SYS_pidfd_getfd, process, number, 0));
  const absl::Cleanup close_descriptors = [&] {
    close(file);
    close(process);
  };
  void* const mapping =
      IsDisconnected(file) ? mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file, 0) : MAP_FAILED;
  if (mapping == MAP_FAILED) {
    return 0;
  }
  munmap(mapping, 1);
  return ReadNodeId(fmt::format("/proc/thread-self/fd/{}", file));
}

// On a disconnected mount, only a cached page is readable. `address_range` is "BEGIN-END".
// Each probe is a page fault, so a large mapping is assumed to have one.
bool MayHaveCachedPage(pid_t process_id, const std::string& address_range) {
  constexpr uint64_t kMaxProbedSize = 64 << 20;
  const uint64_t begin = std::stoull(address_range, nullptr, 16);
  const uint64_t end = std::stoull(address_range.substr(address_range.find('-') + 1), nullptr, 16);
  const int memory = open(fmt::format("/proc/{}/mem", process_id).c_str(), O_RDONLY | O_CLOEXEC);
  const absl::Cleanup close_memory = [&] { close(memory); };
  bool may_have_page = memory < 0 || end - begin > kMaxProbedSize;
  for (uint64_t address = begin; address < end && !may_have_page; address += getpagesize()) {
    char byte = 0;
    may_have_page = pread(memory, &byte, 1, static_cast<off_t>(address)) == 1;
  }
  return may_have_page;
}

// Whether the process maps a file on the disconnected `device` that is not in `invalidated_ids`.
bool HasStaleMapping(pid_t process_id, const std::string& device,
                     const std::set<uint64_t>& invalidated_ids) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/map_files", process_id),
                                                 error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const dev_t file_device = ReadCachedDevice(entry->path());
    if (fmt::format("{}:{}", major(file_device), minor(file_device)) == device &&
        !invalidated_ids.contains(ReadNodeId(entry->path()))) {
      const int file = open(entry->path().c_str(), O_PATH | O_CLOEXEC);
      const absl::Cleanup close_file = [&] { close(file); };
      if (IsDisconnected(file) && MayHaveCachedPage(process_id, entry->path().filename())) {
        return true;
      }
    }
  }
  return false;
}

TerminatedMapper DescribeMapper(pid_t process_id) {
  TerminatedMapper mapper = {.process_id = process_id};
  const std::string line = ReadTextFile(fmt::format("/proc/{}/comm", process_id)).value_or("");
  line.substr(0, line.rfind('\n')).copy(mapper.name.data(), mapper.name.size() - 1);
  return mapper;
}

// Sends the signal that the next access would cause after an invalidation, and then SIGKILL, since
// a process that handles SIGBUS would continue with the stale pages. Closes the descriptors.
void TerminateMappers(const std::vector<int>& process_descriptors) {
  for (const int process : process_descriptors) {
    syscall(SYS_pidfd_send_signal, process, SIGBUS, nullptr, 0);
  }
  if (!process_descriptors.empty()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  for (const int process : process_descriptors) {
    syscall(SYS_pidfd_send_signal, process, SIGKILL, nullptr, 0);
    close(process);
  }
}

void InvalidatePagesOfDevice(
    const std::string& device,
    const std::function<void(const TerminatedMapper&)>& report_termination) {
  std::set<uint64_t> invalidated_ids;
  for (const pid_t process_id : ListProcesses()) {
    for (const int number : ListDescriptorNumbers(process_id, device)) {
      invalidated_ids.insert(InvalidatePagesOfDescriptor(process_id, number));
    }
  }
  invalidated_ids.erase(0);
  constexpr size_t kMaxDescriptorCount = 256;
  std::set<pid_t> inspected_ids;
  std::vector<int> process_descriptors;
  // Repeats, because a mapper can fork during the scan.
  do {
    process_descriptors.clear();
    for (const pid_t process_id : ListProcesses()) {
      if (process_descriptors.size() == kMaxDescriptorCount) {
        break;
      }
      // Precedes the inspection, so that no signal reaches a later process with the same id.
      const auto process = static_cast<int>(syscall(SYS_pidfd_open, process_id, 0));
      if (process >= 0 && inspected_ids.insert(process_id).second &&
          HasStaleMapping(process_id, device, invalidated_ids)) {
        report_termination(DescribeMapper(process_id));
        process_descriptors.push_back(process);
      } else {
        close(process);
      }
    }
    TerminateMappers(process_descriptors);
  } while (!process_descriptors.empty());
}

}  // namespace

void LogTerminatedMapper(const TerminatedMapper& mapper) {
  spdlog::warn(
      "ended process {} ({:?}) with SIGBUS: it maps a file of a disconnected mount, whose cached "
      "pages cannot be invalidated",
      mapper.process_id, std::string_view(mapper.name.data()));
}

void InvalidateOrphanedPages(std::set<std::string> devices,
                             std::function<void(const TerminatedMapper&)> report_termination) {
  if (devices.empty()) {
    return;
  }
  std::packaged_task<void()> task(
      [devices = std::move(devices), report = std::move(report_termination)] {
        for (const std::string& device : devices) {
          InvalidatePagesOfDevice(device, report);
        }
      });
  const std::future<void> completion = task.get_future();
  // A stopped helper keeps the connection open, which blocks fstatfs(2).
  std::thread(std::move(task)).detach();
  completion.wait_for(std::chrono::seconds(5));
}

}  // namespace diskbound
