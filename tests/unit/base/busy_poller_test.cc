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
    if (polls && event_delay > 1500us) {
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

// Returns how many of 1,000 waits block on a host with `cpu_count` CPUs.
int CountBlockingWaits(int cpu_count, Duration timeout, bool has_event) {
  BusyPoller poller(cpu_count);
  int blocking_count = 0;
  for (int count = 0; count < 1000; ++count) {
    poller.WaitForEvent(timeout, [&] { return has_event; }, [&] { ++blocking_count; });
  }
  return blocking_count;
}

TEST(BusyPollerTest, BlocksUnlessPollingFindsAnEventOrReachesTheTimeout) {
  EXPECT_LT(CountBlockingWaits(32, Duration::max(), /*has_event=*/true), 500);
  EXPECT_LT(CountBlockingWaits(32, Duration::zero(), /*has_event=*/false), 500);
  EXPECT_EQ(CountBlockingWaits(32, Duration::max(), /*has_event=*/false), 1000);
}

TEST(BusyPollerTest, AlwaysBlocksOnASmallHost) {
  EXPECT_EQ(CountBlockingWaits(2, Duration::max(), /*has_event=*/true), 1000);
}

}  // namespace
}  // namespace diskbound
