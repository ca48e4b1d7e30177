// The CPU time that a phase cost the nodes, the disk server and the load generator.
#pragma once

#include <map>

#include "testing/load_generator/report.h"
#include "testing/local_cluster/local_cluster.h"

namespace diskbound::bench {

struct CpuUsage {
  // By process ID, so that a restarted member counts from zero.
  using ProcessTimes = std::map<pid_t, Duration>;

  Duration own_user_time{};
  Duration own_kernel_time{};
  ProcessTimes node_times;
  ProcessTimes disk_server_times;
};

// `cluster` may be null.
CpuUsage ReadCpuUsage(const LocalCluster* cluster);

// Adds "load_generator_cores" and "cpu_us_per_operation" to `summary`. A process that has exited
// between the two readings is not counted.
void AppendCpuUsage(const CpuUsage& before, const CpuUsage& after, Duration duration,
                    uint64_t operation_count, Json& summary);

}  // namespace diskbound::bench
