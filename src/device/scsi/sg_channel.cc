#include "device/scsi/sg_channel.h"

#include <fcntl.h>
#include <scsi/sg.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>
#include <condition_variable>
#include <deque>
#include <thread>

#include "device/scsi/nexus_error_counter.h"

namespace diskbound::scsi {
namespace {

constexpr size_t kSenseBufferSize = 96;         // Linux's SCSI_SENSE_BUFFERSIZE.
constexpr int kResetWithoutEscalation = 0x100;  // Linux's SG_SCSI_RESET_NO_ESCALATE.

Response ExecuteSgIo(DeviceFile& file, Request& request, Duration timeout) {
  const Result<int> descriptor = file.Open();
  if (!descriptor) {
    return {.system_error = descriptor.error().code};
  }
  if (request.is_lun_reset) {
    int function = SG_SCSI_RESET_DEVICE | kResetWithoutEscalation;
    return {.system_error = ioctl(*descriptor, SG_SCSI_RESET, &function) < 0 ? errno : 0};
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
            std::shared_ptr<DeviceFile> exclusive_file)
      : state_(new State{
            .context = loop.GetContext(),
            .timeout = timeout,
            .exclusive_file = std::move(exclusive_file),
            .file = DeviceFile("/dev/" + path_name, O_NONBLOCK),
            .error_counter = NexusErrorCounter("/sys/block/" + path_name + "/device/..")}) {}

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
    const std::shared_ptr<DeviceFile> exclusive_file;
    DeviceFile file;
    NexusErrorCounter error_counter;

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
      response.nexus_error_count = state->error_counter.ReadCount();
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

}  // namespace

DeviceFile::~DeviceFile() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

Result<int> DeviceFile::Open() {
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

std::unique_ptr<Channel> CreateSgChannel(EventLoop& loop, const std::string& path_name,
                                         Duration timeout,
                                         std::shared_ptr<DeviceFile> exclusive_file) {
  return std::make_unique<SgChannel>(loop, path_name, timeout, std::move(exclusive_file));
}

}  // namespace diskbound::scsi
