// Random faults. The seed picks which kinds occur, so that no kind hides the others.
#pragma once

#include "testing/simulator/refusal_injector.h"
#include "testing/simulator/workload.h"

namespace diskbound {

// Faults start after a random number of commands from the start of a phase or of a takeover, and
// mostly hit the sender of that command, so they fall inside operations and recoveries.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, Workload& workload);

  // Injects nothing more, and starts no more nodes.
  void Stop() { is_stopped_ = true; }

 private:
  enum class Fault : uint8_t {
    kCrash,
    kPause,
    kHeartbeatDelay,
    kWriteDelay,
    kWriteDelayThenCrash,
    kNodeStall,
    kMediumError,
    kReadDelay,
    kDisconnection,
    kClusterCrash,
    kStall,
    kDeviceCrash,
    kClockStep,
    kRemount,
    kFullThinPool,
    kLongOutage,
    kCount,
  };
  struct Trigger {
    Fault fault;
    uint64_t remaining_command_count;
    // Counts only this process's commands, if it is set.
    const SimulatedProcess* process = nullptr;
  };

  void EnableCommandFaults();
  void InterceptCommand(const LunCommand& command, CommandPlan& plan);
  void AddRecovererTrigger(const SimulatedProcess& recoverer);
  void InjectFault(Fault fault, size_t node_index);
  void CrashNode(size_t node_index);
  Duration GenerateFaultDuration();
  void Schedule(Duration delay, std::function<void()> action);

  SimulatedCluster& cluster_;
  Workload& workload_;
  World& world_;
  Random random_;
  RefusalInjector refusals_{cluster_, random_};
  std::vector<Fault> enabled_faults_;
  std::vector<Trigger> triggers_;
  int remaining_recoverer_fault_count_ = 0;
  // By node: until when its heartbeats, or some of its other writes or reads, stay queued.
  std::vector<Instant> heartbeat_delay_ends_;
  std::vector<Instant> write_delay_ends_;
  std::vector<Instant> read_delay_ends_;
  bool is_stopped_ = false;
};

}  // namespace diskbound
