// A further thread with its own event loop and its own connection to the LUN.
#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "base/event_loop.h"
#include "base/synchronization.h"
#include "tools/fsck/fsck.h"

namespace diskbound {

class WorkerThread {
 public:
  using DeviceOpener = std::function<Task<Result<std::unique_ptr<BlockDevice>>>(EventLoop&)>;

  // `owner` is the loop on which the check runs.
  static Result<std::unique_ptr<WorkerThread>> Start(EventLoop& owner,
                                                     const DeviceOpener& open_device);
  ~WorkerThread();

  // A task that the worker runs must not be cancelled.
  CheckWorker GetCheckWorker() {
    return {loop_, *device_, std::bind_front(&WorkerThread::Run, this)};
  }

 private:
  explicit WorkerThread(EventLoop& owner) : owner_(owner) {}
  Task<Status> Run(Task<Status> task);
  Task<> RunAndNotify(Task<Status> task, Status& status, Event& is_finished);

  EventLoop& owner_;
  EventLoop loop_;
  std::unique_ptr<BlockDevice> device_;
  Event is_stopped_{loop_};
  std::thread thread_;
};

}  // namespace diskbound
