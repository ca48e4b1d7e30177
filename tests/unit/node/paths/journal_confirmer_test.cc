// The round trips that concurrent walks need for their confirmations.
#include "support/directory_key_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

using JournalConfirmerTest = DirectoryKeyFixture;

TEST_P(JournalConfirmerTest, WalkDoesNotWaitForASlowEarlierConfirmation) {
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  hooks_.frozen_time = process_.Now();
  InterceptFirst([](const LunCommand& /*command*/, CommandPlan& plan) { plan.reply_delay = 50ms; });
  world_.Start(process_, SendRequest({kThreadId + 1, inner_}, first_.ValidatePathWalk()));
  world_.RunFor(1ms);
  const Instant start_time = world_.Now();
  ASSERT_OK(Run(SendRequest({kThreadId + 2, inner_}, first_.ValidatePathWalk())));
  EXPECT_EQ((world_.Now() - start_time + 25ms) / 50ms, 1);
  hooks_.frozen_time.reset();
}

INSTANTIATE_TEST_SUITE_P(Fencing, JournalConfirmerTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
