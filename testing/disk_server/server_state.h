// What the threads of one disk server share.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "testing/disk_server/fault_injector.h"
#include "testing/disk_server/lun.h"
#include "testing/disk_server/service_queue.h"

namespace diskbound::disk_server {

struct ServerState {
  Status SetProfile(const Profile& profile) {
    if (std::cmp_greater(profile.latency_ns, kMaxFaultDuration.count())) {
      return MakeError(EINVAL, "latency is limited to 365 days");
    }
    latency = Duration(profile.latency_ns);
    queue.SetLimits(profile.bandwidth, profile.caw_rate, profile.command_rate);
    return {};
  }
  [[nodiscard]] Profile GetProfile() const {
    return {static_cast<uint64_t>(latency.load().count()), queue.GetBandwidth(), queue.GetCawRate(),
            queue.GetCommandRate()};
  }

  ServiceQueue queue;
  std::string token;
  std::unique_ptr<Lun> lun;
  FaultInjector faults;
  std::atomic<Duration> latency{};
  // Makes every worker look for ended stalls and superseded sessions.
  std::function<void()> wake_workers;
};

}  // namespace diskbound::disk_server
