// Moves the socket I/O of bulk data to a second event loop.
#pragma once

#include <thread>

#include "device/open_device.h"
#include "runtime/synchronization.h"

namespace diskbound {

// Sends Priority::kData commands through a second connection, which a thread of its own serves.
// Like a second path, that connection is drained and registered along with the first.
class BulkThreadDevice final : public BlockDevice {
 public:
  static Result<std::unique_ptr<BlockDevice>> Open(EventLoop& loop, DeviceOptions options);
  ~BulkThreadDevice() override;

  [[nodiscard]] uint64_t GetSectorCount() const override { return device_->GetSectorCount(); }
  Task<IoStatus> Execute(Command command) override;
  Task<Status> Drain() override;
  [[nodiscard]] bool HasReservations() const override { return device_->HasReservations(); }
  Task<Status> Register(uint64_t key) override;
  Task<Status> PreemptAndAbort(uint64_t key) override { return device_->PreemptAndAbort(key); }

 private:
  explicit BulkThreadDevice(EventLoop& loop) : loop_(loop) {}

  // `task` must not have started.
  template <typename T>
  Task<T> RunOnThread(Task<T> task);

  EventLoop& loop_;
  std::unique_ptr<BlockDevice> device_;
  EventLoop bulk_loop_;
  std::unique_ptr<BlockDevice> bulk_device_;
  Event is_stopping_{bulk_loop_};
  std::thread thread_;
};

}  // namespace diskbound
