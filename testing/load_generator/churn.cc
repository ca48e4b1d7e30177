#include <nlohmann/json.hpp>
#include <numeric>

#include "testing/load_generator/workloads.h"

namespace diskbound::bench {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kBlockSize = 4096;
constexpr Duration kUsageSamplingPeriod = 200ms;
constexpr double kFillTolerancePercent = 0.05;
constexpr size_t kMaxFillIterationCount = 50;
// Metadata takes space too, so an iteration of the fill writes only part of what is missing.
constexpr double kFillIterationShare = 0.8;

int64_t GetAllocatedSize(const FileRecord& file) {
  return (file.size + kBlockSize - 1) / kBlockSize * kBlockSize;
}

// Fills the volume with tiles and scenes, then replaces randomly chosen ones, so that the free
// space fragments while its amount stays constant.
class Churn {
 public:
  Churn(Benchmark& benchmark, const ChurnOptions& options)
      : benchmark_(benchmark),
        options_(options),
        thread_count_(benchmark.GetNodeCount() * benchmark.GetOptions().threads_per_node),
        tiles_(benchmark, {.name = "tiles",
                           .layout = Layout::kPyramid,
                           .mean_size = options.tile_size,
                           .is_sparse = options.is_sparse}),
        scenes_(benchmark, {.name = "scenes",
                            .mean_size = options.scene_size,
                            .is_size_fixed = true,
                            .is_sparse = options.is_sparse}) {
    const double scene_weight = options.scene_percent / options.scene_size;
    const double tile_weight = (100 - options.scene_percent) / options.tile_size;
    scene_probability_ = scene_weight / (scene_weight + tile_weight);
  }

  Status Run(Json& report) {
    ASSIGN_OR_RETURN(const SpaceUsage usage, Fill(report));
    report["used_percent_after_fill"] = RoundFigure(usage.GetUsedPercent());
    if (options_.turnover_count > 0) {
      ReplaceFiles(usage.available_bytes * options_.turnover_count, report);
    }
    tiles_.VerifyAll(report);
    scenes_.VerifyAll(report);
    return {};
  }

 private:
  FileSet& ChooseFileSet(Worker& worker) {
    return std::bernoulli_distribution(scene_probability_)(worker.random) ? scenes_ : tiles_;
  }

  // Adds workers that write `total_bytes`, calling `before_write` with each file's allocated size.
  void AddWriters(Phase& phase, int64_t total_bytes,
                  const std::function<void(Worker&, int64_t)>& before_write) {
    OperationLog& log = phase.AddLog(
        "files", {.compared_node_count = benchmark_.GetNodeCount(), .has_intervals = true});
    remaining_bytes_ = total_bytes;
    phase.AddWorkers(benchmark_.GetNodeCount(), thread_count_, [&, before_write](Worker& worker) {
      while (!phase.IsEnding()) {
        FileSet& files = ChooseFileSet(worker);
        FileRecord file = files.PlanFile(worker);
        const int64_t remaining_bytes = remaining_bytes_.fetch_sub(GetAllocatedSize(file));
        if (remaining_bytes <= 0) {
          return;
        }
        file.size = std::min<uint64_t>(file.size, remaining_bytes);
        before_write(worker, GetAllocatedSize(file));
        const Instant start = GetTime();
        if (files.Publish(worker, file)) {
          log.Record(worker.node_index, start, GetTime(), file.size);
        }
      }
    });
  }

  Result<SpaceUsage> Fill(Json& report) {
    for (size_t iteration = 0;; ++iteration) {
      ASSIGN_OR_RETURN(const SpaceUsage usage,
                       benchmark_.GetMount(0).WaitForStableSpaceUsage(options_.settle_time));
      const double missing_percent = options_.used_percent - usage.GetUsedPercent();
      if (missing_percent <= kFillTolerancePercent && iteration == 0) {
        return MakeError(EINVAL, "the volume is already {:.1f}% full", usage.GetUsedPercent());
      }
      if (missing_percent <= kFillTolerancePercent || benchmark_.IsAborted()) {
        return usage;
      }
      if (iteration == kMaxFillIterationCount) {
        return MakeError(EIO, "statfs does not follow the writes: {:.1f}% used after {} iterations",
                         usage.GetUsedPercent(), iteration);
      }
      Phase phase(benchmark_, "fill");
      const double capacity = usage.used_bytes + usage.available_bytes;
      AddWriters(phase, capacity * missing_percent / 100 * kFillIterationShare,
                 [](Worker&, int64_t) {});
      // Only the first iteration is long enough to measure.
      Json discarded_report;
      phase.Run(iteration == 0 ? report : discarded_report);
    }
  }

  void DeleteUntilCreditIsPositive(Worker& worker, const Phase& phase, OperationLog& log) {
    while (credit_bytes_ < 0 && !phase.IsEnding()) {
      const size_t scene_count = scenes_.GetFiles().GetCount();
      const size_t file_count = scene_count + tiles_.GetFiles().GetCount();
      if (file_count == 0) {
        return;
      }
      FileSet& files = worker.random() % file_count < scene_count ? scenes_ : tiles_;
      if (const std::optional<FileRecord> file = files.GetFiles().TakeRandom(worker.random())) {
        files.Delete(*file, log);
        credit_bytes_ += GetAllocatedSize(*file);
      }
    }
  }

  void ReplaceFiles(int64_t total_bytes, Json& report) {
    Phase phase(benchmark_, "churn");
    OperationLog* delete_log = nullptr;
    AddWriters(phase, total_bytes, [&](Worker& worker, int64_t size) {
      credit_bytes_ -= size;
      DeleteUntilCreditIsPositive(worker, phase, *delete_log);
    });
    delete_log = &phase.AddLog("deleted_files", {});
    std::vector<double> percents;
    phase.AddBackgroundWorkers(1, 1, [&](Worker& worker) {
      do {
        if (const Result<SpaceUsage> usage = worker.mount.GetSpaceUsage();
            benchmark_.Require(usage)) {
          percents.push_back(usage->GetUsedPercent());
        }
      } while (phase.WaitUntil(GetTime() + kUsageSamplingPeriod));
    });
    phase.Run(report);
    if (!percents.empty()) {
      report["used_percent_during_churn"] = {
          {"min", RoundFigure(std::ranges::min(percents))},
          {"mean", RoundFigure(std::reduce(percents.begin(), percents.end()) / percents.size())},
          {"max", RoundFigure(std::ranges::max(percents))}};
    }
  }

  Benchmark& benchmark_;
  const ChurnOptions options_;
  const size_t thread_count_;
  FileSet tiles_;
  FileSet scenes_;
  double scene_probability_;
  std::atomic<int64_t> remaining_bytes_ = 0;
  // Bytes deleted minus bytes written or about to be. No write starts while it is negative.
  std::atomic<int64_t> credit_bytes_ = 0;
};

}  // namespace

Status RunChurn(Benchmark& benchmark, ChurnOptions options, Json& report) {
  return Churn(benchmark, options).Run(report);
}

}  // namespace diskbound::bench
