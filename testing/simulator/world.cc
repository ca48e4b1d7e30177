#include "testing/simulator/world.h"

#include <algorithm>
#include <cmath>

namespace diskbound {
namespace {

constexpr Duration kInitialWallTime = std::chrono::seconds(1'800'000'000);

Task<bool> ReturnTrueAfter(Task<> task) {
  co_await task;
  co_return true;
}

}  // namespace

void SimulatedMachine::Reboot() {
  while (!running_processes.empty()) {
    running_processes.back()->Crash();
  }
  ++boot_id;
}

SimulatedProcess::SimulatedProcess(World& world, SimulatedMachine& machine, uint32_t process_id)
    : Runtime(world.GetRandom().Generate()),
      world_(world),
      machine_(machine),
      identity_{machine.machine_id, machine.boot_id, process_id,
                static_cast<uint64_t>(world.Now().count()) + 1},
      clock_rate_(machine.clock_rate),
      clock_origin_(world.GetRandom().GenerateLogarithmic(1, uint64_t{1} << 50)) {
  machine.running_processes.push_back(this);
}

Instant SimulatedProcess::Now() const {
  return clock_origin_ + std::chrono::duration_cast<Duration>(world_.Now() * clock_rate_);
}

void SimulatedProcess::ObserveDeferredCommit(const DeferredCommit& commit) {
  if (world_.deferred_commit_observer) {
    world_.deferred_commit_observer(*this, commit);
  }
}

int64_t SimulatedProcess::GetWallTime() const {
  return (kInitialWallTime + machine_.wall_clock_offset + Now() - clock_origin_).count();
}

bool SimulatedProcess::IsRunning(const ProcessIdentity& process) const {
  return std::ranges::any_of(machine_.running_processes, [&](const SimulatedProcess* other) {
    return other->identity_ == process;
  });
}

void SimulatedProcess::Resume() {
  is_paused_ = false;
  RequestRun();
}

void SimulatedProcess::Crash() {
  has_crashed_ = true;
  std::erase(machine_.running_processes, this);
  DestroyTasks();
}

void SimulatedProcess::RequestRun() {
  const std::optional<Instant> deadline = GetNextDeadline();
  if (!deadline || is_paused_ || has_crashed_) {
    return;
  }
  // Rounding can make the run 1 ns early; it then requests another.
  const Duration delay = std::chrono::ceil<Duration>(
      std::clamp<Duration>(*deadline - Now(), Duration(0), std::chrono::hours(24)) / clock_rate_);
  const Instant time = world_.Now() + delay;
  if (!scheduled_time_ || time < *scheduled_time_) {
    scheduled_time_ = time;
    world_.Schedule(delay, [this, time] { RunTasks(time); });
  }
}

void SimulatedProcess::RunTasks(Instant scheduled_time) {
  if (scheduled_time_ != scheduled_time) {
    return;
  }
  if (!is_paused_ && !has_crashed_) {
    RunReady();
  }
  scheduled_time_.reset();
  RequestRun();
}

SimulatedMachine& World::AddMachine() {
  return machines_.emplace_back(SimulatedMachine{.machine_id = machines_.size() + 1});
}

SimulatedProcess& World::StartProcess(SimulatedMachine& machine) {
  return processes_.emplace_back(*this, machine, processes_.size() + 1);
}

void World::Schedule(Duration delay, std::function<void()> action) {
  CHECK(delay >= Duration(0));
  actions_.push_back({now_ + delay, ++action_count_, std::move(action)});
  std::push_heap(actions_.begin(), actions_.end());
}

bool World::RunUntil(const std::function<bool()>& is_done, Duration timeout) {
  for (const SimulatedMachine& machine : machines_) {
    for (SimulatedProcess* process : machine.running_processes) {
      process->RequestRun();
    }
  }
  const Instant deadline = now_ + timeout;
  while (!is_done()) {
    if (actions_.empty() || actions_.front().time > deadline) {
      now_ = deadline;
      return false;
    }
    std::pop_heap(actions_.begin(), actions_.end());
    const ScheduledAction next = std::move(actions_.back());
    actions_.pop_back();
    now_ = next.time;
    next.action();
  }
  return true;
}

void World::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

std::shared_ptr<std::optional<bool>> World::Start(SimulatedProcess& process, Task<> task) {
  return Start(process, ReturnTrueAfter(std::move(task)));
}

}  // namespace diskbound
