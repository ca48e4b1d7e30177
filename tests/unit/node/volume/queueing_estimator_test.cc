#include "node/volume/queueing_estimator.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// Returns the delay after one sample of 1 ms and a minute of samples of 5 ms, `interval` apart.
Duration EstimateDelay(Duration interval) {
  QueueingEstimator estimator;
  estimator.AddSample(1ms, Instant());
  for (Instant now = interval; now < 1min; now += interval) {
    estimator.AddSample(5ms, now);
  }
  return estimator.GetDelay(/*jitter=*/0ms);
}

TEST(QueueingEstimatorTest, StandingQueueDoesNotBecomeTheBaseLatency) {
  EXPECT_NEAR(EstimateDelay(5ms) / 1.0ms, 3.75, 0.01);
}

TEST(QueueingEstimatorTest, JitterIsNoQueueingDelay) {
  QueueingEstimator estimator;
  // Uniform from 1 to 7 ms, which JitterEstimator reports as 2 ms.
  for (int index = 0; index < 700; ++index) {
    estimator.AddSample(1ms + index * 3 % 7 * 1ms, index * 10ms);
  }
  EXPECT_EQ(estimator.GetDelay(/*jitter=*/2ms), 0ms);
}

TEST(QueueingEstimatorTest, BaseLatencyFollowsASlowerDevice) {
  EXPECT_NEAR(EstimateDelay(200ms) / 1.0ms, 0, 0.01);
}

}  // namespace
}  // namespace diskbound
