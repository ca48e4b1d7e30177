// An LD_PRELOAD library that replaces the kernel's iSCSI initiator, so that the unchanged diskbound
// program reaches a target on loopback without a virtual machine or a kernel module.
//
// $ISCSI_HOST_DIRECTORY describes one host:
//   device               a file that appears as a multipath map
//   map/                 that map's sysfs directory
//   dev/iscsiN           a file that appears as /dev/iscsiN and holds the URL of path N
//   dev/iscsiN.is_down   while it exists, the path's commands fail with a transport error
//   clears_wce           while it exists, MODE SENSE reports a disabled write cache, which istgt
//                        does not do even if its cache is disabled
//   commands             if it exists, receives the opcode and the timeout of each command
#include <dlfcn.h>
#include <fcntl.h>
#include <iscsi/iscsi.h>
#include <iscsi/scsi-lowlevel.h>
#include <poll.h>
#include <scsi/sg.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

namespace {

namespace fs = std::filesystem;

constexpr uint16_t kTransportFailFast = 0x0F;
constexpr uint8_t kModeSenseOpcode = 0x5A;

void CheckSuccess(bool has_succeeded, std::string_view description) {
  if (!has_succeeded) {
    std::cerr << "iscsi_preload: " << description << '\n';
    std::abort();
  }
}

fs::path GetHostDirectory() {
  const char* const directory = std::getenv("ISCSI_HOST_DIRECTORY");
  CheckSuccess(directory != nullptr, "ISCSI_HOST_DIRECTORY is not set");
  return directory;
}

// One path. The commands of several threads are in flight together.
class Session {
 public:
  explicit Session(fs::path path_file) : path_file_(std::move(path_file)) {}

  void ExecuteCommand(sg_io_hdr& header) {
    const bool is_write = header.dxfer_direction == SG_DXFER_TO_DEV;
    const int size = static_cast<int>(header.dxfer_len);
    const int direction = is_write ? SCSI_XFER_WRITE : SCSI_XFER_READ;
    std::unique_lock lock(mutex_);
    if (context_ == nullptr) {
      ConnectToTarget();
    }
    const std::unique_ptr<scsi_task, void (*)(scsi_task*)> task(
        scsi_create_task(header.cmd_len, header.cmdp, size == 0 ? SCSI_XFER_NONE : direction, size),
        scsi_free_scsi_task);
    if (size > 0) {
      (is_write ? scsi_task_add_data_out_buffer : scsi_task_add_data_in_buffer)(
          task.get(), size, static_cast<uint8_t*>(header.dxferp));
    }
    std::optional<int> status;
    const auto store_status = [](iscsi_context*, int value, void*, void* destination) {
      *static_cast<std::optional<int>*>(destination) = value;
    };
    CheckCall(iscsi_scsi_command_async(context_, 0, task.get(), store_status, nullptr, &status) ==
              0);
    while (!status) {
      ServeSocket(lock);
    }
    CheckCall(*status >= 0 && *status <= UINT8_MAX);
    header.status = *status;
    header.resid =
        task->residual_status == SCSI_RESIDUAL_UNDERFLOW ? static_cast<int>(task->residual) : 0;
    // The sense data follows its length.
    if (*status == SCSI_STATUS_CHECK_CONDITION && task->datain.size > 2) {
      header.sb_len_wr = std::min<int>(header.mx_sb_len, task->datain.size - 2);
      std::copy_n(task->datain.data + 2, header.sb_len_wr, header.sbp);
    }
  }

 private:
  void CheckCall(bool has_succeeded) { CheckSuccess(has_succeeded, iscsi_get_error(context_)); }

  void ConnectToTarget() {
    std::string location;
    std::ifstream(path_file_) >> location;
    const std::string initiator_name =
        "iqn.2027-01.test:" + std::to_string(getpid()) + "." + path_file_.filename().string();
    context_ = iscsi_create_context(initiator_name.c_str());
    const std::unique_ptr<iscsi_url, void (*)(iscsi_url*)> url(
        iscsi_parse_full_url(context_, location.c_str()), iscsi_destroy_url);
    CheckCall(url != nullptr);
    iscsi_set_session_type(context_, ISCSI_SESSION_NORMAL);
    iscsi_set_header_digest(context_, ISCSI_HEADER_DIGEST_NONE);
    // After a reconnection, libiscsi would send commands again.
    iscsi_set_noautoreconnect(context_, 1);
    CheckCall(iscsi_full_connect_sync(context_, url->portal, 0) == 0);
  }

  // Returns within a millisecond, because another thread may receive this thread's response.
  void ServeSocket(std::unique_lock<std::mutex>& lock) {
    pollfd socket{.fd = iscsi_get_fd(context_),
                  .events = static_cast<int16_t>(iscsi_which_events(context_))};
    lock.unlock();
    poll(&socket, 1, /*timeout=*/1);
    lock.lock();
    CheckCall(iscsi_service(context_, socket.revents) == 0);
  }

  const fs::path path_file_;
  std::mutex mutex_;
  iscsi_context* context_ = nullptr;
};

Session& GetSession(const fs::path& path_file) {
  static std::mutex mutex;
  // Never destroyed, because detached threads can be in a command when the process exits.
  static auto& sessions = *new std::map<fs::path, Session>();
  const std::lock_guard lock(mutex);
  return sessions.try_emplace(path_file, path_file).first->second;
}

template <typename Function>
Function* FindOriginal(Function* /*replacement*/, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

int InterceptStat(const char* path, struct stat* attributes) asm("stat");
char* InterceptRealpath(const char* path, char* resolved) asm("realpath");
int InterceptOpen(const char* path, int flags, mode_t mode) asm("open");
int InterceptIoctl(int descriptor, uint64_t request, void* argument) asm("ioctl");

int InterceptStat(const char* path, struct stat* attributes) {
  if (std::string_view(path).ends_with("/device") && path == GetHostDirectory() / "device") {
    *attributes = {.st_mode = S_IFBLK};
    return 0;
  }
  return FindOriginal(InterceptStat, "stat")(path, attributes);
}

char* InterceptRealpath(const char* path, char* resolved) {
  const bool is_map = std::string_view(path) == "/sys/dev/block/0:0";
  return FindOriginal(InterceptRealpath, "realpath")(
      is_map ? (GetHostDirectory() / "map").c_str() : path, resolved);
}

int InterceptOpen(const char* path, int flags, mode_t mode) {
  const bool is_path = std::string_view(path).starts_with("/dev/iscsi");
  return openat(AT_FDCWD, is_path ? (GetHostDirectory().string() + path).c_str() : path, flags,
                mode);
}

int InterceptIoctl(int descriptor, uint64_t request, void* argument) {
  if (request != SG_IO) {
    return FindOriginal(InterceptIoctl, "ioctl")(descriptor, request, argument);
  }
  sg_io_hdr& header = *static_cast<sg_io_hdr*>(argument);
  if (const fs::path log = GetHostDirectory() / "commands"; fs::exists(log)) {
    std::ofstream(log, std::ios::app) << int{header.cmdp[0]} << ' ' << header.timeout << '\n';
  }
  const fs::path path_file = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  if (fs::exists(path_file.string() + ".is_down")) {
    header.host_status = kTransportFailFast;
  } else {
    GetSession(path_file).ExecuteCommand(header);
    if (header.cmdp[0] == kModeSenseOpcode && fs::exists(GetHostDirectory() / "clears_wce")) {
      auto* const data = static_cast<uint8_t*>(header.dxferp);
      const size_t page_offset = 8 + data[7];
      data[page_offset + 2] &= ~0x04;
    }
  }
  return 0;
}
