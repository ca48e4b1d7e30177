// The descriptors 0 to 2.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <initializer_list>

namespace diskbound {

// Keeps other files from getting the number of a closed one. Using it still gives EBADF.
inline void ReserveStandardStreams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) {
      open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
    }
  }
}

// Affects the threads that share the caller's descriptor table.
inline void RedirectStandardStreamsToNull() {
  const int null_device = open("/dev/null", O_RDWR);
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(null_device, descriptor);
  }
  if (null_device > STDERR_FILENO) {
    close(null_device);
  }
}

}  // namespace diskbound
