#include <algorithm>

#include "testing/load_generator/workloads.h"

namespace diskbound::bench {
namespace {

constexpr Duration kDefaultDuration = std::chrono::seconds(10);
constexpr Duration kListingPeriod = std::chrono::milliseconds(100);

void AddTileListers(Phase& phase, FileSet& tiles, size_t thread_count) {
  OperationLog& log = phase.AddLog("listings", {});
  phase.AddBackgroundWorkers(tiles.GetBenchmark().GetNodeCount(), thread_count,
                             [&](Worker& worker) {
                               for (Instant due_time = GetTime(); phase.WaitUntil(due_time);) {
                                 due_time = GetTime() + kListingPeriod;
                                 tiles.ListDirectory(worker, log);
                               }
                             });
}

}  // namespace

Status RunPublish(Benchmark& benchmark, PublishOptions options, Json& report) {
  if (options.load.duration == Duration::max() && options.load.file_count == kUnlimited) {
    options.load.duration = kDefaultDuration;
  }
  if (options.load.duration == Duration::max() &&
      (options.ingest_rate > 0 || options.scratch_rate > 0 || !options.faults.empty())) {
    return MakeError(EINVAL, "--ingest-rate, --scratch-rate and --fault require --duration");
  }
  // After a failed replacement, either version of the contents would be correct.
  if (options.load.replaces_files &&
      (!options.faults.empty() || benchmark.GetOptions().tolerates_faults)) {
    return MakeError(EINVAL, "--replace excludes --fault and --tolerate-faults");
  }
  if (options.load.replaces_files && options.tiles.interface == Interface::kUnnamedFile) {
    return MakeError(EINVAL, "--replace excludes --interface tmpfile: linkat cannot replace");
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
  if (options.lister_count > 0) {
    AddTileListers(phase, file_sets.front(), options.lister_count);
  }
  const auto add_side_load = [&](const FileSetOptions& files, double rate,
                                 size_t deleter_count = 0) {
    if (rate > 0) {
      AddWriteLoad(
          phase, file_sets.emplace_back(benchmark, files),
          {.duration = options.load.duration, .rate = rate, .deleter_count = deleter_count}, {});
    }
  };
  add_side_load(options.scenes, 1.0 * options.ingest_rate / options.scenes.mean_size,
                options.scene_reader_count);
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
