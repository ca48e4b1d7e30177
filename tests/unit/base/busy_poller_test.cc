#include "base/busy_poller.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// Returns how many of `wait_count` waits start by polling. An event follows each after
// `event_delay`, but a yield returns only after `yield_time`.
int CountPollingWaits(BusyPollPolicy& policy, Instant& now, int wait_count, Duration event_delay,
                      Duration yield_time = {}) {
  int polling_count = 0;
  for (int index = 0; index < wait_count; ++index) {
    const bool polls = policy.ShouldPoll(now);
    const Duration wait_time = polls ? std::max(event_delay, yield_time) : event_delay;
    polling_count += polls ? 1 : 0;
    if (polls && event_delay > 500us) {
      policy.RecordFailedPoll(now);
    } else {
      policy.RecordWait(now, polls ? yield_time : wait_time);
    }
    now += wait_time;
  }
  return polling_count;
}

TEST(BusyPollPolicyTest, PollsOnlyWhileEventsAreFrequent) {
  BusyPollPolicy policy;
  Instant now{};
  EXPECT_EQ(CountPollingWaits(policy, now, 1000, 5ms), 0);
  EXPECT_GT(CountPollingWaits(policy, now, 1000, 200us), 900);
  EXPECT_LT(CountPollingWaits(policy, now, 1000, 5ms), 20);
}

TEST(BusyPollPolicyTest, PeriodicCommandsOfAnIdleNodeDoNotStartPolling) {
  BusyPollPolicy policy;
  Instant now{};
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(CountPollingWaits(policy, now, 1, 50ms), 0);
    EXPECT_EQ(CountPollingWaits(policy, now, 2, 250us), 0);
  }
}

TEST(BusyPollPolicyTest, LosesLittleTimeBesideACpuBoundProgramAndResumesAfterIt) {
  BusyPollPolicy policy;
  Instant now{};
  CountPollingWaits(policy, now, 100000, 100us, /*yield_time=*/4ms);
  EXPECT_LT(now, 100000 * 110us);
  EXPECT_GT(CountPollingWaits(policy, now, 100000, 100us), 89000);
}

TEST(BusyPollerTest, BlocksUnlessPollingFindsAnEventOrReachesTheTimeout) {
  BusyPoller poller;
  bool has_blocked = false;
  const auto wait_for_event = [&](Duration timeout, bool has_event) {
    has_blocked = false;
    poller.WaitForEvent(timeout, [&] { return has_event; }, [&] { has_blocked = true; });
  };
  for (const bool has_event : {false, true}) {
    int polled_count = 0;
    for (int count = 0; count < 1000; ++count) {
      wait_for_event(has_event ? Duration::max() : Duration(), has_event);
      polled_count += has_blocked ? 0 : 1;
    }
    EXPECT_GT(polled_count, 0);
    wait_for_event(Duration::max(), /*has_event=*/false);
    EXPECT_TRUE(has_blocked);
    poller = {};
  }
}

}  // namespace
}  // namespace diskbound
