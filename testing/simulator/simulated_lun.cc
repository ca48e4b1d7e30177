#include "testing/simulator/simulated_lun.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/coverage.h"

namespace diskbound {
namespace {

// A split command has at most one part more than this.
constexpr int kMaxCutCount = 3;

bool InjectFault(Random& random, double probability, const char* counter_name) {
  const bool is_injected = random.GenerateBool(probability);
  if (is_injected) {
    CountBranch(counter_name);
  }
  return is_injected;
}

}  // namespace

void SimulatedLun::Stall(Duration duration) {
  stall_end_ = std::max(stall_end_, world_.Now() + duration);
}

void SimulatedLun::StallInitiator(const std::string& initiator, Duration duration) {
  initiator_stall_ends_[initiator] = world_.Now() + duration;
}

void SimulatedLun::Crash(Duration downtime) {
  outage_end_ = std::max(outage_end_, world_.Now() + downtime);
  AbortRequests([](const Request&) { return true; });
}

void SimulatedLun::Disconnect(const std::string& initiator, Duration duration) {
  disconnection_ends_[initiator] = world_.Now() + duration;
}

void SimulatedLun::ReleaseHeldCommands() {
  for (const auto& [order, request] : requests_) {
    if (std::exchange(request->plan.is_held, false)) {
      ScheduleExecution(request, GenerateLatency());
    }
  }
}

void SimulatedLun::Heal() {
  options_.faults = {};
  stall_end_ = outage_end_ = {};
  disconnection_ends_.clear();
  initiator_stall_ends_.clear();
  for (const auto& [order, request] : requests_) {
    request->plan.is_held = false;
    request->plan.reply_delay = GenerateLatency();
    ScheduleExecution(request, GenerateLatency());
  }
}

Duration SimulatedLun::GenerateLatency() {
  return world_.GetRandom().GenerateDuration(options_.min_latency, options_.max_latency);
}

CommandPlan SimulatedLun::GeneratePlan(const Request& request) {
  Random& random = world_.GetRandom();
  const LunFaults& faults = options_.faults;
  CommandPlan plan = {.request_delay = GenerateLatency(), .reply_delay = GenerateLatency()};
  const auto disconnection = disconnection_ends_.find(request.initiator);
  if (world_.Now() < outage_end_ ||
      (disconnection != disconnection_ends_.end() && world_.Now() < disconnection->second)) {
    plan.is_request_lost = true;
    plan.reply_delay =
        random.GenerateDuration(options_.command_timeout / 64, options_.command_timeout);
    return plan;
  }
  if (InjectFault(random, faults.delay_probability, "fault.delayed_command")) {
    (random.GenerateBool(0.5) ? plan.request_delay : plan.reply_delay) =
        random.GenerateDuration(options_.max_latency, faults.max_delay);
  } else if (InjectFault(random, faults.late_execution_probability, "fault.late_execution")) {
    plan.is_abandoned_early = true;
    plan.request_delay = random.GenerateDuration(options_.max_latency, faults.max_delay);
  }
  plan.is_request_lost = InjectFault(random, faults.lost_request_probability, "fault.lost_request");
  plan.is_reply_lost = InjectFault(random, faults.lost_reply_probability, "fault.lost_reply");
  plan.is_admitted_early = options_.has_reservations && random.GenerateBool(0.5);
  if (request.data.size() > kSectorSize) {
    plan.is_split = random.GenerateBool(faults.split_probability);
    plan.is_torn = request.kind == Command::Kind::kWrite &&
                   InjectFault(random, faults.torn_write_probability, "fault.torn_write");
  }
  return plan;
}

void SimulatedLun::SplitIntoParts(Request& request) {
  Random& random = world_.GetRandom();
  const size_t sector_count = request.data.size() / kSectorSize;
  const bool is_split = request.plan.is_split || request.plan.is_torn;
  size_t offset = 0;
  for (int cut = 0; is_split && cut < kMaxCutCount && sector_count - offset > 1; ++cut) {
    const size_t count = random.GenerateBetween(1, sector_count - offset - 1);
    request.parts.emplace_back(offset, count);
    offset += count;
  }
  request.parts.emplace_back(offset, sector_count - offset);
  for (size_t index = 1; index < request.parts.size(); ++index) {
    std::swap(request.parts[index], request.parts[random.GenerateBelow(index + 1)]);
  }
  if (request.plan.is_torn && request.parts.size() > 1) {
    request.parts.resize(random.GenerateBetween(1, request.parts.size() - 1));
  }
}

Task<IoStatus> SimulatedLun::Submit(RequestPointer request) {
  CommandPlan& plan = request->plan;
  request->order = ++request_count_;
  plan = GeneratePlan(*request);
  if (!request->control) {
    request->id = ++command_count_;
    if (interceptor_) {
      interceptor_(*request, plan);
    }
  }
  SplitIntoParts(*request);
  request->has_started =
      plan.is_admitted_early && reservations_.GetKeys().contains(request->initiator);

  WaitQueue queue(*request->process);
  request->sender = &queue;
  const absl::Cleanup detach = [&] { request->sender = nullptr; };
  if (plan.is_request_lost || plan.is_abandoned_early) {
    SendReply(request, IoStatus::kUnknown);
  }
  if (!plan.is_request_lost) {
    requests_.emplace(request->order, request);
    if (!plan.is_held) {
      ScheduleExecution(request, plan.request_delay);
    }
  }
  const bool has_reply = co_await queue.WaitFor(options_.command_timeout);
  const IoStatus status = has_reply ? request->status : IoStatus::kUnknown;
  // The contract lets only reads, writes and compare-and-writes take effect after their failure.
  if (request->control) {
    requests_.erase(request->order);
  }
  if (status == plan.refusal_status && refusal_observer_) {
    refusal_observer_(*request, plan);
  }
  co_return status;
}

void SimulatedLun::ScheduleExecution(const RequestPointer& request, Duration delay) {
  world_.Schedule(delay, [this, request] { ExecuteNextPart(request); });
}

void SimulatedLun::ExecuteNextPart(const RequestPointer& request) {
  if (!requests_.contains(request->order)) {
    return;
  }
  if (const Instant end = std::max(stall_end_, initiator_stall_ends_[request->initiator]);
      world_.Now() < end) {
    ScheduleExecution(request, end - world_.Now() + GenerateLatency());
    return;
  }
  if (request->parts.size() == 1) {
    requests_.erase(request->order);
  }
  const IoStatus status = ApplyNextPart(*request);
  if (status == IoStatus::kOk && !request->parts.empty()) {
    ScheduleExecution(request, GenerateLatency());
    return;
  }
  requests_.erase(request->order);
  const bool is_unknown = request->plan.is_reply_lost || request->plan.is_torn;
  SendReply(request, is_unknown ? IoStatus::kUnknown : status);
}

IoStatus SimulatedLun::ApplyNextPart(Request& request) {
  const auto [offset, count] = request.parts.back();
  request.parts.pop_back();
  if (request.control) {
    request.control_status = request.control();
    return IoStatus::kOk;
  }
  if (request.plan.is_refused || !store_.ContainsRange(request.sector, request.data.size())) {
    return request.plan.refusal_status;
  }
  const std::span bytes =
      std::span(request.data).subspan(offset * kSectorSize, count * kSectorSize);
  if (request.kind == Command::Kind::kRead) {
    store_.Read(request.sector + offset, bytes);
    return IoStatus::kOk;
  }
  // As on an array, the registration is checked only when the command starts.
  if (!std::exchange(request.has_started, true) && !reservations_.MayWrite(request.initiator)) {
    CountBranch("device.reservation_conflict");
    return IoStatus::kReservationConflict;
  }
  if (request.kind == Command::Kind::kCompareAndWrite &&
      !std::ranges::equal(store_.ReadSector(request.sector), request.expected)) {
    return IoStatus::kMiscompare;
  }
  if (request.sender == nullptr) {
    CountBranch("device.write_executed_after_unknown_or_crash");
  }
  if (write_observer_) {
    write_observer_(request, request.sector + offset, bytes);
  }
  store_.Write(request.sector + offset, bytes);
  return IoStatus::kOk;
}

void SimulatedLun::SendReply(const RequestPointer& request, IoStatus status) {
  world_.Schedule(request->plan.reply_delay, [request, status] {
    if (WaitQueue* const sender = std::exchange(request->sender, nullptr)) {
      request->status = status;
      sender->NotifyOne();
      request->process->RequestRun();
    }
  });
}

void SimulatedLun::AbortRequests(const std::function<bool(const Request&)>& is_selected) {
  std::vector<RequestPointer> selected;
  for (const auto& [order, request] : requests_) {
    if (is_selected(*request)) {
      selected.push_back(request);
    }
  }
  for (const RequestPointer& request : selected) {
    requests_.erase(request->order);
    while (!request->control && !request->parts.empty() && world_.GetRandom().GenerateBool(0.5) &&
           ApplyNextPart(*request) == IoStatus::kOk) {
    }
    SendReply(request, IoStatus::kUnknown);
  }
}

Result<bool> SimulatedLun::Preempt(const std::string& initiator, uint64_t victim_key) {
  ASSIGN_OR_RETURN(const std::vector<std::string> victims,
                   reservations_.Preempt(initiator, victim_key));
  for (const auto& [order, request] : requests_) {
    if (!request->control && std::ranges::count(victims, request->initiator) > 0) {
      pending_aborts_[victim_key].insert(order);
    }
  }
  return !victims.empty();
}

// Commands that have been admitted may still execute while they are aborted.
void SimulatedLun::FinishAbort(uint64_t victim_key) {
  const std::set<uint64_t>& orders = pending_aborts_[victim_key];
  AbortRequests([&](const Request& request) { return orders.contains(request.order); });
  pending_aborts_.erase(victim_key);
}

}  // namespace diskbound
