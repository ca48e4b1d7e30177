#include "testing/load_generator/write_load.h"

namespace diskbound::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollPeriod = 50ms;
// Keeps a closed loop from spinning on a dead mount.
constexpr Duration kErrorBackoff = 50ms;
constexpr Duration kBacklogPollPeriod = 1ms;
constexpr Duration kBacklogTimeout = 2min;
// The files that deleters hold on a paused node must not stop the writers.
constexpr uint64_t kMinBacklogFileCount = 32;

// Decides when each file is due. Thread-safe.
class WriteSchedule {
 public:
  WriteSchedule(const Phase& phase, const WriteLoad& load)
      : phase_(phase), load_(load), issued_counts_(load.node_count) {}

  [[nodiscard]] bool IsClosedLoop() const { return load_.rate == 0; }

  // Waits until the node's next file is due and returns that instant, or nothing at the end.
  std::optional<Instant> WaitForNextFile(size_t node_index) {
    // Each node has an equal share of an open loop; a closed loop is first come, first served.
    const uint64_t index = load_.rate > 0
                               ? issued_counts_[node_index]++ * load_.node_count + node_index
                               : issued_counts_[0]++;
    const std::chrono::duration<double> offset =
        load_.rate > 0 ? index / load_.rate * 1s : GetTime() - phase_.GetStart();
    if (index >= load_.file_count || offset >= load_.duration) {
      return std::nullopt;
    }
    const Instant due = phase_.GetStart() + std::chrono::duration_cast<Duration>(offset);
    return phase_.WaitUntil(due) ? std::optional(due) : std::nullopt;
  }

 private:
  const Phase& phase_;
  const WriteLoad load_;
  std::vector<std::atomic<uint64_t>> issued_counts_;
};

void WaitForDeleters(const Phase& phase, const FileSet& files) {
  const FileSetOptions& options = files.GetOptions();
  const uint64_t limit =
      options.retained_bytes +
      std::max(options.retained_bytes / 4, kMinBacklogFileCount * options.mean_size);
  const Instant start = GetTime();
  while (files.GetLiveBytes() > limit && phase.WaitUntil(GetTime() + kBacklogPollPeriod)) {
    if (GetTime() - start > kBacklogTimeout) {
      files.GetBenchmark().Abort(fmt::format("the deletion of {} has been behind for {} s",
                                             options.name, ToSeconds(kBacklogTimeout)));
    }
  }
}

// A file's latency includes the wait for the rest of its batch.
void RunWriter(const Phase& phase, FileSet& files, WriteSchedule& schedule, Worker& worker,
               OperationLog& log, OperationLog* replacement_log) {
  const bool uses_library = files.GetOptions().interface == Interface::kLibrary;
  const size_t batch_size = uses_library ? files.GetOptions().batch_size : 1;
  std::vector<FileRecord> batch;
  std::vector<Instant> due_times(batch_size);
  do {
    batch.clear();
    while (const auto due = batch.size() < batch_size ? schedule.WaitForNextFile(worker.node_index)
                                                      : std::nullopt) {
      WaitForDeleters(phase, files);
      due_times[batch.size()] = *due;
      batch.push_back(files.PlanFile(worker));
    }
    const std::vector<Status> statuses =
        uses_library ? files.WriteBatch(worker.mount, batch) : std::vector<Status>();
    for (size_t index = 0; index < batch.size(); ++index) {
      if (files.Publish(worker, batch[index],
                        uses_library ? std::optional(statuses[index]) : std::nullopt)) {
        log.Record(worker.node_index, due_times[index], GetTime(), batch[index].size);
        if (replacement_log != nullptr) {
          files.ReplaceFile(worker, *replacement_log);
        }
      } else if (schedule.IsClosedLoop()) {
        SleepUntil(GetTime() + kErrorBackoff);
      }
    }
  } while (batch.size() == batch_size);
}

// Adds threads that pass the oldest files of `pool` to `consume`.
void AddConsumers(Phase& phase, FilePool& pool, size_t thread_count,
                  const std::function<void(const FileRecord&)>& consume) {
  phase.AddBackgroundWorkers(Phase::kAnyNode, thread_count, [&phase, &pool, consume](Worker&) {
    while (const std::optional<FileRecord> file =
               pool.TakeOldest([&phase] { return phase.IsEnding(); })) {
      consume(*file);
    }
  });
  // One thread polls for the end, because thousands would wake more often than they get a file.
  phase.AddBackgroundWorkers(Phase::kAnyNode, 1, [&phase, &pool](Worker&) {
    while (!phase.IsEnding()) {
      SleepUntil(GetTime() + kPollPeriod);
    }
    pool.WakeWaiters();
  });
}

}  // namespace

void AddWriteLoad(Phase& phase, FileSet& files, const WriteLoad& load,
                  Phase::LogOptions log_options) {
  const Benchmark& benchmark = files.GetBenchmark();
  const FileSetOptions& options = files.GetOptions();
  const size_t threads_per_node = benchmark.GetOptions().threads_per_node;
  WriteLoad resolved_load = load;
  if (load.node_count == 0 || load.node_count > benchmark.GetNodeCount()) {
    resolved_load.node_count = benchmark.GetNodeCount();
  }
  const size_t thread_count = resolved_load.node_count * threads_per_node;
  log_options.compared_node_count =
      std::min(log_options.compared_node_count, resolved_load.node_count);

  OperationLog& log = phase.AddLog(options.name, log_options);
  OperationLog* const replacement_log =
      load.replaces_files ? &phase.AddLog("replaced_" + options.name, {}) : nullptr;
  const auto schedule = std::make_shared<WriteSchedule>(phase, resolved_load);
  phase.AddWorkers(resolved_load.node_count, thread_count,
                   [&phase, &files, &log, replacement_log, schedule](Worker& worker) {
                     RunWriter(phase, files, *schedule, worker, log, replacement_log);
                   });
  if (options.has_concurrent_read_back) {
    OperationLog& read_log = phase.AddLog("read_" + options.name, {});
    AddConsumers(phase, files.GetUnreadFiles(), thread_count,
                 [&files, &read_log](const FileRecord& file) { files.ReadBack(file, read_log); });
  }
  if (options.retained_bytes != kUnlimited) {
    OperationLog& delete_log = phase.AddLog("deleted_" + options.name, {});
    AddConsumers(phase, files.GetFiles(),
                 load.deleter_count > 0 ? load.deleter_count : thread_count,
                 [&files, &delete_log](const FileRecord& file) {
                   if (!files.Delete(file, delete_log)) {
                     SleepUntil(GetTime() + kErrorBackoff);
                   }
                 });
  }
}

}  // namespace diskbound::bench
