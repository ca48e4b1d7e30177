#include <gmock/gmock.h>

#include <asio/post.hpp>

#include "base/event_loop.h"
#include "base/synchronization.h"
#include "support/virtual_runtime.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

TEST(SchedulingTest, ShortAndLongTimeoutsExpireExactlyBesideOneThatEndsEarly) {
  VirtualRuntime runtime;
  const Instant start = runtime.Now();
  Event event(runtime);
  std::vector<Duration> end_times;
  const auto sleep_twice = [&](Duration first, Duration second) -> Task<> {
    co_await runtime.Sleep(first);
    event.Set();
    co_await runtime.Sleep(second);
    end_times.push_back(runtime.Now() - start);
  };
  const auto wait_for_event = [&]() -> Task<> { EXPECT_TRUE(co_await event.WaitFor(60ms)); };
  std::vector<Task<>> tasks;
  tasks.push_back(wait_for_event());
  tasks.push_back(sleep_twice(1ms, 10s));
  tasks.push_back(sleep_twice(2ms, 70ms));
  tasks.push_back(sleep_twice(40ms, 31ms));
  tasks.push_back(sleep_twice(1s, 50ms));
  runtime.Run(WhenAll(std::move(tasks)));
  EXPECT_THAT(end_times, testing::ElementsAre(71ms, 72ms, 1050ms, 10001ms));
}

// Returns how many of `handler_count` consecutive handlers precede a function of CallWhenIdle.
int CountHandlersBeforeIdleCall(int handler_count) {
  EventLoop loop;
  int run_count = 0;
  std::function<void()> handler = [&] {
    if (++run_count < handler_count) {
      asio::post(loop.GetContext(), handler);
    }
  };
  Event is_called(loop);
  loop.CallWhenIdle([&] { is_called.Set(); });
  asio::post(loop.GetContext(), handler);
  loop.Run(is_called.Wait());
  return run_count;
}

TEST(SchedulingTest, IdleCallFollowsReadyHandlersButDoesNotStarve) {
  EXPECT_EQ(CountHandlersBeforeIdleCall(2), 2);
  EXPECT_LT(CountHandlersBeforeIdleCall(1000), 10);
}

TEST(SchedulingTest, TimeoutExpiresWhileTheLoopNeverSleeps) {
  EventLoop loop;
  std::function<void()> handler = [&] { asio::post(loop.GetContext(), handler); };
  handler();
  Event event(loop);
  EXPECT_FALSE(loop.Run(event.WaitFor(60ms)));
}

}  // namespace
}  // namespace diskbound
