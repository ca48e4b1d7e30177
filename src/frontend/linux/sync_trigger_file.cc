#include "frontend/linux/sync_trigger_file.h"

#include <absl/base/dynamic_annotations.h>
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <future>
#include <thread>

#include "base/standard_streams.h"
#include "frontend/fuse/libfuse.h"
#include "frontend/linux/mount_context.h"
#include "frontend/linux/mount_namespace.h"

namespace diskbound {
namespace {

void ReplyWithTriggerAttributes(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* /*file*/) {
  struct stat attributes{};
  attributes.st_ino = node_id;
  attributes.st_mode = S_IFREG | S_IRUSR | S_IWUSR;
  attributes.st_nlink = 1;
  attributes.st_size = kSyncTriggerFileSize;
  fuse_reply_attr(request, &attributes, 0);
}

void OpenTriggerFile(fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* file) {
  file->direct_io = 1;
  fuse_reply_open(request, file);
}

void ReadTriggerFile(fuse_req_t request, fuse_ino_t /*node_id*/, size_t size, off_t /*offset*/,
                     fuse_file_info* /*file*/) {
  fuse_reply_buf(request, std::string(size, '\0').data(), size);
}

void WriteTriggerFile(fuse_req_t request, fuse_ino_t /*node_id*/, const char* /*data*/, size_t size,
                      off_t /*offset*/, fuse_file_info* /*file*/) {
  const int socket = *static_cast<int*>(fuse_req_userdata(request));
  if (uint8_t code = 0;
      send(socket, &code, 1, MSG_NOSIGNAL) == 1 && read(socket, &code, 1) == 1 && code != 0) {
    fuse_reply_err(request, code);
  } else {
    fuse_reply_write(request, size);
  }
}

// The kernel gives ECONNABORTED if the mount ends during the read. libfuse would print that error.
ssize_t ReceiveTriggerRequest(int connection, void* buffer, size_t size, void* /*socket*/) {
  const ssize_t result = read(connection, buffer, size);
  if (result < 0 && errno == ECONNABORTED) {
    errno = ENODEV;
  }
  return result;
}

ssize_t SendTriggerReply(int connection, iovec* parts, int part_count, void* /*socket*/) {
  return writev(connection, parts, part_count);
}

// A killed process flushes the loop device while it closes its descriptors, so `connection` must
// close independently of them: this thread has a descriptor table of its own.
void ServeTriggerFile(int connection, int socket, std::promise<void> has_own_descriptors) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  CHECK(unshare(CLONE_FILES) == 0);
  const auto [low, high] = std::minmax(connection, socket);
  close_range(STDERR_FILENO + 1, low - 1, 0);
  close_range(low + 1, high - 1, 0);
  closefrom(high + 1);
  // These may be pipes, whose reader waits until a node in the background has closed them.
  RedirectStandardStreamsToNull();
  RetainMountNamespace();
  has_own_descriptors.set_value();

  // ThreadSanitizer takes equal descriptor numbers in two tables for a race.
  ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_BEGIN();
  const fuse_lowlevel_ops operations = {.getattr = ReplyWithTriggerAttributes,
                                        .open = OpenTriggerFile,
                                        .read = ReadTriggerFile,
                                        .write = WriteTriggerFile};
  std::string program = "diskbound";
  std::array values{program.data()};
  fuse_args arguments = FUSE_ARGS_INIT(values.size(), values.data());
  fuse_session* const session =
      fuse_session_new(&arguments, &operations, sizeof(operations), &socket);
  fuse_opt_free_args(&arguments);
  CHECK(session != nullptr);
  const fuse_custom_io io = {.writev = SendTriggerReply, .read = ReceiveTriggerRequest};
  CHECK(fuse_session_custom_io(session, &io, connection) == 0);
  fuse_session_loop(session);
  fuse_session_destroy(session);
  ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_END();
}

}  // namespace

Result<SyncTriggerFile> CreateSyncTriggerFile() {
  const int connection = open("/dev/fuse", O_RDWR | O_CLOEXEC);
  const int context = fsopen("fuse", FSOPEN_CLOEXEC);
  int mount = -1;
  std::array sockets{-1, -1};
  const absl::Cleanup close_descriptors = [&] {
    std::ranges::for_each(std::array{connection, context, mount, sockets[0], sockets[1]}, close);
  };
  RETURN_IF_ERROR(SetFuseParameters(context, connection, S_IFREG));
  if (fsconfig(context, FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0 ||
      socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return MakeSystemError("create", "the mount of the sync trigger");
  }
  std::promise<void> has_own_descriptors;
  const std::future<void> thread_start = has_own_descriptors.get_future();
  std::thread(ServeTriggerFile, connection, sockets[1], std::move(has_own_descriptors)).detach();
  thread_start.wait();

  mount = fsmount(context, FSMOUNT_CLOEXEC, 0);
  const std::string path = fmt::format("/proc/self/fd/{}", mount);
  // The loop device adopts the size that stat(2) leaves in the kernel's inode.
  struct stat attributes{};
  const int file =
      stat(path.c_str(), &attributes) == 0 ? open(path.c_str(), O_RDWR | O_CLOEXEC) : -1;
  if (file < 0) {
    return MakeSystemError("open", "the file of the sync trigger");
  }
  return SyncTriggerFile{file, std::exchange(sockets[0], -1)};
}

}  // namespace diskbound
