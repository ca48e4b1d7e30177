#include "device/bulk_thread_device.h"

#include <asio/post.hpp>

namespace diskbound {
namespace {

template <typename T>
struct Call {
  Task<T> task;
  Event is_done;
  std::optional<T> result;
};

template <typename T>
Task<> RunCall(EventLoop& caller, std::shared_ptr<Call<T>> call) {
  call->result = co_await call->task;
  asio::post(caller.GetContext(), [call = std::move(call)] { call->is_done.Set(); });
}

}  // namespace

Result<std::unique_ptr<BlockDevice>> BulkThreadDevice::Open(EventLoop& loop,
                                                            DeviceOptions options) {
  std::unique_ptr<BulkThreadDevice> device(new BulkThreadDevice(loop));
  ASSIGN_OR_RETURN(device->device_, loop.Run(OpenDevice(loop, options)));
  options.initiator_name += "/bulk";
  EventLoop& bulk_loop = device->bulk_loop_;
  ASSIGN_OR_RETURN(device->bulk_device_, bulk_loop.Run(OpenDevice(bulk_loop, options)));
  device->thread_ =
      std::thread([&self = *device] { self.bulk_loop_.Run(self.is_stopping_.Wait()); });
  return device;
}

BulkThreadDevice::~BulkThreadDevice() {
  if (thread_.joinable()) {
    asio::post(bulk_loop_.GetContext(), [this] { is_stopping_.Set(); });
    thread_.join();
  }
  bulk_loop_.DestroyTasks();
}

template <typename T>
Task<T> BulkThreadDevice::RunOnThread(Task<T> task) {
  const auto call = std::make_shared<Call<T>>(std::move(task), Event(loop_));
  asio::post(bulk_loop_.GetContext(), [this, call] { bulk_loop_.Spawn(RunCall(loop_, call)); });
  co_await call->is_done.Wait();
  co_return std::move(*call->result);
}

Task<IoStatus> BulkThreadDevice::Execute(Command command) {
  return command.priority == Priority::kData ? RunOnThread(bulk_device_->Execute(command))
                                             : device_->Execute(command);
}

Task<Status> BulkThreadDevice::Drain() {
  CO_RETURN_IF_ERROR(co_await RunOnThread(bulk_device_->Drain()));
  co_return co_await device_->Drain();
}

Task<Status> BulkThreadDevice::Register(uint64_t key) {
  CO_RETURN_IF_ERROR(co_await RunOnThread(bulk_device_->Register(key)));
  co_return co_await device_->Register(key);
}

}  // namespace diskbound
