// The state of one run of a workload: its mounts, its faults, its errors and its failures.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "testing/load_generator/fault_schedule.h"
#include "testing/load_generator/mount.h"
#include "testing/load_generator/report.h"

namespace diskbound::bench {

struct BenchmarkOptions {
  // Each is one node's view of the same directory.
  std::vector<std::string> mount_points;
  // A directory of `cluster up`. Supplies the defaults of `mount_points` and `device`.
  std::string cluster_directory;
  // The disk server whose commands are counted, if any.
  std::string device;
  // The directory to create in the mounts. The default is a new name.
  std::string directory_name;
  // Zero selects a random seed.
  uint64_t seed = 0;
  size_t threads_per_node = 4;
  Duration interval = std::chrono::seconds(10);
  // The user and group id under which the workers access the mounts. Requires root.
  std::optional<uid_t> uid;
  bool is_quiet = false;
  // Whether something other than the benchmark kills or pauses nodes.
  bool tolerates_faults = false;
};

// Thread-safe. A run passes unless it has a failure: wrong or lost data, or an error that no fault
// explains.
class Benchmark {
 public:
  // Creates the run's directory, and checks that every mount shows it. Raises RLIMIT_NOFILE.
  static Result<std::unique_ptr<Benchmark>> Create(BenchmarkOptions options);

  [[nodiscard]] const BenchmarkOptions& GetOptions() const { return options_; }
  [[nodiscard]] size_t GetNodeCount() const { return nodes_.size(); }
  [[nodiscard]] Mount& GetMount(size_t node_index) const { return *nodes_[node_index].mount; }
  // Null without `cluster_directory`.
  [[nodiscard]] const LocalCluster* GetCluster() const { return cluster_ ? &*cluster_ : nullptr; }
  // Returns a different well-mixed value at each call, decided by the seed.
  uint64_t DeriveSeed();

  // Applies BenchmarkOptions::uid to the calling thread.
  void SetThreadCredentials();

  void PrintProgress(std::string_view line) const;

  // Records a wrong answer. The run continues, to find the extent of the damage.
  void ReportFailure(const std::string& message);
  // Records a fatal error, which ends the run.
  void Abort(const std::string& message);
  [[nodiscard]] bool IsAborted() const { return is_aborted_; }
  // Returns whether `result` has a value, and aborts if not.
  template <typename T>
  bool Require(const Result<T>& result) {
    if (!result) {
      Abort(result.error().ToString());
    }
    return result.has_value();
  }
  // Records the error of an operation that began at `start`. Aborts unless a fault could explain
  // it; whether one does is decided at the end of the run.
  void ReportError(size_t node_index, Instant start, const Error& error);

  // Call before the workers start, if faults will be injected.
  void ExpectFaults() { expects_faults_ = true; }
  void AddFault(const FaultRecord& fault);
  // The injected faults or, with `tolerates_faults`, the periods in which each node had errors.
  [[nodiscard]] std::vector<FaultRecord> GetFaults() const;

  // Calls `operation` with the index of a node other than `excluded_node` (if there is another).
  // A thread keeps to one node unless that is much busier than the least busy one, so that a paused
  // node blocks few callers. Reports each error of the kind that a fault causes, and tries further
  // nodes. Returns the last result.
  Status CallOtherNode(size_t excluded_node, const std::function<Status(size_t)>& operation);
  static bool IsAvailabilityError(int code);

  // Appends "errors", "failure_count", "failures" and "passed" to `report`.
  void AppendVerificationResult(Json& report);

 private:
  struct alignas(64) Node {
    std::unique_ptr<Mount> mount;
    std::atomic<int> active_call_count = 0;
    std::atomic<Instant> last_error_time{};
  };
  struct ErrorRecord {
    size_t node_index;
    Instant start;
    Instant end;
    Error error;
  };

  Benchmark(BenchmarkOptions options, std::optional<LocalCluster> cluster);
  Status OpenMounts();
  size_t SelectOtherNode(size_t excluded_node);

  const BenchmarkOptions options_;
  const std::optional<LocalCluster> cluster_;
  std::vector<Node> nodes_;
  std::atomic<uint64_t> derived_seed_count_ = 0;
  std::atomic<uint64_t> selection_count_ = 0;
  // The threads that have selected a node.
  std::atomic<size_t> caller_count_ = 0;
  std::atomic<bool> is_aborted_ = false;
  bool expects_faults_;

  mutable std::mutex mutex_;
  std::vector<FaultRecord> faults_;
  std::vector<ErrorRecord> errors_;
  std::vector<std::string> first_failures_;
  uint64_t failure_count_ = 0;
};

}  // namespace diskbound::bench
