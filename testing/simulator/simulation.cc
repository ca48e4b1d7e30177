#include "testing/simulator/simulation.h"

#include <fcntl.h>

#include <cstring>

#include "base/coverage.h"
#include "format/space_records.h"
#include "testing/simulator/fault_injector.h"
#include "testing/simulator/final_check.h"
#include "testing/simulator/kernel_simulation.h"
#include "testing/simulator/trace.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// How often fsck runs on a copy of the LUN during the workload.
constexpr int kConcurrentFsckCount = 3;

SimulatedClusterOptions GenerateOptions(Random& random, bool is_nearly_full) {
  SimulatedClusterOptions options;
  // The cost of heartbeats grows with the square of the node count.
  options.node_count = random.GenerateBool(0.005)  ? 64
                       : random.GenerateBool(0.03) ? random.GenerateLogarithmic(7, 40)
                                                   : random.GenerateLogarithmic(2, 6);
  FormatOptions& format = options.format;
  format.lease_period = random.ChooseValue<Duration>({2s, 5s, 20s});
  options.io_timeout = format.lease_period * random.ChooseValue({1, 2, 5, 20, 20, 10000}) / 10;
  options.defers_changes = true;
  // A copy of `random` leaves the other choices of each seed as they are.
  options.uses_read_leases = Random(Random(random).Generate()).GenerateBool(0.7);
  options.uses_snapshots = Random(Random(random).Generate() + 1).GenerateBool(0.3);
  options.removes_trees =
      !is_nearly_full && Random(Random(random).Generate() + 2).GenerateBool(0.25);

  LunOptions& lun = options.lun;
  lun.has_reservations = random.GenerateBool(0.5);
  lun.supports_drain = lun.has_reservations || random.GenerateBool(0.8);
  lun.max_latency = random.GenerateDuration(100us, format.lease_period / 4000);
  lun.min_latency = lun.max_latency / random.ChooseValue({2, 10, 100});
  lun.command_timeout = format.lease_period * random.ChooseValue({1, 5, 15, 15, 40}) / 20;
  lun.max_abort_duration = format.lease_period * random.ChooseValue({0, 0, 1, 2}) / 2;
  CountBranch(lun.has_reservations ? "run.with_reservations"
              : lun.supports_drain ? "run.with_three_commands"
                                   : "run.with_three_commands_without_drain");

  // Without a drain, each failed incarnation keeps its slot.
  format.slot_count = lun.supports_drain ? options.node_count + random.ChooseValue({0, 1, 4})
                                         : 10 * options.node_count + 20;
  format.pool_record_count = random.ChooseValue({2, 3, 8});
  format.orphan_record_count = random.ChooseValue({2, 2, 8});
  format.open_record_count = random.ChooseValue({2, 4});
  format.extent_node_capacity = random.ChooseValue<uint32_t>({4, 4, 5, kMaxExtentNodeCapacity});
  format.groups_per_region = random.ChooseValue({1, 2, 9});
  format.journal_capacity = 2048;
  format.group_count = is_nearly_full ? random.GenerateLogarithmic(1, 2) + options.node_count / 16
                                      : random.GenerateLogarithmic(2, 64) + options.node_count / 4;
  // In some volumes, most groups are beyond kFirstMappedGroup.
  if (!is_nearly_full && *format.group_count % 3 == 0) {
    *format.group_count += 5 * kFirstMappedGroup;
  }
  return options;
}

void CountResults(const History& history) {
  for (const Operation& operation : history.operations) {
    CountBranch(operation.return_tick == kNever
                    ? (operation.commit_tick == kNever ? "result.interrupted"
                                                       : "result.interrupted_and_committed")
                : operation.error == 0         ? "result.success"
                : operation.error == ETIMEDOUT ? "result.ETIMEDOUT"
                : operation.error == EIO       ? "result.EIO"
                : operation.error == ENOSPC    ? "result.ENOSPC"
                : operation.error == EACCES    ? "result.EACCES"
                : operation.error == ESTALE    ? "result.ESTALE"
                                               : "result.other_error");
  }
}

// Owns everything that scheduled actions and clients refer to.
class Simulation {
 public:
  explicit Simulation(uint64_t seed)
      : random_(seed),
        is_nearly_full_(random_.GenerateBool(0.2)),
        options_(GenerateOptions(random_, is_nearly_full_)),
        cluster_(random_.Generate(), options_) {}
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;
  ~Simulation() { CrashAllNodes(); }

  Result<uint64_t> Run() {
    Trace(world_, [&] {
      return fmt::format(
          "{} nodes, {} slots, {} groups, lease period {} ms, command timeout {} ms, reservations "
          "{}, drain {}, I/O timeout {} ms",
          options_.node_count, *options_.format.slot_count, *options_.format.group_count,
          options_.format.lease_period / 1ms, options_.lun.command_timeout / 1ms,
          options_.lun.has_reservations, options_.lun.supports_drain, *options_.io_timeout / 1ms);
    });
    const uint64_t starved_count = GetBranchCount("transaction.starved");
    RETURN_IF_ERROR(StartNodes());
    RETURN_IF_ERROR(RunWorkload());
    if (random_.GenerateBool(0.2)) {
      CountBranch("fault.cluster_crash");
      CrashAllNodes();
    }
    RETURN_IF_ERROR(RunFinalCheck(cluster_));
    if (GetBranchCount("transaction.starved") != starved_count) {
      cluster_.ReportViolation("a transaction lost too many attempts to cuts or to its own node");
      RETURN_IF_ERROR(cluster_.GetStatus());
    }
    if (random_.GenerateBool(0.1) &&
        (options_.lun.has_reservations || options_.lun.supports_drain)) {
      RETURN_IF_ERROR(CheckDeferredError());
    }
    CountResults(cluster_.GetHistory());
    return cluster_.GetDigest();
  }

