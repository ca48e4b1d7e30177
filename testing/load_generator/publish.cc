#include <algorithm>

#include "testing/load_generator/workloads.h"

namespace diskbound::bench {
namespace {

constexpr Duration kDefaultDuration = std::chrono::seconds(10);

}  // namespace

Status RunPublish(Benchmark& benchmark, PublishOptions options, Json& report) {
  if (options.load.duration == Duration::max() && options.load.file_count == kUnlimited) {
    options.load.duration = kDefaultDuration;
  }
  if (options.load.duration == Duration::max() &&
      (options.ingest_rate > 0 || options.scratch_rate > 0 || !options.faults.empty())) {
    return MakeError(EINVAL, "--ingest-rate, --scratch-rate and --fault require --duration");
  }
  Phase phase(benchmark, "publish");
  if (!options.faults.empty()) {
    if (benchmark.GetCluster() == nullptr) {
      return MakeError(EINVAL, "--fault requires --cluster");
    }
    ASSIGN_OR_RETURN(std::vector<ScheduledFault> schedule,
                     ExpandFaults(options.faults, options.fault_period, options.load.duration,
                                  *benchmark.GetCluster()));
    for (FileSetOptions* files : {&options.tiles, &options.scenes, &options.scratch}) {
      files->retries_writes = std::ranges::any_of(schedule, &ScheduledFault::is_outage);
    }
    phase.AddFaults(std::move(schedule));
  }

  std::deque<FileSet> file_sets;
  AddWriteLoad(phase, file_sets.emplace_back(benchmark, options.tiles), options.load,
               {.compared_node_count = benchmark.GetNodeCount(), .has_intervals = true});
  const auto add_side_load = [&](const FileSetOptions& files, double rate) {
    if (rate > 0) {
      AddWriteLoad(phase, file_sets.emplace_back(benchmark, files),
                   {.duration = options.load.duration, .rate = rate}, {});
    }
  };
  add_side_load(options.scenes, 1.0 * options.ingest_rate / options.scenes.mean_size);
  // A scratch file lives for about one second.
  options.scratch.retained_bytes = options.scratch_rate * options.scratch.mean_size;
  add_side_load(options.scratch, options.scratch_rate);

  phase.Run(report);
  for (FileSet& files : file_sets) {
    files.VerifyAll(report);
  }
  return {};
}

Status RunTransfer(Benchmark& benchmark, TransferWorkloadOptions options, Json& report) {
  if (options.load.duration == Duration::max() && options.load.file_count == kUnlimited) {
    options.load.file_count = benchmark.GetNodeCount() * benchmark.GetOptions().threads_per_node;
  }
  FileSet files(benchmark, options.files);
  Phase phase(benchmark, "write");
  AddWriteLoad(phase, files, options.load,
               {.compared_node_count = benchmark.GetNodeCount(), .has_intervals = true});
  phase.Run(report);
  files.VerifyAll(report);
  return {};
}

}  // namespace diskbound::bench
