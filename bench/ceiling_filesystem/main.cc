// Mounts the in-memory filesystem, with one thread per mount, until SIGINT or SIGTERM.

#define FUSE_USE_VERSION 312
#include <fuse_lowlevel.h>
#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <csignal>
#include <thread>
#include <utility>
#include <vector>

#include "base/units.h"
#include "memory_filesystem.h"
#include "testing/local_cluster/fuse_mount.h"

namespace {

// Without FUSE_PARALLEL_DIROPS, which libfuse 3.14 never sends, the kernel runs one lookup per
// directory at a time. INIT is the first request of each mount's thread.
ssize_t SendReply(int descriptor, iovec* parts, int part_count, void* /*user_data*/) {
  thread_local bool is_init_reply_next = true;
  if (std::exchange(is_init_reply_next, false) && part_count == 2) {
    static_cast<fuse_init_out*>(parts[1].iov_base)->flags |= FUSE_PARALLEL_DIROPS;
  }
  return writev(descriptor, parts, part_count);
}

ssize_t ReadRequest(int descriptor, void* buffer, size_t size, void* /*user_data*/) {
  return read(descriptor, buffer, size);
}

constexpr fuse_custom_io kCustomIo{.writev = SendReply, .read = ReadRequest};

}  // namespace

int main(int argc, char** argv) try {
  using namespace diskbound;
  const Result<uint64_t> capacity = ParseSize(argc < 3 ? "" : argv[1]);
  if (!capacity) {
    fmt::print(stderr, "usage: ceiling_filesystem SIZE MOUNT_POINT...\n");
    return 2;
  }
  ceiling::SetCapacity(*capacity);

  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  std::vector<std::filesystem::path> mount_points;
  for (int index = 2; index < argc; ++index) {
    mount_points.push_back(std::filesystem::canonical(argv[index]));
  }
  int exit_code = 0;
  size_t mounted_count = 0;
  for (; mounted_count < mount_points.size(); ++mounted_count) {
    fuse_session* session = ceiling::CreateSession(mount_points.size() == 1);
    if (session == nullptr ||
        fuse_session_mount(session, mount_points[mounted_count].c_str()) != 0 ||
        fuse_session_custom_io(session, &kCustomIo, fuse_session_fd(session)) != 0) {
      exit_code = 1;
      break;
    }
    std::thread(fuse_session_loop, session).detach();
  }
  int signal_number = 0;
  if (exit_code == 0) {
    sigwait(&signals, &signal_number);
  }
  for (size_t index = 0; index < mounted_count; ++index) {
    if (const Status status = DetachMount(mount_points[index]); !status) {
      fmt::print(stderr, "ceiling_filesystem: {}\n", status.error().ToString());
      exit_code = 1;
    }
  }
  // Freeing a tree of millions of files would only delay the exit.
  std::_Exit(exit_code);
} catch (const std::exception& exception) {
  std::fprintf(stderr, "ceiling_filesystem: %s\n", exception.what());
  return 1;
}
