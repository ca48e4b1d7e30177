#include "frontend/fuse/workarounds/orphaned_pages.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "frontend/fuse/process_descriptors.h"

namespace diskbound {
namespace {

void InvalidatePagesOfDescriptor(pid_t process_id, int number) {
  const auto process = static_cast<int>(syscall(SYS_pidfd_open, process_id, 0));
  const auto file = static_cast<int>(syscall(SYS_pidfd_getfd, process, number, 0));
  const absl::Cleanup close_descriptors = [&] {
    close(file);
    close(process);
  };
  // A live filesystem may have reused the device number.
  if (struct statfs statistics{}; fstatfs(file, &statistics) == 0 || errno != ENOTCONN) {
    return;
  }
  if (void* const mapping = mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file, 0);
      mapping != MAP_FAILED) {
    munmap(mapping, 1);
  }
}

}  // namespace

void InvalidateOrphanedPages(std::set<std::string> devices) {
  if (devices.empty()) {
    return;
  }
  std::packaged_task<void()> task([devices = std::move(devices)] {
    for (const std::string& device : devices) {
      for (const pid_t process_id : ListProcesses()) {
        for (const int number : ListDescriptorNumbers(process_id, device)) {
          InvalidatePagesOfDescriptor(process_id, number);
        }
      }
    }
  });
  const std::future<void> completion = task.get_future();
  // A stopped helper keeps the connection open, which blocks fstatfs(2).
  std::thread(std::move(task)).detach();
  completion.wait_for(std::chrono::seconds(5));
}

}  // namespace diskbound
