#include "tools/fsck/worker_thread.h"

#include <asio/post.hpp>

namespace diskbound {

Result<std::unique_ptr<WorkerThread>> WorkerThread::Start(EventLoop& owner,
                                                          const DeviceOpener& open_device) {
  std::unique_ptr<WorkerThread> worker(new WorkerThread(owner));
  ASSIGN_OR_RETURN(worker->device_, worker->loop_.Run(open_device(worker->loop_)));
  worker->thread_ = std::thread([&self = *worker] {
    self.loop_.Run(self.is_stopped_.Wait());
    self.loop_.DestroyTasks();
  });
  return worker;
}

WorkerThread::~WorkerThread() {
  if (thread_.joinable()) {
    asio::post(loop_.GetContext(), [this] { is_stopped_.Set(); });
    thread_.join();
  }
}

Task<> WorkerThread::RunAndNotify(Task<Status> task, Status& status, Event& is_finished) {
  // The temporary ends the task's frame before the owner may destroy what it refers to.
  status = co_await Task<Status>(std::move(task));
  asio::post(owner_.GetContext(), [&is_finished] { is_finished.Set(); });
}

Task<Status> WorkerThread::Run(Task<Status> task) {
  Status status;
  Event is_finished(owner_);
  asio::post(loop_.GetContext(),
             [&] { loop_.Spawn(RunAndNotify(std::move(task), status, is_finished)); });
  co_await is_finished.Wait();
  co_return status;
}

}  // namespace diskbound
