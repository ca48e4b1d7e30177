#include "device/scsi/sg_transport.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <scsi/sg.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>
#include <condition_variable>
#include <cstring>
#include <deque>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <thread>

namespace diskbound::scsi {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSenseBufferSize = 96;  // Linux's SCSI_SENSE_BUFFERSIZE.

// A block device that is opened on first use. Thread-safe.
class DeviceFile {
 public:
  DeviceFile(std::string path, int flags) : path_(std::move(path)), flags_(flags) {}
  DeviceFile(const DeviceFile&) = delete;
  DeviceFile& operator=(const DeviceFile&) = delete;
  ~DeviceFile() {
    if (descriptor_ >= 0) {
      close(descriptor_);
    }
  }

  // Blocks while the kernel's error handler is working on the device.
  Result<int> Open() {
    const std::lock_guard lock(mutex_);
    // Closing a writable descriptor would make udev rescan the device. SG_IO does not need one.
    if (descriptor_ < 0) {
      descriptor_ = open(path_.c_str(), O_RDONLY | O_CLOEXEC | flags_);
    }
    if (descriptor_ < 0) {
      return MakeError(errno);
    }
    return descriptor_;
  }

 private:
  const std::string path_;
  const int flags_;
  std::mutex mutex_;
  int descriptor_ = -1;
};

Response ExecuteSgIo(DeviceFile& file, Request& request, Duration timeout) {
  const Result<int> descriptor = file.Open();
  if (!descriptor) {
    return {.system_error = descriptor.error().code};
  }
  Response response{.data_in = Buffer(request.data_in_size)};
  const Buffer& data = request.IsWrite() ? *request.data_out : response.data_in;
  std::array<uint8_t, kSenseBufferSize> sense{};
  const int direction = request.IsWrite() ? SG_DXFER_TO_DEV : SG_DXFER_FROM_DEV;
  sg_io_hdr header{.interface_id = 'S',
                   .dxfer_direction = data.empty() ? SG_DXFER_NONE : direction,
                   .cmd_len = static_cast<uint8_t>(request.cdb.size()),
                   .mx_sb_len = sense.size(),
                   .dxfer_len = static_cast<unsigned>(data.size()),
                   .dxferp = const_cast<uint8_t*>(data.data()),
                   .cmdp = request.cdb.data(),
                   .sbp = sense.data(),
                   .timeout = static_cast<unsigned>(timeout / std::chrono::milliseconds(1))};
  if (ioctl(*descriptor, SG_IO, &header) < 0) {
    return {.system_error = errno};
  }
  response.host_status = static_cast<uint8_t>(header.host_status);
  response.driver_status = static_cast<uint8_t>(header.driver_status);
  response.status = header.status;
  response.sense.assign(sense.begin(), sense.begin() + header.sb_len_wr);
  response.residual_size = std::min<size_t>(std::max(header.resid, 0), data.size());
  if (!request.IsWrite()) {
    response.data_in.resize(data.size() - response.residual_size);
  }
  return response;
}

// SG_IO blocks and cannot be interrupted, so each command in flight has a detached thread. Threads
// are reused, and callers bound their number by bounding the commands.
class SgChannel final : public Channel {
 public:
  SgChannel(EventLoop& loop, const std::string& path_name, Duration timeout,
            std::shared_ptr<DeviceFile> claim)
      : state_(new State{.context = loop.GetContext(),
                         .timeout = timeout,
                         .claim = std::move(claim),
                         .file = DeviceFile("/dev/" + path_name, O_NONBLOCK)}) {}

  ~SgChannel() override {
    const std::lock_guard lock(state_->mutex);
    state_->is_closed = true;
    state_->has_work.notify_all();
  }

  void Submit(Request request, Callback callback) override {
    std::unique_lock lock(state_->mutex);
    state_->jobs.push_back({std::move(request), std::move(callback)});
    const bool needs_thread = state_->jobs.size() > state_->idle_thread_count;
    state_->idle_thread_count += needs_thread ? 1 : 0;
    lock.unlock();
    if (needs_thread) {
      std::thread(RunJobs, state_).detach();
    } else {
      state_->has_work.notify_one();
    }
  }

 private:
  struct Job {
    Request request;
    Callback callback;
  };

  struct State {
    asio::io_context& context;  // May be gone once `is_closed` is set.
    const Duration timeout;
    const std::shared_ptr<DeviceFile> claim;  // Held until the last command has returned.
    DeviceFile file;

    std::mutex mutex;
    std::condition_variable has_work;
    std::deque<Job> jobs;
    size_t idle_thread_count = 0;
    bool is_closed = false;  // Written only on the loop's thread, which reads it without `mutex`.
  };

  static void RunJobs(const std::shared_ptr<State>& state) {
    std::unique_lock lock(state->mutex);
    while (true) {
      state->has_work.wait(lock, [&] { return state->is_closed || !state->jobs.empty(); });
      if (state->is_closed) {
        return;
      }
      Job job = std::move(state->jobs.front());
      state->jobs.pop_front();
      --state->idle_thread_count;
      lock.unlock();
      Response response = ExecuteSgIo(state->file, job.request, state->timeout);
      lock.lock();
      ++state->idle_thread_count;
      if (!state->is_closed) {
        asio::post(state->context,
                   [weak_state = std::weak_ptr(state), callback = std::move(job.callback),
                    response = std::move(response)]() mutable {
                     if (const auto current = weak_state.lock(); current && !current->is_closed) {
                       callback(std::move(response));
                     }
                   });
      }
    }
  }

