// A LUN with the modest profile, for tests of rates and latencies.
#pragma once

#include "support/memory_device.h"
#include "testing/disk_server/service_queue.h"

namespace diskbound {

// The disk server's timing model in virtual time, without contents. If it has a size, it stores
// all but bulk data.
class TimedDevice final : public MemoryDevice {
 public:
  static constexpr uint64_t kBandwidth = 3'500'000'000;

  explicit TimedDevice(Runtime& runtime, uint64_t size = 0)
      : MemoryDevice(size), runtime_(runtime) {
    queue.SetLimits(kBandwidth, 20'000);
  }

  Task<IoStatus> Execute(Command command) override {
    co_await runtime_.Sleep(Duration(runtime_.GenerateRandom(jitter.count())));
    const auto schedule = queue.Enqueue(runtime_.Now(), command.GetSize(),
                                        command.kind == Command::Kind::kCompareAndWrite);
    co_await runtime_.Sleep(schedule.departure + latency - runtime_.Now());
    transfer_time += schedule.transfer_time;
    caw_time += schedule.caw_time;
    co_return GetSectorCount() > 0 && command.priority != Priority::kData ? Apply(command)
                                                                          : IoStatus::kOk;
  }

  disk_server::ServiceQueue queue;
  Duration latency = std::chrono::milliseconds(1);
  Duration jitter = std::chrono::microseconds(200);
  Duration transfer_time{};
  Duration caw_time{};

 private:
  Runtime& runtime_;
};

}  // namespace diskbound
