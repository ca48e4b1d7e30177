#include "node/membership/bandwidth_estimator.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// Two nodes that have each written `written_bytes`.
SlotTable MakeWriterTable(uint64_t written_bytes, Duration wall_time, uint32_t first_incarnation) {
  SlotTable table;
  for (uint32_t index = 0; index < 2; ++index) {
    Slot& slot = table.emplace_back().value;
    slot.state = SlotState::kLive;
    slot.incarnation = Incarnation(first_incarnation + index);
    slot.statistics = {.wall_time = wall_time.count(), .written_bytes = written_bytes};
  }
  return table;
}

TEST(BandwidthEstimatorTest, FollowsTheHighestRecentRateOfAllNodes) {
  BandwidthEstimator estimator(4s);
  const auto add_table = [&](Instant now, uint64_t written_bytes, Duration wall_time,
                             uint32_t first_incarnation = 1) {
    estimator.AddTable(MakeWriterTable(written_bytes, wall_time, first_incarnation), now);
    return estimator.GetBandwidth();
  };
  EXPECT_EQ(add_table(10s, 5000, 10s), 0);
  EXPECT_EQ(add_table(11s, 5300, 11s), 0);
  EXPECT_DOUBLE_EQ(add_table(14s, 5400, 14s), 200);
  // Neither late heartbeats, nor a step of the clocks, nor new incarnations raise it.
  EXPECT_DOUBLE_EQ(add_table(18s, 6200, 22s), 200);
  EXPECT_DOUBLE_EQ(add_table(22s, 6600, 1s), 200);
  EXPECT_DOUBLE_EQ(add_table(26s, 90'000, 5s, 3), 180);
}

}  // namespace
}  // namespace diskbound