  const std::shared_ptr<State> state_;
};

// Returns the first line of a sysfs file, or "" if it cannot be read.
std::string ReadAttribute(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

size_t ReadNumericAttribute(const fs::path& path) {
  size_t value = 0;
  return absl::SimpleAtoi(ReadAttribute(path), &value) ? value : 0;
}

std::optional<PathInfo> DescribePath(const fs::path& directory) {
  const size_t queue_depth = ReadNumericAttribute(directory / "device/queue_depth");
  // Passthrough commands are not split, and each page of a buffer can take a segment.
  const size_t max_transfer_size =
      std::min(ReadNumericAttribute(directory / "queue/max_hw_sectors_kb") * 1024,
               ReadNumericAttribute(directory / "queue/max_segments") * kPageSize);
  if (queue_depth == 0 || max_transfer_size == 0) {
    return std::nullopt;
  }
  const std::string access_state = ReadAttribute(directory / "device/access_state");
  return PathInfo{.name = directory.filename(),
                  .queue_depth = queue_depth,
                  .max_transfer_size = max_transfer_size,
                  .is_optimized = access_state.empty() || access_state == "active/optimized"};
}

// A multipath map serves only to name its paths. SG_IO on the map itself goes to an arbitrary path
// and does not fail over, while registrations and lost commands are matters of one path.
class SgTransport final : public Transport {
 public:
  SgTransport(EventLoop& loop, const std::string& device_path, fs::path directory,
              bool is_multipath, Duration timeout)
      : loop_(loop),
        device_path_(device_path),
        directory_(std::move(directory)),
        is_multipath_(is_multipath),
        timeout_(timeout),
        claim_(std::make_shared<DeviceFile>(device_path, O_EXCL)) {}

  std::vector<PathInfo> ListPaths() override {
    std::vector<fs::path> directories;
    if (is_multipath_) {
      std::error_code error;
      for (fs::directory_iterator entry(directory_ / "slaves", error);
           !error && entry != fs::directory_iterator(); entry.increment(error)) {
        directories.push_back(entry->path());
      }
      std::ranges::sort(directories);
    } else {
      directories.push_back(directory_);
    }
    std::vector<PathInfo> paths;
    for (const fs::path& directory : directories) {
      if (std::optional<PathInfo> path = DescribePath(directory)) {
        paths.push_back(std::move(*path));
      }
    }
    return paths;
  }

  std::unique_ptr<Channel> OpenChannel(const std::string& path_name) override {
    return std::make_unique<SgChannel>(loop_, path_name, timeout_, claim_);
  }

  Status ClaimExclusiveUse() override {
    const Result<int> descriptor = claim_->Open();
    if (HasErrorCode(descriptor, EBUSY)) {
      return MakeError(EBUSY,
                       "{} is in use on this host, by a mount, mkfs, fsck or a device-mapper table",
                       device_path_);
    }
    if (!descriptor) {
      return MakeError(descriptor.error().code, "cannot open {}: {}", device_path_,
                       descriptor.error().ToString());
    }
    // The result does not matter: the kernel never retries a page that it failed to write.
    sync_file_range(*descriptor, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
    return {};
  }

 private:
  EventLoop& loop_;
  const std::string device_path_;
  const fs::path directory_;
  const bool is_multipath_;
  const Duration timeout_;
  const std::shared_ptr<DeviceFile> claim_;
};

}  // namespace

Result<std::unique_ptr<Transport>> OpenSgTransport(EventLoop& loop, const std::string& device_path,
                                                   Duration command_timeout) {
  struct stat attributes{};
  if (stat(device_path.c_str(), &attributes) != 0) {
    const int code = errno;
    return MakeError(code, "cannot open {}: {}", device_path, std::strerror(code));
  }
  if (!S_ISBLK(attributes.st_mode)) {
    return MakeError(ENODEV,
                     "{} is not a block device; DEVICE is a SCSI disk, a multipath map or "
                     "tcp://HOST:PORT",
                     device_path);
  }
  std::error_code error;
  const fs::path directory = fs::canonical(
      fmt::format("/sys/dev/block/{}:{}", major(attributes.st_rdev), minor(attributes.st_rdev)),
      error);
  // On a partition or a logical volume, SG_IO would address the whole disk beneath it.
  const bool is_multipath = ReadAttribute(directory / "dm/uuid").starts_with("mpath-");
  if (error || !(is_multipath || fs::exists(directory / "device/scsi_disk", error))) {
    return MakeError(ENODEV,
                     "{} is not a whole SCSI disk or a multipath map; partitions, logical volumes "
                     "and NVMe devices cannot carry COMPARE AND WRITE",
                     device_path);
  }
  return std::make_unique<SgTransport>(loop, device_path, directory, is_multipath, command_timeout);
}

}  // namespace diskbound::scsi
