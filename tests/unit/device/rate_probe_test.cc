#include "device/rate_probe.h"

#include <gtest/gtest.h>

#include "support/timed_device.h"
#include "testing/simulator/world.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class RateProbeTest : public testing::Test {
 protected:
  ~RateProbeTest() override { process_.Crash(); }

  LunRates MeasureLun(uint64_t caw_rate, uint64_t command_rate) {
    lun_.queue.SetLimits(TimedDevice::kBandwidth, caw_rate, command_rate);
    return world_.Run(process_, MeasureRates(process_, lun_, SectorNumber(7))).value();
  }

  World world_{1};
  SimulatedProcess& process_ = world_.StartProcess(world_.AddMachine());
  TimedDevice lun_{process_};
};

TEST_F(RateProbeTest, FindsTheLimitsOfTheLimitedProfile) {
  const LunRates rates = MeasureLun(20'000, 100'000);
  EXPECT_NEAR(rates.caw_rate, 20'000, 1'000);
  EXPECT_NEAR(rates.read_rate, 100'000, 5'000);
  EXPECT_LT(rates.GetTileRate(), MeasureLun(20'000, 0).GetTileRate());
}

TEST_F(RateProbeTest, KeepsTheQueueOfASlowLunShort) {
  const Instant start = process_.Now();
  EXPECT_NEAR(MeasureLun(10, 0).caw_rate, 10, 1);
  EXPECT_LT(process_.Now() - start, 1s);
}

}  // namespace
}  // namespace diskbound
