#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "base/event_loop.h"
#include "base/synchronization.h"
#include "base/units.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

Task<int> ReturnAfter(Runtime& runtime, Duration delay, int value) {
  if (delay > 0ns) {
    co_await runtime.Sleep(delay);
  }
  co_return value;
}

TEST(RuntimeTest, WhenAllReturnsResultsInArgumentOrder) {
  EventLoop loop;
  std::vector<Task<int>> tasks;
  tasks.push_back(ReturnAfter(loop, 2ms, 1));
  tasks.push_back(ReturnAfter(loop, 0ms, 2));
  tasks.push_back(ReturnAfter(loop, 1ms, 3));
  EXPECT_THAT(loop.Run(WhenAll(std::move(tasks))), testing::ElementsAre(1, 2, 3));
}

TEST(RuntimeTest, DueTimersDoNotStarveTheDriver) {
  EventLoop loop;
  int wakeup_count = 0;
  const auto poll = [&]() -> Task<> {
    for (; wakeup_count < 1000; ++wakeup_count) {
      co_await loop.Sleep(1ns);
    }
  };
  loop.Spawn(poll());
  loop.RunReady();
  EXPECT_EQ(wakeup_count, 0);
  loop.DestroyTasks();
}

TEST(RuntimeTest, SemaphoreGrantsPermitsInRequestOrder) {
  EventLoop loop;
  Semaphore mutex(loop, 1);
  std::vector<int> order;
  const auto append = [&](int value) -> Task<> {
    const Semaphore::Permit permit = co_await mutex.Acquire();
    order.push_back(co_await ReturnAfter(loop, 1ms * (3 - value), value));
  };
  std::vector<Task<>> tasks;
  for (const int value : {0, 1, 2}) {
    tasks.push_back(append(value));
  }
  loop.Run(WhenAll(std::move(tasks)));
  EXPECT_THAT(order, testing::ElementsAre(0, 1, 2));
}

TEST(RuntimeTest, DestroyTasksUnwindsSuspendedCoroutines) {
  EventLoop loop;
  Event event(loop);
  bool is_unwound = false;
  const auto wait = [&]() -> Task<> {
    const absl::Cleanup mark = [&] { is_unwound = true; };
    co_await event.Wait();
  };
  loop.Spawn(wait());
  EXPECT_FALSE(loop.Run(event.WaitFor(1ms)));
  EXPECT_FALSE(is_unwound);
  loop.DestroyTasks();
  EXPECT_TRUE(is_unwound);
}

TEST(UnitsTest, ParsesSizesAndDurations) {
  EXPECT_EQ(ParseSize("400T").value(), 400'000'000'000'000);
  EXPECT_EQ(ParseSize("3.5G").value(), 3'500'000'000);
  EXPECT_EQ(ParseSize("32KiB").value(), 32768);
  EXPECT_EQ(ParseDuration("200us").value(), 200us);
  EXPECT_EQ(ParseSize("1g").value(), 1'000'000'000);
  EXPECT_EQ(ParseSize("512mib").value(), 512 << 20);
  EXPECT_EQ(ParseDuration("5min").value(), 300s);
  EXPECT_EQ(ParseDuration("1d").value(), 24h);
  for (const char* text : {"", "-1", "G", "1X", "32Gb", "nan", "inf", "99999999P"}) {
    EXPECT_FALSE(ParseSize(text)) << text;
  }
  EXPECT_FALSE(ParseDuration("20"));
}

}  // namespace
}  // namespace diskbound
