#include "device/jitter_estimator.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// Sends 1,000 pairs of simultaneous commands, a second apart. `get_latency` takes a command's
// index.
Duration EstimateJitter(const std::function<Duration(int)>& get_latency) {
  JitterEstimator estimator;
  for (int index = 0; index < 1000; ++index) {
    const Instant send_time = index * 1s;
    std::multimap<Instant, uint64_t> completions;
    for (const int offset : {0, 1}) {
      completions.emplace(send_time + get_latency(2 * index + offset),
                          estimator.RecordSend(send_time));
    }
    for (const auto& [time, sequence] : completions) {
      estimator.RecordCompletion(sequence, time);
    }
  }
  return estimator.GetJitter();
}

TEST(JitterEstimatorTest, UniformLatencyGivesAThirdOfItsRange) {
  std::mt19937_64 random(1);
  const Duration jitter = EstimateJitter([&](int) { return 2ms + random() % 6000 * 1us; });
  EXPECT_NEAR(jitter / 1.0ms, 2, 0.6);
}

TEST(JitterEstimatorTest, VaryingQueueIsNoJitter) {
  EXPECT_EQ(EstimateJitter([](int index) { return 1ms + index / 2 % 10 * 5ms + index % 2 * 1ms; }),
            0ms);
}

TEST(JitterEstimatorTest, OneStalledCommandHasLittleEffect) {
  EXPECT_LT(EstimateJitter([](int index) { return index == 1998 ? 900ms : 1ms; }), 200us);
}

}  // namespace
}  // namespace diskbound
