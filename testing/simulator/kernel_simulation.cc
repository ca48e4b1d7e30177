#include "testing/simulator/kernel_simulation.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/coverage.h"
#include "testing/simulator/kernel_workload.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

SimulatedClusterOptions GenerateKernelClusterOptions(Random& random) {
  SimulatedClusterOptions options;
  options.node_count = random.GenerateBetween(2, 4);
  options.format.lease_period = 5s;
  options.uses_read_leases = random.GenerateBool(0.7);
  options.lun.has_reservations = random.GenerateBool(0.5);
  options.lun.max_latency = random.GenerateDuration(100us, 1ms);
  options.lun.min_latency = options.lun.max_latency / 10;
  return options;
}

// Each round runs all clients, with at most one fault, and ends when the cluster has recovered.
class KernelSimulation {
 public:
  explicit KernelSimulation(uint64_t seed)
      : random_(seed), cluster_(seed, GenerateKernelClusterOptions(random_)) {}
  KernelSimulation(const KernelSimulation&) = delete;
  KernelSimulation& operator=(const KernelSimulation&) = delete;
  ~KernelSimulation() {
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      cluster_.CrashNode(index);
    }
  }

  Result<uint64_t> Run() {
    constexpr int kRoundCount = 4;
    RETURN_IF_ERROR(cluster_.MountAll());
    const SimulatedNode& first_node = cluster_.GetNode(0);
    RETURN_IF_ERROR(world_.Run(*first_node.process,
                               first_node.filesystem->MakeNode({}, entry_, S_IFREG | 0644)));
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      const auto flag_choices = random_.ChooseValue<std::vector<int>>(
          {{O_RDONLY}, {O_RDWR}, {O_RDONLY, O_WRONLY}, {O_RDONLY, O_RDWR, O_WRONLY | O_APPEND}});
      clients_.insert(clients_.end(), random_.GenerateBetween(1, 3),
                      {.node_index = index, .flag_choices = flag_choices});
    }
    for (int round = 1; round <= kRoundCount; ++round) {
      RETURN_IF_ERROR(StartKernels());
      RETURN_IF_ERROR(RunRound(round < kRoundCount && random_.GenerateBool(0.5)));
    }
    RETURN_IF_ERROR(cluster_.CheckVolumeCopy(/*verify_data=*/true));
    return cluster_.GetDigest();
  }

 private:
  Status StartKernels() {
    RETURN_IF_ERROR(cluster_.MountAll());
    for (KernelWorkload::Client& client : clients_) {
      const SimulatedNode& node = cluster_.GetNode(client.node_index);
      client.kernel = &kernels_
                           .try_emplace(client.node_index, *node.process, *node.filesystem, entry_,
                                        random_.ChooseValue<Duration>({20us, 1ms, 10ms}))
                           .first->second;
      client.kernel->GetCache().SetSizeSuspension(client.node_index % 2 == 0);
      client.kernel->SetPreparesShrinks(client.node_index != 1);
    }
    return {};
  }

  Status RunRound(bool has_fault) {
    std::multimap<size_t, std::shared_ptr<std::optional<bool>>> results;
    for (KernelWorkload::Client& client : clients_) {
      results.emplace(client.node_index,
                      world_.Start(*cluster_.GetNode(client.node_index).process,
                                   workload_.RunCalls(client, random_.GenerateBetween(2, 30))));
    }
    if (has_fault) {
      world_.RunFor(random_.GenerateDuration(1ms, 500ms));
      InjectFault(random_.GenerateBelow(cluster_.GetNodeCount()));
    }
    const auto has_ended = [&](const auto& entry) {
      return entry.second->has_value() || !kernels_.contains(entry.first);
    };
    RETURN_IF_ERROR(cluster_.WaitUntil([&] { return std::ranges::all_of(results, has_ended); },
                                       10 * cluster_.GetLeasePeriod(), "the system calls to end"));
    if (has_fault) {
      RETURN_IF_ERROR(cluster_.MountAll());
      world_.RunFor(cluster_.GetLeasePeriod() / 2);
      workload_.EndFailure();
    }
    return {};
  }

  void InjectFault(size_t node_index) {
    const Duration lease_period = cluster_.GetLeasePeriod();
    if (random_.GenerateBool(0.2)) {
      CountBranch("kernel.short_pause");
      PauseNode(node_index, random_.GenerateDuration(1ms, lease_period / 10));
      return;
    }
    const bool crashes = random_.GenerateBool(0.3);
    for (KernelWorkload::Client& client : clients_) {
      if (client.node_index == node_index) {
        workload_.BeginFailure(client);
        client.descriptor = crashes ? std::nullopt : client.descriptor;
      }
    }
    CountBranch(crashes ? "kernel.crash" : "kernel.long_pause");
    if (crashes) {
      cluster_.CrashNode(node_index);
      kernels_.erase(node_index);
    } else {
      PauseNode(node_index, random_.GenerateDuration(lease_period * 3 / 4, lease_period * 3 / 2));
      workload_.RecordResume();
    }
  }

  void PauseNode(size_t node_index, Duration duration) {
    cluster_.PauseNode(node_index);
    world_.RunFor(duration);
    cluster_.ResumeNode(node_index);
  }

  Random random_;
  SimulatedCluster cluster_;
  World& world_ = cluster_.GetWorld();
  const EntryName entry_ = {cluster_.GetRoot(), "file"};
  KernelWorkload workload_{cluster_};
  // By node index. A crashed node has none.
  std::map<size_t, SimulatedKernel> kernels_;
  std::vector<KernelWorkload::Client> clients_;
};

}  // namespace

Result<uint64_t> RunKernelSimulation(uint64_t seed) { return KernelSimulation(seed).Run(); }

}  // namespace diskbound
