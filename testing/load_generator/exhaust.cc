#include <nlohmann/json.hpp>

#include "testing/load_generator/workloads.h"

namespace diskbound::bench {
namespace {

constexpr uint64_t kMinFileSize = 4096;

// Node 0 writes until ENOSPC. Another node then reads the files and deletes them.
class Exhaustion {
 public:
  explicit Exhaustion(Benchmark& benchmark) : benchmark_(benchmark) {}

  // Halves the file size after each ENOSPC. Returns the bytes that fsync() acknowledged.
  uint64_t WriteUntilFull(uint64_t file_size, bool is_sparse, Json& report) {
    Phase phase(benchmark_, "write");
    OperationLog& log = phase.AddLog("files", {.has_intervals = true});
    phase.AddWorkers(1, 1, [&](Worker& worker) {
      while (file_size >= kMinFileSize && !phase.IsEnding()) {
        const Instant start = GetTime();
        const FileContent content{
            .key = worker.random(), .size = file_size, .is_sparse = is_sparse};
        Status status = worker.mount.WriteFile(GetName(content), content);
        if (status) {
          log.Record(0, start, GetTime(), file_size);
          files_.push_back(content);
        } else if (status.error().code == ENOSPC) {
          // Deleting the partial file must work although the volume is full.
          status = worker.mount.Unlink(GetName(content));
          status = HasErrorCode(status, ENOENT) ? Status() : status;
          file_size /= 2;
        }
        benchmark_.Require(status);
      }
    });
    phase.Run(report);
    return log.GetTotals().bytes;
  }

  void VerifyFiles(Json& report) {
    VisitFiles("read", report, [](Mount& mount, FileContent content) {
      return mount.VerifyFile(GetName(content), content).map([](uint64_t) {});
    });
  }

  void DeleteFiles(Json& report) {
    VisitFiles("delete", report,
               [](Mount& mount, FileContent content) { return mount.Unlink(GetName(content)); });
    // The space must be usable again at once.
    if (!files_.empty() && !benchmark_.IsAborted()) {
      benchmark_.Require(benchmark_.GetMount(0).WriteFile("rewritten", files_.front()));
      benchmark_.Require(benchmark_.GetMount(0).Unlink("rewritten"));
    }
  }

 private:
  static std::string GetName(FileContent content) { return fmt::format("{:016x}", content.key); }

  void VisitFiles(const std::string& name, Json& report, Status (*visit)(Mount&, FileContent)) {
    Phase phase(benchmark_, name);
    OperationLog& log = phase.AddLog("files", {});
    const size_t node_index = benchmark_.GetNodeCount() - 1;
    const size_t thread_count = benchmark_.GetOptions().threads_per_node;
    phase.AddWorkers(Phase::kAnyNode, thread_count, [&](Worker& worker) {
      for (size_t index = worker.index; index < files_.size(); index += thread_count) {
        const Instant start = GetTime();
        if (benchmark_.Require(visit(benchmark_.GetMount(node_index), files_[index]))) {
          log.Record(node_index, start, GetTime(), files_[index].size);
        }
      }
    });
    phase.Run(report);
  }

  Benchmark& benchmark_;
  std::vector<FileContent> files_;
};

}  // namespace

Status RunExhaust(Benchmark& benchmark, ExhaustOptions options, Json& report) {
  ASSIGN_OR_RETURN(const SpaceUsage usage,
                   benchmark.GetMount(0).WaitForStableSpaceUsage(options.settle_time));
  Exhaustion exhaustion(benchmark);
  const uint64_t written_bytes =
      exhaustion.WriteUntilFull(options.file_size, options.is_sparse, report);
  exhaustion.VerifyFiles(report);
  if (!options.keeps_files) {
    exhaustion.DeleteFiles(report);
  }
  report["offered_bytes"] = usage.available_bytes;
  report["written_bytes"] = written_bytes;
  report["written_percent"] =
      RoundFigure(100.0 * written_bytes / std::max<uint64_t>(1, usage.available_bytes));
  return {};
}

}  // namespace diskbound::bench
