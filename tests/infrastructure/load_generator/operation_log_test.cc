#include "testing/load_generator/operation_log.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace diskbound::bench {
namespace {

using namespace std::chrono_literals;

TEST(OperationLogTest, ComputesPercentilesRatesAndIntervals) {
  OperationLog log(2);
  for (int index = 1; index <= 100; ++index) {
    log.Record(index <= 10 ? 0 : 1, index * 99ms, index * 100ms, 1000);
  }
  const Json summary = log.Summarize(0s, 2, 5s, {});
  EXPECT_EQ(summary["latency_ms"], Json({{"p50", 50}, {"p99", 99}, {"max", 100}}));
  EXPECT_EQ(summary["per_second"], 10);
  EXPECT_EQ(summary["bytes_per_second"], 10'000);
  EXPECT_EQ(summary["node_per_second"], Json({{"slowest", 9}, {"fastest", 10}}));
  ASSERT_EQ(summary["intervals"].size(), 2);
  EXPECT_EQ(summary["intervals"][0]["latency_ms"]["max"], 49);
  EXPECT_EQ(summary["intervals"][1]["latency_ms"]["max"], 100);
}

TEST(OperationLogTest, SeparatesSurvivorsFromVictim) {
  OperationLog log(2);
  log.Record(0, 0s, 300ms);
  log.Record(0, 2s, 2020ms);
  log.Record(1, 900ms, 3s);
  log.Record(0, 9s, 9001ms);
  const Json summary =
      log.Summarize(0s, 0, 0s, {{.node_index = 1, .start = 1s, .end = 3s, .recovery_end = 4s}});
  EXPECT_EQ(summary["latency_ms"]["max"], 2100);
  EXPECT_EQ(summary["survivors"]["latency_ms"]["max"], 300);
  EXPECT_EQ(summary["survivors"]["during_faults"][0]["latency_ms"]["max"], 20);
  EXPECT_EQ(summary["survivors"]["during_faults"][0]["per_second"], 0.5);
}

}  // namespace
}  // namespace diskbound::bench
