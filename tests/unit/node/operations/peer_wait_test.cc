// Calls that wait: deferral, abandonment and outages without `io_timeout`.
#include "frontend/callers/repeated_calls.h"
#include "support/node_pair_fixture.h"
#include "support/run_with_waiter.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// `first_` has unsynced writes to "file". It heartbeats, but cannot commit.
class PeerWaitTest : public NodePairTest {
 protected:
  static constexpr pid_t kThreadId = 7;

  void SetUp() override {
    NodePairTest::SetUp();
    source_ = MakeName("file");
    target_ = MakeName("published");
    file_ = OpenAndAppend(first_, "file", "unsynced");
    InterceptFirst(
        [this](const LunCommand& command, CommandPlan& plan) { plan.is_held = IsCommit(command); });
  }

  Task<Status> Rename() { return second_.Rename(root_, source_, target_, RenameMode::kReplace); }
  // These two stand for the FUSE requests.
  int SendRename() {
    return RunForErrno(RunWithWaiter(
        waiter_, repeated_calls_.RunChange(kThreadId, target_, [this] { return Rename(); })));
  }
  Task<Status> HandleLookup() {
    co_await RunWithWaiter(waiter_, repeated_calls_.FinishDeferredWait(kThreadId));
    co_return Status();
  }

  EntryName source_;
  EntryName target_;
  OpenedFile file_;
  CallWaiter waiter_;
  RepeatedCalls repeated_calls_{process_};
};

TEST_P(PeerWaitTest, DeferredRenameTakesEffectOnlyWhenRepeated) {
  const Instant start = world_.Now();
  ASSERT_EQ(SendRename(), ESTALE);
  EXPECT_LT(world_.Now() - start, 60ms);
  const auto lookup = world_.Start(process_, HandleLookup());
  world_.RunFor(5s);
  ASSERT_FALSE(lookup->has_value());
  Heal();
  ASSERT_TRUE(lookup->has_value());
  EXPECT_EQ(ReadText(second_, "file"), "unsynced");
  EXPECT_EQ(SendRename(), 0);
  EXPECT_EQ(ReadText(second_, "published"), "unsynced");
}

TEST_P(PeerWaitTest, RepeatedRenameReturnsTheTimeoutOfItsDeferredWait) {
  const Instant start = world_.Now();
  ASSERT_EQ(SendRename(), ESTALE);
  ASSERT_OK(Run(HandleLookup()));
  EXPECT_EQ(SendRename(), ETIMEDOUT);
  EXPECT_GT(world_.Now() - start, kLeasePeriod - 1s);
  EXPECT_LT(world_.Now() - start, kLeasePeriod + 1s);
}

// Bug 804: the deferred wait succeeds, and the repetition waits for a second stall.
TEST_P(PeerWaitTest, RepeatedRenameKeepsItsDeadline) {
  const Instant start = world_.Now();
  ASSERT_EQ(SendRename(), ESTALE);
  const auto lookup = world_.Start(process_, HandleLookup());
  world_.RunFor(kLeasePeriod * 3 / 4);
  lun_.SetInterceptor([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  lun_.Heal();
  ASSERT_TRUE(world_.RunUntil([&] { return lookup->has_value(); }, kLeasePeriod / 8));
  ASSERT_OK(Run(Append(first_, file_.handle, "more")));
  InterceptFirst(
      [this](const LunCommand& command, CommandPlan& plan) { plan.is_held = IsCommit(command); });
  EXPECT_EQ(SendRename(), ETIMEDOUT);
  EXPECT_LT(world_.Now() - start, kLeasePeriod + 1s);
}

TEST_P(PeerWaitTest, TimeoutOfADeferredWaitDoesNotFailAnotherChange) {
  ASSERT_EQ(SendRename(), ESTALE);
  ASSERT_OK(Run(HandleLookup()));
  target_ = MakeName("other");
  const Instant start = world_.Now();
  EXPECT_EQ(SendRename(), ETIMEDOUT);
  EXPECT_GT(world_.Now() - start, kLeasePeriod - 1s);
}

TEST_P(PeerWaitTest, EstaleIsNotSentUnlessTheKernelRepeatsTheCall) {
  ASSERT_EQ(SendRename(), ESTALE);
  EXPECT_EQ(SendRename(), ETIMEDOUT);
  EXPECT_EQ(SendRename(), ESTALE);
}

TEST_P(PeerWaitTest, AbandonedCallEndsWithinASecondAndHasNoEffect) {
  const Instant abandon_time = world_.Now() + 3s;
  waiter_.is_abandoned = [&] { return world_.Now() >= abandon_time; };
  EXPECT_EQ(RunForErrno(RunWithWaiter(waiter_, Rename())), ETIMEDOUT);
  EXPECT_GE(world_.Now(), abandon_time);
  EXPECT_LT(world_.Now(), abandon_time + 1100ms);
  Heal();
  EXPECT_EQ(ReadText(second_, "file"), "unsynced");
}

TEST_P(PeerWaitTest, OpenForWritingWaitsForTheWriter) {
  const auto open = world_.Start(process_, second_.Open(root_, file_.attributes.id, O_WRONLY));
  world_.RunFor(5s);
  ASSERT_FALSE(open->has_value());
  Heal();
  ASSERT_OK(open->value());
}

TEST_P(PeerWaitTest, CallOutlastsALongOutage) {
  Heal();
  lun_.Stall(10min);
  const Instant start = world_.Now();
  ASSERT_OK(Run(Rename()));
  EXPECT_GE(world_.Now() - start, 10min);
  EXPECT_EQ(ReadText(first_, "published"), "unsynced");
}

INSTANTIATE_TEST_SUITE_P(Fencing, PeerWaitTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
