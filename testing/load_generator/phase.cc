#include "testing/load_generator/phase.h"

#include <pthread.h>

#include <algorithm>
#include <future>
#include <latch>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/units.h"
#include "testing/cpu_affinity/cpu_affinity.h"
#include "testing/disk_server/control_client.h"
#include "testing/load_generator/cpu_usage.h"
#include "testing/load_generator/lun_counters.h"

namespace diskbound::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressPeriod = 1s;
constexpr Duration kMaxSleepDuration = 100ms;

// A thread's heap takes two mappings, and a stack with a guard page two more. 16,384 threads would
// thus exceed the default of vm.max_map_count. Adjacent stacks without guards share one mapping.
void DisableStackGuards() {
  pthread_attr_t attributes;
  pthread_getattr_default_np(&attributes);
  pthread_attr_setguardsize(&attributes, 0);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

void MoveToNodeCpu(Benchmark& benchmark, size_t node_index) {
  const LocalCluster* cluster = benchmark.GetCluster();
  if (const std::optional<int> cpu =
          cluster != nullptr ? cluster->GetNodeCpu(node_index) : std::nullopt) {
    benchmark.Require(SetAllowedCpus({*cpu}));
  }
}

}  // namespace

OperationLog& Phase::AddLog(std::string name, LogOptions options) {
  logs_.push_back({.name = std::move(name),
                   .options = options,
                   .log = std::make_unique<OperationLog>(benchmark_.GetNodeCount())});
  return *logs_.back().log;
}

void Phase::AddWorkers(size_t node_count, size_t thread_count, const WorkerFunction& function) {
  AddThreads(node_count, thread_count, function, false);
}

void Phase::AddBackgroundWorkers(size_t node_count, size_t thread_count,
                                 const WorkerFunction& function) {
  AddThreads(node_count, thread_count, function, true);
}

void Phase::AddThreads(size_t node_count, size_t thread_count, const WorkerFunction& function,
                       bool is_background) {
  const WorkerFunction run_on_node_cpu = [this, function](Worker& worker) {
    MoveToNodeCpu(benchmark_, worker.node_index);
    function(worker);
  };
  for (size_t index = 0; index < thread_count; ++index) {
    const size_t node_index = node_count == kAnyNode ? 0 : index % node_count;
    threads_.push_back({.worker = {.index = index,
                                   .node_index = node_index,
                                   .mount = benchmark_.GetMount(node_index),
                                   .random = std::mt19937_64(benchmark_.DeriveSeed())},
                        .function = node_count == kAnyNode ? function : run_on_node_cpu,
                        .is_background = is_background});
  }
}

void Phase::AddFaults(std::vector<ScheduledFault> schedule) {
  faults_ = std::move(schedule);
  benchmark_.ExpectFaults();
}

bool Phase::WaitUntil(Instant instant) const {
  for (Instant now = GetTime(); now < instant && !IsEnding(); now = GetTime()) {
    SleepUntil(std::min(instant, now + kMaxSleepDuration));
  }
  return !IsEnding();
}

void Phase::Run(Json& report) {
  if (benchmark_.IsAborted()) {
    return;
  }
  const std::string& device = benchmark_.GetOptions().device;
  const auto fetch_counters = [&]() -> Result<disk_server::CounterReport> {
    return device.empty() ? MakeError(ENODEV) : disk_server::FetchCounters(device);
  };
  const auto counters_before = fetch_counters();
  const CpuUsage cpu_before = ReadCpuUsage(benchmark_.GetCluster());
  RunThreads();
  const CpuUsage cpu_after = ReadCpuUsage(benchmark_.GetCluster());
  const Duration elapsed = GetTime() - start_;
  const auto counters_after = fetch_counters();

  std::vector<FaultRecord> faults = benchmark_.GetFaults();
  std::erase_if(faults, [&](const FaultRecord& fault) { return fault.end < start_; });
  Json& summary = report["phases"][name_];
  for (const NamedLog& entry : logs_) {
    summary[entry.name] = entry.log->Summarize(
        start_, entry.options.compared_node_count,
        entry.options.has_intervals ? benchmark_.GetOptions().interval : 0s, faults);
  }
  const uint64_t operation_count = logs_.front().log->GetTotals().count;
  // A restart of the disk server resets its uptime and its counters.
  if (counters_before && counters_after &&
      Duration(counters_after->uptime_ns) >= Duration(counters_before->uptime_ns) + elapsed) {
    summary["lun"] = SummarizeLunCounters(*counters_before, *counters_after, operation_count);
  }
  AppendCpuUsage(cpu_before, cpu_after, end_ - start_, operation_count, summary);
}

