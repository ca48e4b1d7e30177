#include "node/keys/request_server.h"

#include "base/coverage.h"

namespace diskbound {

RequestServer::RequestServer(Session& session, RecordAddress address, RecallHandler handler)
    : session_(session),
      handler_(std::move(handler)),
      sector_(session, address),
      wakeup_(session.GetVolume().GetRuntime()) {}

void RequestServer::StartPoll() {
  is_poll_due_ = true;
  wakeup_.NotifyAll();
}

bool RequestServer::HasServedRequest() const {
  return std::ranges::any_of(
      states_, [](const auto& entry) { return *entry.second == ServiceState::kServed; });
}

Task<> RequestServer::Run(std::function<Duration()> get_idle_interval) {
  // A recall waits for a poll for at most this fraction of the time since the previous one.
  constexpr int kIdleTimeDivisor = 16;
  const Volume& volume = session_.GetVolume();
  Runtime& runtime = volume.GetRuntime();
  for (Instant poll_time = runtime.Now(); !session_.IsRevoked();) {
    Duration interval = get_idle_interval();
    if (request_time_) {
      interval = std::min(interval, std::max(volume.GetLatency() * 2,
                                             (poll_time - *request_time_) / kIdleTimeDivisor));
    }
    // The next poll repeats a step that failed.
    if (sector_.HasImage() && HasServedRequest()) {
      std::ignore = co_await RemoveServedRequests();
    } else if (std::exchange(is_poll_due_, false) || runtime.Now() >= poll_time + interval) {
      std::ignore = co_await Poll();
      poll_time = runtime.Now();
    } else {
      co_await wakeup_.WaitFor(poll_time + interval - runtime.Now());
    }
  }
}

Task<Status> RequestServer::Poll() {
  CO_RETURN_IF_ERROR(co_await sector_.Read());
  Runtime& runtime = session_.GetVolume().GetRuntime();
  const std::optional<RequestList> list = sector_.Decode<RequestList>();
  auto previous_states = std::exchange(states_, {});
  if (!list) {
    CountBranch("keys.request_list_repaired");
    CO_RETURN_IF_ERROR(co_await sector_.Replace(EncodeBody(RequestList())));
    co_return Status();
  }
  if (list->holder != session_.GetIncarnation()) {
    co_return Status();
  }
  for (const RecallRequest& request : list->requests) {
    if (request.key.kind != KeyKind::kWriteLock) {
      request_time_ = runtime.Now();
    }
    std::shared_ptr<ServiceState>& state = states_[request] = previous_states[request];
    if (!state || *state == ServiceState::kFailed) {
      state = std::make_shared<ServiceState>(ServiceState::kRunning);
      session_.GetChannel().GetTasks().Spawn(ServeRequest(shared_from_this(), request.key, state));
    }
  }
  co_return Status();
}

Task<Status> RequestServer::RemoveServedRequests() {
  RequestList list = sector_.Decode<RequestList>().value();
  // Removing a request for another incarnation would acknowledge its recall.
  CHECK(list.holder == session_.GetIncarnation());
  const auto is_served = [&](const RecallRequest& request) {
    return *states_.at(request) == ServiceState::kServed;
  };
  std::erase_if(list.requests, is_served);
  CO_ASSIGN_OR_RETURN(const bool is_swapped, co_await sector_.Replace(EncodeBody(list)));
  if (is_swapped) {
    std::erase_if(states_, [&](const auto& entry) {
      return std::ranges::count(list.requests, entry.first) == 0;
    });
  }
  is_poll_due_ = is_poll_due_ || !is_swapped;
  co_return Status();
}

Task<> RequestServer::ServeRequest(std::shared_ptr<RequestServer> server, Key key,
                                   std::shared_ptr<ServiceState> state) {
  const Status status = co_await server->handler_(server->session_, key);
  CHECK(*state == ServiceState::kRunning);
  *state = status ? ServiceState::kServed : ServiceState::kFailed;
  server->wakeup_.NotifyAll();
}

}  // namespace diskbound
