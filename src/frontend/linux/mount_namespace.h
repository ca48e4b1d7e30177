// Keeps an exiting thread from waiting for its own FUSE connection.
#pragma once

#include <fcntl.h>

#include <tuple>

namespace diskbound {

// The last thread of a mount namespace unmounts its filesystems before the kernel releases that
// thread's descriptors, and the unmount waits for requests. If a descriptor refers to the
// namespace, the unmount follows the release of all descriptors. So each descriptor table with
// /dev/fuse needs this call, whose descriptor is never closed.
inline void RetainMountNamespace() {
  std::ignore = open("/proc/thread-self/ns/mnt", O_RDONLY | O_CLOEXEC);
}

}  // namespace diskbound
