// Virtual time, and the node processes that run in it. Everything follows from the seed.
//
//   World world(seed);
//   SimulatedLun lun(world, SectorStore(sector_count), LunOptions{});
//   SimulatedProcess& process = world.StartProcess(world.AddMachine());
//   SimulatedDevice device(lun, process, "node-0");
//   Filesystem filesystem(process, device, process, "node-0");  // a Runtime and a Host
//   Status status = world.Run(process, filesystem.Mount());
//   process.Crash();  // before `filesystem` and `device` are destroyed
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "node/api/host.h"
#include "testing/simulator/random.h"

namespace diskbound {

class SimulatedProcess;
class World;

struct SimulatedMachine {
  // Crashes the machine's processes and changes `boot_id`.
  void Reboot();

  uint64_t machine_id = 0;
  uint64_t boot_id = 1;
  // Local seconds per virtual second. A process keeps the rate that it started with.
  double clock_rate = 1;
  // May be changed at any time, which steps the wall clock.
  Duration wall_clock_offset{};
  std::vector<SimulatedProcess*> running_processes;
};

// The World owns every process until its own end, so references stay valid after a crash.
class SimulatedProcess final : public Runtime, public Host {
 public:
  SimulatedProcess(World& world, SimulatedMachine& machine, uint32_t process_id);
  ~SimulatedProcess() override { DestroyTasks(); }

  [[nodiscard]] Instant Now() const override;
  [[nodiscard]] int64_t GetWallTime() const override;
  void ObserveDeferredCommit(const DeferredCommit& commit) override;
  [[nodiscard]] ProcessIdentity GetIdentity() const override { return identity_; }
  [[nodiscard]] bool IsRunning(const ProcessIdentity& process) const override;

  // As SIGSTOP and SIGCONT: the clocks advance and commands in flight execute, but no task runs.
  void Pause() { is_paused_ = true; }
  void Resume();
  // Destroys the tasks for good. Commands in flight may still execute. Idempotent. Must not be
  // called from a task of this process, nor from a LUN interceptor: use World::Schedule there.
  void Crash();
  [[nodiscard]] bool IsPaused() const { return is_paused_; }
  [[nodiscard]] bool HasCrashed() const { return has_crashed_; }

  // Makes the World run this process's ready tasks. Required after a scheduled action or a task of
  // another process has spawned or woken one.
  void RequestRun();

 private:
  void RunTasks(Instant scheduled_time);

  World& world_;
  SimulatedMachine& machine_;
  ProcessIdentity identity_;
  double clock_rate_;
  Instant clock_origin_;
  std::optional<Instant> scheduled_time_;
  bool is_paused_ = false;
  bool has_crashed_ = false;
};

class World {
 public:
  explicit World(uint64_t seed) : random_(seed) {}
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  // The true time, which no node can read. Starts at 0.
  [[nodiscard]] Instant Now() const { return now_; }
  Random& GetRandom() { return random_; }

  // Gets each process's calls of Runtime::ObserveDeferredCommit, if it is set.
  std::function<void(const SimulatedProcess&, const DeferredCommit&)> deferred_commit_observer;

  SimulatedMachine& AddMachine();
  // To restart a node, start another process on the same machine, with or without a Reboot().
  SimulatedProcess& StartProcess(SimulatedMachine& machine);

  // Calls `action` after `delay`, outside any task. Actions due at one instant run in FIFO order.
  void Schedule(Duration delay, std::function<void()> action);

  // Advances time until `is_done`, which is evaluated after each event. Returns false on timeout.
  bool RunUntil(const std::function<bool()>& is_done, Duration timeout);
  void RunFor(Duration duration);

  // Spawns `task` on `process`. The returned value is set when the task finishes.
  template <typename T>
  std::shared_ptr<std::optional<T>> Start(SimulatedProcess& process, Task<T> task) {
    auto result = std::make_shared<std::optional<T>>();
    process.Spawn(StoreResult(std::move(task), result));
    process.RequestRun();
    return result;
  }
  std::shared_ptr<std::optional<bool>> Start(SimulatedProcess& process, Task<> task);

  // Advances time until `task` has finished on `process`, which must take under a virtual hour.
  template <typename T>
  auto Run(SimulatedProcess& process, Task<T> task) {
    const auto result = Start(process, std::move(task));
    CHECK(RunUntil([&] { return result->has_value(); }, std::chrono::hours(1)));
    return std::move(**result);
  }

 private:
  struct ScheduledAction {
    // Reversed, so that the heap's top is the earliest action.
    friend bool operator<(const ScheduledAction& left, const ScheduledAction& right) {
      return std::tie(right.time, right.order) < std::tie(left.time, left.order);
    }

    Instant time;
    uint64_t order;
    std::function<void()> action;
  };

  template <typename T>
  static Task<> StoreResult(Task<T> task, std::shared_ptr<std::optional<T>> result) {
    result->emplace(co_await task);
  }

  Random random_;
  Instant now_{};
  uint64_t action_count_ = 0;
  std::vector<ScheduledAction> actions_;
  std::deque<SimulatedMachine> machines_;
  std::deque<SimulatedProcess> processes_;
};

}  // namespace diskbound
