#include <absl/strings/numbers.h>

#include "testing/load_generator/workloads.h"

namespace diskbound::bench {
namespace {

// All nodes create files in one directory, then unlink each other's. File N is named N and belongs
// to thread N modulo the thread count, which handles its files in ascending order.
class HotDirectory {
 public:
  HotDirectory(Benchmark& benchmark, const HotDirectoryOptions& options)
      : benchmark_(benchmark),
        options_(options),
        first_key_(benchmark.DeriveSeed()),
        writer_node_count_(benchmark.GetNodeCount() -
                           std::min(options.lister_count, benchmark.GetNodeCount() - 1)),
        done_counts_(writer_node_count_ * benchmark.GetOptions().threads_per_node) {}

  void Run(Json& report) {
    RunPhase("create", Change::kCreate, report);
    RunPhase("read", Change::kNone, report);
    RunPhase("unlink", Change::kUnlink, report);
  }

 private:
  enum class Change : uint8_t { kCreate, kNone, kUnlink };

  void RunPhase(const std::string& name, Change change, Json& report) {
    std::ranges::fill(done_counts_, 0);
    const size_t node_count = benchmark_.GetNodeCount();
    Phase phase(benchmark_, name);
    OperationLog& log =
        phase.AddLog("files", {.compared_node_count = writer_node_count_, .has_intervals = true});
    phase.AddWorkers(writer_node_count_, done_counts_.size(), [&](Worker& worker) {
      // The next thread is on the next node.
      const size_t owner =
          (worker.index + (change == Change::kCreate ? 0 : 1)) % done_counts_.size();
      for (uint64_t number = owner; number < options_.file_count && !phase.IsEnding();
           number += done_counts_.size()) {
        const Instant start = GetTime();
        if (benchmark_.Require(ApplyChange(worker.mount, change, number))) {
          log.Record(worker.node_index, start, GetTime());
          ++done_counts_[owner];
        }
      }
    });
    if (options_.lister_count > 0 && change != Change::kNone) {
      OperationLog& listing_log = phase.AddLog("listings", {});
      phase.AddBackgroundWorkers(
          Phase::kAnyNode, options_.lister_count, [&, change](Worker& worker) {
            const size_t node_index = node_count - 1 - worker.index % node_count;
            do {
              const Instant start = GetTime();
              benchmark_.Require(VerifyListing(benchmark_.GetMount(node_index), change));
              listing_log.Record(node_index, start, GetTime());
            } while (!phase.IsEnding());
          });
    }
    phase.Run(report);
    if (change != Change::kNone && !benchmark_.IsAborted()) {
      benchmark_.Require(VerifyListing(benchmark_.GetMount(node_count - 1), change));
    }
  }

  Status ApplyChange(Mount& mount, Change change, uint64_t number) const {
    const std::string name = std::to_string(number);
    const FileContent content{.key = first_key_ + number, .size = options_.file_size};
    if (change == Change::kNone) {
      return mount.VerifyFile(name, content).map([](uint64_t) {});
    }
    return change == Change::kCreate ? mount.WriteFile(name, content) : mount.Unlink(name);
  }

  // A listing must show every change that ended before it, and none that began after it.
  Status VerifyListing(Mount& mount, Change change) const {
    const std::vector<uint64_t> counts_before(done_counts_.begin(), done_counts_.end());
    ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries, mount.ListDirectory(""));
    const std::vector<uint64_t> counts_after(done_counts_.begin(), done_counts_.end());

    std::vector<bool> is_listed(options_.file_count);
    for (const DirectoryEntry& entry : entries) {
      uint64_t number = 0;
      if (!absl::SimpleAtoi(entry.name, &number) || number >= options_.file_count ||
          is_listed[number]) {
        return MakeError(kWrongContent, "{} is listed twice or should not exist",
                         (mount.GetPath() / entry.name).native());
      }
      is_listed[number] = true;
    }
    for (uint64_t number = 0; number < options_.file_count; ++number) {
      const size_t owner = number % done_counts_.size();
      const uint64_t position = number / done_counts_.size();
      const bool shows_change = is_listed[number] == (change == Change::kCreate);
      if (shows_change ? position > counts_after[owner] : position < counts_before[owner]) {
        return MakeError(kWrongContent, "a listing of {} wrongly {} {}", mount.GetPath().native(),
                         is_listed[number] ? "includes" : "omits", number);
      }
    }
    return {};
  }

  Benchmark& benchmark_;
  const HotDirectoryOptions options_;
  const uint64_t first_key_;
  // Listers have nodes of their own, because the kernel excludes a mount's creates from a
  // directory while that mount lists it.
  const size_t writer_node_count_;
  // For each thread, how many of its files the current phase has finished.
  std::vector<std::atomic<uint64_t>> done_counts_;
};

}  // namespace

Status RunHotDirectory(Benchmark& benchmark, HotDirectoryOptions options, Json& report) {
  HotDirectory(benchmark, options).Run(report);
  return {};
}

// The name is a lock file: a winner must be alone, find its own contents, and be able to unlink.
Status RunNameRace(Benchmark& benchmark, NameRaceOptions options, Json& report) {
  constexpr std::string_view kName = "lock";
  constexpr uint64_t kFileSize = 64;
  const size_t node_count = benchmark.GetNodeCount();
  Phase phase(benchmark, "race");
  OperationLog& attempts = phase.AddLog("attempts", {.compared_node_count = node_count});
  OperationLog& wins =
      phase.AddLog("wins", {.compared_node_count = node_count, .has_intervals = true});
  std::atomic<int> holder_count = 0;

  const auto attempt = [&](Worker& worker) -> Status {
    const FileContent content{.key = worker.random(), .size = kFileSize};
    const Instant start = GetTime();
    Status created = worker.mount.WriteFile(kName, content);
    attempts.Record(worker.node_index, start, GetTime());
    if (!created) {
      return created.error().code == EEXIST ? Status() : created;
    }
    if (++holder_count != 1) {
      return MakeError(kWrongContent, "two threads created '{}' with O_EXCL", kName);
    }
    RETURN_IF_ERROR(worker.mount.VerifyFile(kName, content));
    --holder_count;
    RETURN_IF_ERROR(worker.mount.Unlink(kName));
    wins.Record(worker.node_index, start, GetTime());
    return {};
  };
  phase.AddWorkers(node_count, node_count * benchmark.GetOptions().threads_per_node,
                   [&](Worker& worker) {
                     do {
                       benchmark.Require(attempt(worker));
                     } while (GetTime() < phase.GetStart() + options.duration && !phase.IsEnding());
                   });
  phase.Run(report);
  if (wins.GetTotals().count == 0) {
    benchmark.ReportFailure("no thread won the race");
  }
  return {};
}

}  // namespace diskbound::bench
