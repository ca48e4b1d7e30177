// One thread of the disk server, which serves its connections' commands from arrival to reply.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "base/busy_poller.h"
#include "testing/disk_server/connection.h"
#include "testing/disk_server/request_pool.h"
#include "testing/disk_server/server_state.h"

namespace diskbound::disk_server {

// A command takes effect when its queueing time and its latency have passed, just before its reply.
class Worker {
 public:
  // With `cpu`, the thread runs only on that CPU.
  Worker(ServerState& state, std::optional<int> cpu);

  // Any thread may call these.
  [[nodiscard]] std::optional<int> GetCpu() const { return cpu_; }
  void Start() { thread_ = std::jthread(&Worker::Run, this); }
  void Stop();
  void Wake();
  void NotifyCommit();
  void PostSocket(File socket);
  void PostExecutedRequest(std::unique_ptr<Request> request);

  // For this worker's connections.
  ServerState& GetState() { return state_; }
  RequestPool& GetPool() { return pool_; }
  void Watch(int operation, const File& file, uint32_t events, Connection* connection);
  // The command's latency includes `time_in_socket`, so the wakeup of this thread adds nothing.
  void Submit(std::unique_ptr<Request> request, Duration time_in_socket);
  void ScheduleFlush(std::shared_ptr<Connection> connection);
  void ScheduleSweep() { next_sweep_time_ = Instant::zero(); }

 private:
  struct TimedRequest {
    // The order of a min-heap.
    bool operator<(const TimedRequest& other) const {
      return std::tie(due_time, arrival_index) > std::tie(other.due_time, other.arrival_index);
    }

    Instant due_time;
    uint64_t arrival_index;
    std::unique_ptr<Request> request;
  };

  void Run();
  void WaitForWork();
  // Handles the events that arrive within `timeout`, and returns whether there was one.
  bool PollSockets(Duration timeout);
  void ReadInbox();
  void Schedule(std::unique_ptr<Request> request, Instant arrival);
  void ExecuteDueRequests();
  void ReplyWhenDurable(std::unique_ptr<Request> request);
  void ReplyToDurableRequests();
  void FlushConnections();
  void Sweep(Instant now);

  ServerState& state_;
  const std::optional<int> cpu_;
  File epoll_;
  File wake_event_;
  BusyPoller poller_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_awaiting_commit_ = false;

  std::mutex inbox_mutex_;
  std::vector<File> posted_sockets_;
  std::vector<std::unique_ptr<Request>> posted_requests_;

  RequestPool pool_;
  std::mt19937_64 random_{GenerateNonce()};
  std::vector<std::shared_ptr<Connection>> connections_;
  std::vector<std::shared_ptr<Connection>> connections_to_flush_;
  std::vector<std::unique_ptr<Request>> stalled_requests_;
  std::vector<TimedRequest> timed_requests_;
  std::multimap<WriteSequence, std::unique_ptr<Request>> undurable_requests_;
  uint64_t arrival_count_ = 0;
  Instant next_sweep_time_ = Instant::max();
  std::jthread thread_;
};

}  // namespace diskbound::disk_server
