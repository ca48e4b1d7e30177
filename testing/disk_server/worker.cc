#include "testing/disk_server/worker.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>

#include "testing/cpu_affinity/cpu_affinity.h"

namespace diskbound::disk_server {
namespace {

Instant GetStallEnd(const Request& request) {
  Instant end{};
  for (const auto& fault : request.faults) {
    end = std::max(end, fault->rule.stall ? fault->end_time.load() : Instant::zero());
  }
  return end;
}

void QueueReply(std::unique_ptr<Request> request) {
  auto& connection = static_cast<Connection&>(*request->session);
  connection.QueueReply(std::move(request));
}

}  // namespace

Worker::Worker(ServerState& state, std::optional<int> cpu)
    : state_(state),
      cpu_(cpu),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  Watch(EPOLL_CTL_ADD, wake_event_, EPOLLIN, nullptr);
}

void Worker::Stop() {
  is_stopping_ = true;
  Wake();
  thread_ = {};
}

void Worker::Wake() { eventfd_write(wake_event_.GetDescriptor(), 1); }

void Worker::NotifyCommit() {
  if (is_awaiting_commit_) {
    Wake();
  }
}

void Worker::PostSocket(File socket) {
  const std::lock_guard lock(inbox_mutex_);
  posted_sockets_.push_back(std::move(socket));
  Wake();
}

void Worker::PostExecutedRequest(std::unique_ptr<Request> request) {
  const std::lock_guard lock(inbox_mutex_);
  posted_requests_.push_back(std::move(request));
  Wake();
}

void Worker::Watch(int operation, const File& file, uint32_t events, Connection* connection) {
  epoll_event event{.events = events, .data = {.ptr = connection}};
  if (epoll_ctl(epoll_.GetDescriptor(), operation, file.GetDescriptor(), &event) != 0) {
    ExitOnError(MakeError(errno, "epoll_ctl failed: {}", std::generic_category().message(errno)));
  }
}

void Worker::ScheduleFlush(std::shared_ptr<Connection> connection) {
  connections_to_flush_.push_back(std::move(connection));
}

void Worker::Run() {
  if (cpu_) {
    ExitOnError(SetAllowedCpus({*cpu_}));
  }
  // The default slack of 50 us would add a quarter to a latency of 200 us.
  prctl(PR_SET_TIMERSLACK, 1);
  while (!is_stopping_) {
    WaitForWork();
    ExecuteDueRequests();
    ReplyToDurableRequests();
    FlushConnections();
  }
  for (const auto& connection : connections_) {
    connection->Close();
  }
}

void Worker::WaitForWork() {
  const Instant deadline = timed_requests_.empty()
                               ? next_sweep_time_
                               : std::min(next_sweep_time_, timed_requests_.front().due_time);
  const auto get_timeout = [&] { return std::max(deadline - GetMonotonicTime(), Duration()); };
  const auto block = [&] { PollSockets(get_timeout()); };
  // Polling helps only a thread that shares its CPU with the nodes that it serves.
  if (cpu_) {
    poller_.WaitForEvent(get_timeout(), [this] { return PollSockets(Duration()); }, block);
  } else {
    block();
  }
  if (next_sweep_time_ != Instant::max() && next_sweep_time_ <= GetMonotonicTime()) {
    Sweep(GetMonotonicTime());
  }
}

bool Worker::PollSockets(Duration timeout) {
  const timespec time{timeout.count() / std::nano::den, timeout.count() % std::nano::den};
  std::array<epoll_event, 64> events;
  const int event_count =
      epoll_pwait2(epoll_.GetDescriptor(), events.data(), events.size(), &time, nullptr);
  if (event_count < 0 && errno != EINTR) {
    ExitOnError(
        MakeError(errno, "epoll_pwait2 failed: {}", std::generic_category().message(errno)));
  }
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    auto* connection = static_cast<Connection*>(event.data.ptr);
    if (connection == nullptr) {
      ReadInbox();
      continue;
    }
    if ((event.events & EPOLLOUT) != 0) {
      connection->Flush();
    }
    if ((event.events & ~EPOLLOUT) != 0) {
      connection->Receive();
    }
  }
  return event_count > 0;
}

