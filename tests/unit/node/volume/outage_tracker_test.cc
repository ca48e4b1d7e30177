// Which unanswered commands count as an outage while others are answered.
#include "node/volume/outage_tracker.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class OutageTrackerTest : public testing::Test {
 protected:
  // Completes `command` after 10 s, during which reads are answered.
  void RunSlowCommand(const Command& command, bool is_answered) {
    tracker_.RecordIssue(now_, command);
    for (const Instant end = now_ + 10s; now_ < end;) {
      tracker_.RecordIssue(now_, {});
      now_ += 500ms;
      tracker_.RecordCompletion(now_, {}, /*is_answered=*/true);
    }
    tracker_.RecordCompletion(now_, command, is_answered);
  }

  OutageTracker tracker_{1s};
  Instant now_{1h};
};

TEST_F(OutageTrackerTest, OnlyAPromptRetryContinuesAnOutage) {
  const Command write = {.kind = Command::Kind::kWrite};
  RunSlowCommand(write, /*is_answered=*/false);
  RunSlowCommand(write, /*is_answered=*/false);
  tracker_.RecordIssue(now_, {});
  tracker_.RecordCompletion(now_, {}, /*is_answered=*/true);
  now_ += 1min;
  EXPECT_EQ(tracker_.GetOutageTime(now_), 19s);
  RunSlowCommand(write, /*is_answered=*/true);
  EXPECT_EQ(tracker_.GetOutageTime(now_ + 1min), 28s);
}

TEST_F(OutageTrackerTest, LateHeartbeatIsNoOutage) {
  RunSlowCommand({.kind = Command::Kind::kCompareAndWrite, .priority = Priority::kHeartbeat},
                 /*is_answered=*/true);
  EXPECT_EQ(tracker_.GetOutageTime(now_), 0s);
}

}  // namespace
}  // namespace diskbound
