// The process's table of file descriptors.
#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace diskbound {

// Raises the soft RLIMIT_NOFILE to the hard one, and enlarges the table. Once a process has several
// threads, each doubling of the table blocks their opens for a grace period of the kernel's RCU.
inline void PrepareDescriptorTable() {
  constexpr rlim_t kInitialSize = 16384;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const auto last_index = static_cast<int>(std::min(limit.rlim_cur, kInitialSize) - 1);
  if (const int descriptor = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_index); descriptor >= 0) {
    close(descriptor);
  }
}

}  // namespace diskbound