void Worker::ReadInbox() {
  eventfd_t count = 0;
  eventfd_read(wake_event_.GetDescriptor(), &count);
  std::unique_lock lock(inbox_mutex_);
  std::vector<File> sockets = std::exchange(posted_sockets_, {});
  std::vector<std::unique_ptr<Request>> requests = std::exchange(posted_requests_, {});
  lock.unlock();
  for (File& socket : sockets) {
    connections_.emplace_back(std::make_shared<Connection>(*this, std::move(socket)))->Start();
  }
  for (std::unique_ptr<Request>& request : requests) {
    ReplyWhenDurable(std::move(request));
  }
  ScheduleSweep();
}

void Worker::Submit(std::unique_ptr<Request> request, Duration time_in_socket) {
  const Instant now = GetMonotonicTime();
  state_.faults.MatchRules(*request, now);
  if (HasFault(*request, &FaultRule::hold)) {
    state_.faults.Hold(std::move(request));
  } else {
    Schedule(std::move(request), now - time_in_socket);
  }
}

void Worker::Schedule(std::unique_ptr<Request> request, Instant arrival) {
  if (const Instant stall_end = GetStallEnd(*request); stall_end > arrival) {
    next_sweep_time_ = std::min(next_sweep_time_, stall_end);
    stalled_requests_.push_back(std::move(request));
    return;
  }
  const size_t size = request->GetData().size();
  const bool is_compare_and_write = request->command.opcode == wire::Opcode::kCompareAndWrite;
  request->schedule = state_.queue.Enqueue(arrival, size, is_compare_and_write);
  Instant departure = request->schedule.departure;
  Duration latency = state_.latency;
  for (const auto& fault : request->faults) {
    departure =
        std::max(departure, fault->queue.Enqueue(arrival, size, is_compare_and_write).departure);
    latency += Duration(fault->rule.latency_ns + random_() % (fault->rule.jitter_ns + 1));
    latency = std::min(latency, kMaxFaultDuration);
  }
  timed_requests_.push_back({departure + latency, ++arrival_count_, std::move(request)});
  std::push_heap(timed_requests_.begin(), timed_requests_.end());
}

void Worker::ExecuteDueRequests() {
  const Instant now = GetMonotonicTime();
  while (!timed_requests_.empty() && timed_requests_.front().due_time <= now) {
    std::pop_heap(timed_requests_.begin(), timed_requests_.end());
    std::unique_ptr<Request> request = std::move(timed_requests_.back().request);
    timed_requests_.pop_back();
    state_.lun->Execute(*request);
    ReplyWhenDurable(std::move(request));
  }
}

void Worker::ReplyWhenDurable(std::unique_ptr<Request> request) {
  const WriteSequence sequence = request->required_sequence;
  if (sequence == 0) {
    QueueReply(std::move(request));
  } else {
    is_awaiting_commit_ = true;
    undurable_requests_.emplace(sequence, std::move(request));
  }
}

void Worker::ReplyToDurableRequests() {
  while (!undurable_requests_.empty() &&
         undurable_requests_.begin()->first <= state_.lun->GetDurableSequence()) {
    QueueReply(std::move(undurable_requests_.extract(undurable_requests_.begin()).mapped()));
    is_awaiting_commit_ = !undurable_requests_.empty();
  }
}

void Worker::FlushConnections() {
  for (const auto& connection : connections_to_flush_) {
    connection->Flush();
  }
  connections_to_flush_.clear();
}

// Handles everything that is rare: ended connections, login timeouts and ended stalls.
void Worker::Sweep(Instant now) {
  for (const auto& connection : connections_) {
    if (IsSuperseded(*connection) || connection->GetLoginDeadline() <= now) {
      connection->Close();
    }
  }
  std::erase_if(connections_, [](const auto& connection) { return !connection->IsOpen(); });
  next_sweep_time_ = Instant::max();
  for (const auto& connection : connections_) {
    next_sweep_time_ = std::min(next_sweep_time_, connection->GetLoginDeadline());
  }
  for (std::unique_ptr<Request>& request : std::exchange(stalled_requests_, {})) {
    Schedule(std::move(request), now);
  }
}

}  // namespace diskbound::disk_server
