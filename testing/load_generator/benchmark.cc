#include "testing/load_generator/benchmark.h"

#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <nlohmann/json.hpp>
#include <random>

#include "base/descriptor_table.h"
#include "testing/disk_server/control_client.h"
#include "testing/local_cluster/fuse_mount.h"

namespace diskbound::bench {
namespace {

constexpr size_t kMaxListedFailureCount = 20;
constexpr size_t kMaxAttemptCount = 8;
// How long after an error a node is the last choice of CallOtherNode().
constexpr Duration kAvoidancePeriod = std::chrono::seconds(1);

Status ApplyClusterDefaults(const LocalCluster& cluster, BenchmarkOptions& options) {
  if (!options.mount_points.empty()) {
    return MakeError(EINVAL, "--cluster supplies the mount points; do not list them as well");
  }
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
    options.mount_points.push_back(cluster.GetMountPoint(index));
    if (!IsMounted(cluster.GetMountPoint(index))) {
      return MakeError(ENOTCONN, "{} is not mounted", options.mount_points.back());
    }
  }
  if (options.device.empty()) {
    options.device = cluster.GetDevice();
  }
  return {};
}

}  // namespace

Benchmark::Benchmark(BenchmarkOptions options, std::optional<LocalCluster> cluster)
    : options_(std::move(options)),
      cluster_(std::move(cluster)),
      nodes_(options_.mount_points.size()),
      expects_faults_(options_.tolerates_faults) {}

Result<std::unique_ptr<Benchmark>> Benchmark::Create(BenchmarkOptions options) {
  if (options.uid && geteuid() != 0) {
    return MakeError(EPERM, "--uid requires root");
  }
  // Each thread holds a descriptor, and the default soft limit is only 1,024.
  PrepareDescriptorTable();
  std::optional<LocalCluster> cluster;
  if (!options.cluster_directory.empty()) {
    ASSIGN_OR_RETURN(cluster, LocalCluster::Open(options.cluster_directory));
    RETURN_IF_ERROR(ApplyClusterDefaults(*cluster, options));
  }
  if (options.mount_points.empty() || options.mount_points.size() > ClusterOptions::kMaxNodeCount) {
    return MakeError(EINVAL, "expected 1 to {} mount points, or --cluster",
                     ClusterOptions::kMaxNodeCount);
  }
  if (!options.device.empty()) {
    RETURN_IF_ERROR(disk_server::FetchCounters(options.device));
  }
  std::random_device random;
  if (options.seed == 0) {
    options.seed = random();
  }
  if (options.directory_name.empty()) {
    options.directory_name = fmt::format("bench-{:08x}", random());
  }
  std::unique_ptr<Benchmark> benchmark(new Benchmark(std::move(options), std::move(cluster)));
  RETURN_IF_ERROR(benchmark->OpenMounts());
  return benchmark;
}

Status Benchmark::OpenMounts() {
  for (size_t index = 0; index < GetNodeCount(); ++index) {
    ASSIGN_OR_RETURN(nodes_[index].mount,
                     Mount::Open(options_.mount_points[index], options_.directory_name));
  }
  RETURN_IF_ERROR(GetMount(0).CreateDirectory(""));
  if (options_.uid && chown(GetMount(0).GetPath().c_str(), *options_.uid, *options_.uid) != 0) {
    return MakeSystemError("chown", GetMount(0).GetPath().native());
  }
  for (size_t index = 1; index < GetNodeCount(); ++index) {
    if (const Result<uint64_t> size = GetMount(index).GetFileSize(""); !size) {
      std::ignore = GetMount(0).RemoveDirectory("");
      return MakeError(size.error().code, "{} does not show a directory created in {}: {}",
                       options_.mount_points[index], options_.mount_points[0],
                       size.error().ToString());
    }
  }
  return {};
}

uint64_t Benchmark::DeriveSeed() { return MixBits(MixBits(options_.seed) + ++derived_seed_count_); }

void Benchmark::SetThreadCredentials() {
  if (!options_.uid) {
    return;
  }
  const uid_t uid = *options_.uid;
  // glibc's setgroups would change all threads.
  const bool has_no_groups = syscall(SYS_setgroups, 0, nullptr) == 0;
  setfsgid(uid);
  setfsuid(uid);
  // These calls report no errors, but return the previous id.
  if (!has_no_groups || static_cast<uid_t>(setfsuid(uid)) != uid) {
    Abort(fmt::format("cannot change a worker's user id to {}", uid));
  }
}

void Benchmark::PrintProgress(std::string_view line) const {
  if (!options_.is_quiet) {
    fmt::print(stderr, "{}\n", line);
  }
}

