#include "testing/load_generator/fault_schedule.h"

#include "support/run_diskbound.h"

namespace diskbound::bench {
namespace {

using namespace std::chrono_literals;

TEST(FaultScheduleTest, ParsesOptionalDurationAndNode) {
  const ScheduledFault full = ParseFault("pause-node@5s+1.5m:2").value();
  EXPECT_EQ(full.kind, FaultKind::kPauseNode);
  EXPECT_EQ(full.start_offset, 5s);
  EXPECT_EQ(full.duration, 90s);
  EXPECT_EQ(full.node_index, 2);

  const ScheduledFault minimal = ParseFault("kill-disk-server@0").value();
  EXPECT_EQ(minimal.kind, FaultKind::kKillDiskServer);
  EXPECT_EQ(minimal.duration, std::nullopt);
  EXPECT_EQ(minimal.node_index, std::nullopt);
}

TEST(FaultScheduleTest, RejectsMalformedFaults) {
  for (const char* text : {"", "kill-node", "kill@1s", "kill-node@1", "kill-node@1s+x",
                           "kill-node@1s:-1", "kill-disk-server@1s:0"}) {
    EXPECT_TRUE(HasErrorCode(ParseFault(text), EINVAL)) << text;
  }
}

}  // namespace
}  // namespace diskbound::bench
