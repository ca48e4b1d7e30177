#include "testing/simulator/fault_injector.h"

#include "base/coverage.h"
#include "testing/simulator/trace.h"

namespace diskbound {
namespace {

// In the order of FaultInjector::Fault.
constexpr std::array kFaultNames = {"fault.crash",
                                    "fault.pause",
                                    "fault.heartbeat_delay",
                                    "fault.write_delay",
                                    "fault.write_delay_then_crash",
                                    "fault.node_stall",
                                    "fault.medium_error",
                                    "fault.read_delay",
                                    "fault.disconnection",
                                    "fault.cluster_crash",
                                    "fault.stall",
                                    "fault.device_crash",
                                    "fault.clock_step",
                                    "fault.remount",
                                    "fault.full_thin_pool",
                                    "fault.long_outage"};

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, Workload& workload)
    : cluster_(cluster),
      workload_(workload),
      world_(cluster.GetWorld()),
      random_(world_.GetRandom().Generate()),
      heartbeat_delay_ends_(cluster.GetNodeCount()),
      write_delay_ends_(cluster.GetNodeCount()),
      read_delay_ends_(cluster.GetNodeCount()) {
  // Some runs have no faults, and then no error is tolerated.
  if (random_.GenerateBool(0.1)) {
    CountBranch("run.without_faults");
    return;
  }
  while (enabled_faults_.empty()) {
    for (uint8_t fault = 0; fault < static_cast<uint8_t>(Fault::kCount); ++fault) {
      if (random_.GenerateBool(static_cast<Fault>(fault) <= Fault::kReadDelay ? 0.5 : 0.2)) {
        enabled_faults_.push_back(static_cast<Fault>(fault));
      }
    }
  }
  for (size_t count = random_.GenerateBetween(1, 8); count > 0; --count) {
    Schedule(random_.ChooseElement(workload.GetPhaseStarts()) - world_.Now(), [this] {
      triggers_.push_back(
          {random_.ChooseElement(enabled_faults_), random_.GenerateLogarithmic(4, 300)});
    });
  }
  remaining_recoverer_fault_count_ = random_.ChooseValue({0, 1, 3});
  if (random_.GenerateBool(0.5)) {
    Schedule(random_.ChooseElement(workload.GetPhaseStarts()) - world_.Now(),
             [this] { EnableCommandFaults(); });
  }
  cluster.GetHooks().intercept_command = std::bind_front(&FaultInjector::InterceptCommand, this);
  cluster.GetHooks().on_takeover = std::bind_front(&FaultInjector::AddRecovererTrigger, this);
}

void FaultInjector::Schedule(Duration delay, std::function<void()> action) {
  world_.Schedule(delay, [this, action = std::move(action)] {
    if (!is_stopped_) {
      action();
    }
  });
}

void FaultInjector::EnableCommandFaults() {
  const auto generate_probability = [&] {
    return random_.ChooseValue({0.0, 0.0, 0.002, 0.02, 0.1});
  };
  const Duration lease_period = cluster_.GetLeasePeriod();
  cluster_.GetLun().GetOptions().faults = {
      .delay_probability = generate_probability(),
      .max_delay = random_.ChooseValue({lease_period / 100, lease_period / 4, lease_period * 3}),
      .late_execution_probability = generate_probability(),
      .lost_request_probability = generate_probability(),
      .lost_reply_probability = generate_probability(),
      .torn_write_probability = 3 * generate_probability(),
      .split_probability = 0.5};
  Trace(world_, [] { return "random command faults start"; });
  // Until Heal().
  cluster_.RecordFault(1000 * lease_period);
}

void FaultInjector::InterceptCommand(const LunCommand& command, CommandPlan& plan) {
  const size_t node_index = cluster_.GetNodeIndex(*command.process);
  const bool is_heartbeat = command.priority == Priority::kHeartbeat;
  if (command.kind != Command::Kind::kRead) {
    const Instant end = (is_heartbeat ? heartbeat_delay_ends_ : write_delay_ends_)[node_index];
    if (end > world_.Now() && (is_heartbeat || random_.GenerateBool(0.5))) {
      plan.request_delay += end - world_.Now();
    }
  } else if (const Instant end = read_delay_ends_[node_index];
             end > world_.Now() && !is_heartbeat &&
             random_.GenerateBool(command.data.size() > kSectorSize ? 0.8 : 0.2)) {
    // Either the pointer to the sectors or their contents is out of date by the time of the reply.
    (random_.GenerateBool(0.5) ? plan.request_delay : plan.reply_delay) += end - world_.Now();
  }
  refusals_.InterceptCommand(command, plan);
  std::erase_if(triggers_, [&](Trigger& trigger) {
    if ((trigger.process != nullptr && trigger.process != command.process) ||
        (is_heartbeat && random_.GenerateBool(0.8)) || --trigger.remaining_command_count > 0) {
      return false;
    }
    const size_t victim = trigger.process != nullptr || random_.GenerateBool(0.8)
                              ? node_index
                              : random_.GenerateBelow(cluster_.GetNodeCount());
    Schedule(random_.ChooseValue({Duration(0), plan.request_delay + plan.reply_delay / 2}),
             [this, fault = trigger.fault, victim] { InjectFault(fault, victim); });
    return true;
  });
}

void FaultInjector::AddRecovererTrigger(const SimulatedProcess& recoverer) {
  if (remaining_recoverer_fault_count_ > 0) {
    --remaining_recoverer_fault_count_;
    CountBranch("fault.in_recoverer");
    triggers_.push_back({random_.ChooseValue({Fault::kCrash, Fault::kPause, Fault::kPause,
                                              Fault::kWriteDelay, Fault::kWriteDelayThenCrash}),
                         random_.GenerateLogarithmic(1, 40), &recoverer});
  }
}

// Short, or near the moment of a takeover, or well beyond it.
Duration FaultInjector::GenerateFaultDuration() {
  const Duration lease_period = cluster_.GetLeasePeriod();
  return random_.ChooseValue(
      {random_.GenerateDuration(lease_period / 10000, lease_period),
       lease_period * static_cast<int64_t>(random_.GenerateBetween(700, 1000)) / 1000,
       random_.GenerateDuration(lease_period, 3 * lease_period)});
}

void FaultInjector::CrashNode(size_t node_index) {
  cluster_.CrashNode(node_index, random_.GenerateBool(0.3));
  Schedule(random_.GenerateBool(0.3) ? Duration(0) : GenerateFaultDuration(),
           [this, node_index] { cluster_.StartNode(node_index); });
}

void FaultInjector::InjectFault(Fault fault, size_t node_index) {
  const char* const name = kFaultNames.at(static_cast<size_t>(fault));
  // Longer than the timeout of any call.
  const bool is_long =
      fault == Fault::kLongOutage || (fault == Fault::kMediumError && random_.GenerateBool(0.5));
  const Duration duration = GenerateFaultDuration() + (is_long ? 6 : 0) * cluster_.GetLeasePeriod();
  std::optional<size_t> affected_node = node_index;
  SimulatedNode& node = cluster_.GetNode(node_index);
  SimulatedLun& lun = cluster_.GetLun();
  CountBranch(name);
  Trace(world_, [&] {
    return fmt::format("{} on {} for {:.6f} s", name, node.name,
                       std::chrono::duration<double>(duration).count());
  });
  switch (fault) {
    case Fault::kCrash:
      CrashNode(node_index);
      return;
    case Fault::kClusterCrash:
      for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
        CrashNode(index);
      }
      return;
    case Fault::kPause:
      cluster_.PauseNode(node_index);
      Schedule(duration, [this, node_index] { cluster_.ResumeNode(node_index); });
      return;
    case Fault::kClockStep:
      node.machine->wall_clock_offset += random_.ChooseValue({-1000, -1, 1, 1000}) * duration;
      return;
    case Fault::kRemount:
      workload_.RequestRemount(node_index, duration / 4);
      return;
    case Fault::kHeartbeatDelay:
      heartbeat_delay_ends_[node_index] = world_.Now() + duration;
      break;
    case Fault::kWriteDelayThenCrash:
      Schedule(random_.GenerateDuration(lun.GetOptions().max_latency, duration),
               [this, node_index] { CrashNode(node_index); });
      [[fallthrough]];
    case Fault::kWriteDelay:
      write_delay_ends_[node_index] = world_.Now() + duration;
      break;
    case Fault::kReadDelay:
      read_delay_ends_[node_index] = world_.Now() + duration;
      break;
    case Fault::kDisconnection:
      lun.Disconnect(node.name, duration);
      break;
    case Fault::kLongOutage:
      if (random_.GenerateBool(0.7)) {
        lun.StallInitiator(node.name, duration);
        break;
      }
      [[fallthrough]];
    case Fault::kStall:
      lun.Stall(duration);
      affected_node.reset();
      break;
    case Fault::kNodeStall:
      lun.StallInitiator(node.name, duration);
      break;
    case Fault::kDeviceCrash:
      lun.Crash(duration);
      affected_node.reset();
      break;
    case Fault::kMediumError:
      refusals_.AddMediumError(duration);
      affected_node.reset();
      break;
    case Fault::kFullThinPool:
      refusals_.FillThinPool(duration);
      affected_node.reset();
      break;
    case Fault::kCount:
      return;
  }
  cluster_.RecordFault(duration + lun.GetOptions().command_timeout, affected_node);
}

}  // namespace diskbound