void Benchmark::ReportFailure(const std::string& message) {
  const std::lock_guard lock(mutex_);
  if (++failure_count_ <= kMaxListedFailureCount) {
    first_failures_.push_back(message);
    PrintProgress("FAILURE: " + message);
  }
}

void Benchmark::Abort(const std::string& message) {
  is_aborted_ = true;
  ReportFailure(message);
}

bool Benchmark::IsAvailabilityError(int code) {
  return code == EIO || code == ETIMEDOUT || code == ESTALE || code == ENOTCONN ||
         code == ECONNABORTED;
}

void Benchmark::ReportError(size_t node_index, Instant start, const Error& error) {
  if (!expects_faults_ || !IsAvailabilityError(error.code)) {
    Abort(error.ToString());
    return;
  }
  nodes_[node_index].last_error_time = GetTime();
  const std::lock_guard lock(mutex_);
  errors_.push_back({node_index, start, GetTime(), error});
}

void Benchmark::AddFault(const FaultRecord& fault) {
  const std::lock_guard lock(mutex_);
  faults_.insert(std::ranges::upper_bound(faults_, fault.start, {}, &FaultRecord::start), fault);
}

std::vector<FaultRecord> Benchmark::GetFaults() const {
  const std::lock_guard lock(mutex_);
  if (!options_.tolerates_faults) {
    return faults_;
  }
  std::map<size_t, FaultRecord> periods;
  for (const ErrorRecord& error : errors_) {
    FaultRecord& period = periods[error.node_index];
    period.start = period.node_index ? std::min(period.start, error.start) : error.start;
    period.node_index = error.node_index;
    period.end = period.recovery_end = error.end;
  }
  std::vector<FaultRecord> faults = faults_;
  for (auto& [node_index, period] : periods) {
    period.description = fmt::format("errors on node-{}", node_index);
    faults.push_back(period);
  }
  return faults;
}

size_t Benchmark::SelectOtherNode(size_t excluded_node) {
  constexpr int kErrorPenalty = 1 << 20;
  constexpr int kMaxExtraCallCount = 8;
  const size_t candidate_count = GetNodeCount() - 1;
  const uint64_t rotation = MixBits(++selection_count_) >> 32;
  const Instant now = GetTime();
  const auto get_cost = [&](size_t index) {
    const bool has_failed = now < nodes_[index].last_error_time.load() + kAvoidancePeriod;
    return nodes_[index].active_call_count + (has_failed ? kErrorPenalty : 0);
  };
  // A real thread runs on one host. One that visits every mount gets a call counter from each node,
  // and all of them slow its system calls and context switches.
  thread_local const size_t thread_index = caller_count_++;
  size_t best_index = thread_index % GetNodeCount();
  int best_cost = best_index == excluded_node ? INT_MAX : get_cost(best_index) - kMaxExtraCallCount;
  for (size_t step = 0; step < candidate_count && best_cost > 0; ++step) {
    const size_t index = (excluded_node + 1 + (rotation + step) % candidate_count) % GetNodeCount();
    if (const int cost = get_cost(index); cost < best_cost) {
      best_index = index;
      best_cost = cost;
    }
  }
  return best_index;
}

Status Benchmark::CallOtherNode(size_t excluded_node,
                                const std::function<Status(size_t)>& operation) {
  for (size_t attempt = 1;; ++attempt) {
    const size_t index = SelectOtherNode(excluded_node);
    const Instant start = GetTime();
    ++nodes_[index].active_call_count;
    Status status = operation(index);
    --nodes_[index].active_call_count;
    if (status || !IsAvailabilityError(status.error().code)) {
      return status;
    }
    ReportError(index, start, status.error());
    if (IsAborted() || attempt == kMaxAttemptCount) {
      return status;
    }
  }
}

void Benchmark::AppendVerificationResult(Json& report) {
  const std::vector<FaultRecord> faults = GetFaults();
  std::map<std::string, uint64_t> error_counts;
  for (const ErrorRecord& record : errors_) {
    ++error_counts[strerrorname_np(record.error.code)];
    if (std::ranges::none_of(faults, [&](const FaultRecord& fault) {
          return fault.Impairs(record.node_index, record.start, record.end);
        })) {
      ReportFailure("error on a node without a fault: " + record.error.ToString());
    }
  }
  for (const Node& node : nodes_) {
    if (node.mount->GetRetryCount() > 0) {
      error_counts["ETIMEDOUT_retried"] += node.mount->GetRetryCount();
    }
  }
  report["errors"] = error_counts;
  report["failure_count"] = failure_count_;
  report["failures"] = first_failures_;
  report["passed"] = failure_count_ == 0;
}

}  // namespace diskbound::bench