void Phase::RunThreads() {
  const auto foreground_count = std::ranges::count(threads_, false, &Thread::is_background);
  std::latch foreground_done(foreground_count);
  // A thread's first allocation maps memory. All nodes' threads share one address space, whose lock
  // would then delay each node's reads of its callers' paths.
  constexpr size_t kInitialBufferSize = 64 << 10;
  std::latch prepared(std::ssize(threads_));
  std::promise<void> start_signal;
  const std::shared_future<void> started = start_signal.get_future().share();
  if (constexpr size_t kMaxGuardedThreadCount = 4096; threads_.size() > kMaxGuardedThreadCount) {
    DisableStackGuards();
  }
  std::vector<std::jthread> running;
  running.reserve(threads_.size() + 1);
  for (Thread& thread : threads_) {
    running.emplace_back([&, started] {
      benchmark_.SetThreadCredentials();
      Mount::GetThreadBuffer(kInitialBufferSize);
      prepared.count_down();
      started.wait();
      thread.function(thread.worker);
      if (!thread.is_background) {
        foreground_done.count_down();
      }
    });
  }
  const std::future<void> finished = std::async(std::launch::async, [&] {
    foreground_done.wait();
    end_ = GetTime();
    is_ending_ = true;
  });

  prepared.wait();
  start_ = GetTime();
  start_signal.set_value();
  running.emplace_back([this] { InjectFaults(); });
  Instant printed_time = start_;
  while (finished.wait_for(printed_time + kProgressPeriod - GetTime()) !=
         std::future_status::ready) {
    const Instant now = GetTime();
    PrintRates(now - std::exchange(printed_time, now));
  }
}

void Phase::InjectFaults() {
  std::vector<std::jthread> injectors;
  for (const ScheduledFault& fault : faults_) {
    if (!WaitUntil(start_ + fault.start_offset)) {
      if (!benchmark_.IsAborted()) {
        benchmark_.ReportFailure(
            fmt::format("the phase ended before the fault at {} s", ToSeconds(fault.start_offset)));
      }
      return;
    }
    injectors.emplace_back([this, &fault] {
      const Result<FaultRecord> record = InjectFault(
          fault, *benchmark_.GetCluster(), [this](std::string_view text) { PrintProgress(text); });
      if (benchmark_.Require(record)) {
        benchmark_.AddFault(*record);
      }
    });
  }
}

void Phase::PrintProgress(std::string_view text) const {
  benchmark_.PrintProgress(
      fmt::format("[{} {:3.0f} s] {}", name_, ToSeconds(GetTime() - start_), text));
}

void Phase::PrintRates(Duration period) {
  std::vector<std::string> fields;
  for (NamedLog& entry : logs_) {
    const OperationLog::Totals totals = entry.log->GetTotals();
    const OperationLog::Totals previous = std::exchange(entry.printed_totals, totals);
    fields.push_back(fmt::format(
        "{} {} ({:.0f}/s{})", entry.name, totals.count,
        ComputeRate(totals.count - previous.count, period),
        totals.bytes == 0 ? ""
                          : fmt::format(", {}/s", FormatSize(ComputeRate(
                                                      totals.bytes - previous.bytes, period)))));
  }
  PrintProgress(fmt::format("{}", fmt::join(fields, "; ")));
}

}  // namespace diskbound::bench