 private:
  void CrashAllNodes() {
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      cluster_.CrashNode(index);
    }
  }

  // After a report of a lost write, every node refuses changes, whichever nodes restart.
  Status CheckDeferredError() {
    constexpr int kRoundCount = 3;
    CountBranch("fault.deferred_error");
    has_deferred_error_ = true;
    RETURN_IF_ERROR(cluster_.MountAll());
    cluster_.GetNode(random_.GenerateBelow(cluster_.GetNodeCount())).device->InjectDeferredError();
    world_.RunFor(cluster_.GetLeasePeriod());
    for (int round = 0; round < kRoundCount; ++round) {
      RETURN_IF_ERROR(cluster_.MountAll());
      for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
        SimulatedNode& node = cluster_.GetNode(index);
        const EntryName entry = {cluster_.GetRoot(), "refused"};
        const auto file =
            world_.Run(*node.process, node.filesystem->Create({}, entry, 0644, O_WRONLY | O_EXCL));
        if (!HasErrorCode(file, EROFS)) {
          return MakeError(EPROTO, "after a deferred error, a create on {} returned {}", node.name,
                           file ? "success" : file.error().ToString());
        }
      }
      for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
        if (random_.GenerateBool(0.4)) {
          cluster_.CrashNode(index, /*reboots_machine=*/random_.GenerateBool(0.5));
        } else if (random_.GenerateBool(0.5)) {
          world_.Start(*cluster_.GetNode(index).process, cluster_.Unmount(index));
          RETURN_IF_ERROR(cluster_.WaitUntil([&] { return !cluster_.GetNode(index).IsRunning(); },
                                             4 * cluster_.GetLeasePeriod(), "a node to unmount"));
        }
      }
    }
    return cluster_.GetStatus();
  }

  Status StartNodes() {
    const double max_drift = random_.ChooseValue({0.0, 0.001, 0.03});
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      SimulatedMachine& machine = *cluster_.GetNode(index).machine;
      machine.clock_rate = 1 + max_drift * random_.ChooseValue({-1.0, -0.3, 0.3, 1.0});
      machine.wall_clock_offset = random_.ChooseValue({-1, 1}) * random_.GenerateDuration(1ms, 24h);
    }
    RETURN_IF_ERROR(cluster_.MountAll());
    workload_.emplace(cluster_);
    if (is_nearly_full_) {
      CountBranch("run.nearly_full");
      const auto is_filled =
          world_.Start(*cluster_.GetNode(0).process,
                       workload_->FillVolume(random_.GenerateLogarithmic(16, 400)));
      RETURN_IF_ERROR(cluster_.WaitUntil([&] { return is_filled->has_value(); },
                                         20 * cluster_.GetLeasePeriod(), "the volume to fill"));
    }
    if (options_.removes_trees) {
      CountBranch("run.removes_trees");
      world_.Run(*cluster_.GetNode(0).process, workload_->CreateTrees());
    }
    workload_->SchedulePhases();
    return {};
  }

  Status RunWorkload() {
    const Duration lease_period = cluster_.GetLeasePeriod();
    injector_.emplace(cluster_, *workload_);
    cluster_.GetHooks().run_clients = std::bind_front(&Workload::RunClients, &*workload_);
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      world_.Start(*cluster_.GetNode(index).process, workload_->RunClients(index));
    }
    for (int count = 0; count < kConcurrentFsckCount; ++count) {
      const Duration delay = random_.ChooseElement(workload_->GetPhaseStarts()) - world_.Now() +
                             random_.GenerateDuration(options_.lun.max_latency, lease_period);
      world_.Schedule(delay, [this] {
        // fsck reports a deferred error as a problem.
        if (!has_deferred_error_) {
          std::ignore = cluster_.CheckVolumeCopy();
        }
      });
    }
    world_.RunUntil([&] { return !cluster_.GetStatus(); },
                    workload_->GetPhaseStarts().back() - world_.Now() +
                        random_.GenerateDuration(lease_period / 10, 2 * lease_period));
    injector_->Stop();
    workload_->Stop();
    cluster_.GetHooks().run_clients = nullptr;
    cluster_.Heal();
    RETURN_IF_ERROR(cluster_.WaitUntil([&] { return !workload_->HasRunningClients(); },
                                       8 * lease_period, "the clients to finish"));
    // Ends the processes that have just unmounted.
    world_.RunFor({});
    return {};
  }

  Random random_;
  bool is_nearly_full_;
  bool has_deferred_error_ = false;
  SimulatedClusterOptions options_;
  SimulatedCluster cluster_;
  World& world_ = cluster_.GetWorld();
  std::optional<Workload> workload_;
  std::optional<FaultInjector> injector_;
};

}  // namespace

Result<uint64_t> RunSimulation(uint64_t seed) {
  constexpr uint64_t kSeedsPerKernelSimulation = 4;
  ASSIGN_OR_RETURN(const uint64_t kernel_digest,
                   seed % kSeedsPerKernelSimulation == 0
                       ? RunKernelSimulation(seed / kSeedsPerKernelSimulation)
                       : 0);
  return Simulation(seed).Run().map([&](uint64_t digest) { return digest + kernel_digest; });
}

}  // namespace diskbound
