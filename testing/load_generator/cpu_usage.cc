#include "testing/load_generator/cpu_usage.h"

#include <sys/resource.h>

#include <nlohmann/json.hpp>

namespace diskbound::bench {
namespace {

Duration ConvertToDuration(timeval time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

void AddMemberTime(const LocalCluster& cluster, ClusterMember member,
                   CpuUsage::ProcessTimes& times) {
  if (const Result<Process> process = cluster.OpenProcess(member)) {
    if (const std::optional<Duration> time = process->GetCpuTime()) {
      times.emplace(process->GetPid(), *time);
    }
  }
}

Duration SumIncreases(const CpuUsage::ProcessTimes& before, const CpuUsage::ProcessTimes& after) {
  Duration sum{};
  for (const auto& [pid, time] : after) {
    sum += before.contains(pid) ? time - before.at(pid) : time;
  }
  return sum;
}

}  // namespace

CpuUsage ReadCpuUsage(const LocalCluster* cluster) {
  rusage own_usage{};
  getrusage(RUSAGE_SELF, &own_usage);
  CpuUsage usage{.own_user_time = ConvertToDuration(own_usage.ru_utime),
                 .own_kernel_time = ConvertToDuration(own_usage.ru_stime)};
  if (cluster != nullptr) {
    AddMemberTime(*cluster, ClusterMember::ForDiskServer(), usage.disk_server_times);
    for (size_t index = 0; index < cluster->GetNodeCount(); ++index) {
      AddMemberTime(*cluster, ClusterMember::ForNode(index), usage.node_times);
    }
  }
  return usage;
}

void AppendCpuUsage(const CpuUsage& before, const CpuUsage& after, Duration duration,
                    uint64_t operation_count, Json& summary) {
  const Duration user_time = after.own_user_time - before.own_user_time;
  const Duration kernel_time = after.own_kernel_time - before.own_kernel_time;
  summary["load_generator_cores"] = {{"user", RoundFigure(1.0 * user_time / duration)},
                                     {"kernel", RoundFigure(1.0 * kernel_time / duration)}};
  if (operation_count == 0) {
    return;
  }
  const auto append_time = [&](const char* name, std::chrono::duration<double, std::micro> time) {
    summary["cpu_us_per_operation"][name] = RoundFigure(time.count() / operation_count);
  };
  if (!after.node_times.empty()) {
    append_time("nodes", SumIncreases(before.node_times, after.node_times));
    append_time("disk_server", SumIncreases(before.disk_server_times, after.disk_server_times));
  }
  append_time("load_generator", user_time + kernel_time);
}

}  // namespace diskbound::bench
