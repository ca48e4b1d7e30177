// One timed part of a workload: threads that start together, and what they measured.
#pragma once

#include <deque>
#include <functional>
#include <random>

#include "testing/load_generator/benchmark.h"
#include "testing/load_generator/operation_log.h"

namespace diskbound::bench {

struct Worker {
  // Counts from 0 within the worker's group, across its nodes.
  size_t index;
  size_t node_index;
  Mount& mount;
  std::mt19937_64 random;
};

class Phase {
 public:
  using WorkerFunction = std::function<void(Worker&)>;

  // As a `node_count`: the threads choose their own mounts, and so run on any CPU.
  static constexpr size_t kAnyNode = 0;

  struct LogOptions {
    // If not zero, the slowest and fastest of this many nodes are reported.
    size_t compared_node_count = 0;
    bool has_intervals = false;
  };

  Phase(Benchmark& benchmark, std::string name) : benchmark_(benchmark), name_(std::move(name)) {}

  // The report divides LUN commands by the operation count of the first log.
  OperationLog& AddLog(std::string name, LogOptions options);

  // Adds `thread_count` threads, assigned in turn to the first `node_count` nodes.
  void AddWorkers(size_t node_count, size_t thread_count, const WorkerFunction& function);
  // Adds threads that must return soon after IsEnding() becomes true.
  void AddBackgroundWorkers(size_t node_count, size_t thread_count, const WorkerFunction& function);
  // `schedule` comes from ExpandFaults().
  void AddFaults(std::vector<ScheduledFault> schedule);

  // Runs the threads, printing progress, and adds the results to `report`["phases"]. Does nothing
  // if the benchmark has been aborted.
  void Run(Json& report);

  [[nodiscard]] Instant GetStart() const { return start_; }
  // Whether the workers other than the background ones have returned, or the run is aborted.
  [[nodiscard]] bool IsEnding() const { return is_ending_ || benchmark_.IsAborted(); }
  // Returns false, possibly early, if IsEnding().
  [[nodiscard]] bool WaitUntil(Instant instant) const;

 private:
  struct NamedLog {
    std::string name;
    LogOptions options;
    std::unique_ptr<OperationLog> log;
    OperationLog::Totals printed_totals;
  };
  struct Thread {
    Worker worker;
    WorkerFunction function;
    bool is_background;
  };

  void AddThreads(size_t node_count, size_t thread_count, const WorkerFunction& function,
                  bool is_background);
  void RunThreads();
  void InjectFaults();
  void PrintProgress(std::string_view text) const;
  void PrintRates(Duration period);

  Benchmark& benchmark_;
  const std::string name_;
  std::vector<NamedLog> logs_;
  std::deque<Thread> threads_;
  std::vector<ScheduledFault> faults_;
  Instant start_{};
  Instant end_{};
  std::atomic<bool> is_ending_ = false;
};

}  // namespace diskbound::bench
