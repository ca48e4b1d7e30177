#include "base/coverage.h"
#include "node/lock/delegation_policy.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

// Each of three nodes has one handle of a file. The simulator's checkers run after each test.
class LockDelegationTest : public FencingModeTest {
 protected:
  using enum LockMode;

  explicit LockDelegationTest(bool uses_read_leases = true)
      : cluster_(1, GetLeaseOptions(uses_read_leases)) {}

  static SimulatedClusterOptions GetLeaseOptions(bool uses_read_leases) {
    SimulatedClusterOptions options = GetOptions(3);
    options.uses_read_leases = uses_read_leases;
    return options;
  }

  void SetUp() override {
    ASSERT_OK(cluster_.MountAll());
    for (size_t index = 0; index < openers_.size(); ++index) {
      OpenFile(index);
    }
  }
  void TearDown() override { EXPECT_THAT(RunFinalCheck(cluster_), Succeeds()); }

  void OpenFile(size_t index) {
    openers_.at(index) = &CreateFile(cluster_, index, {cluster_.GetRoot(), "file"}, 0);
  }
  int SetLock(size_t index, LockMode mode, uint64_t offset = 0) {
    return cluster_
        .Run(index, {.type = OperationType::kSetLock,
                     .opener = openers_.at(index),
                     .lock = {LockKind::kFcntl, mode, offset, offset}})
        .error;
  }
  bool HasConflict(size_t index, LockMode mode, uint64_t offset = 0) {
    return cluster_
        .Run(index, {.type = OperationType::kTestLock,
                     .opener = openers_.at(index),
                     .lock = {LockKind::kFcntl, mode, offset, offset}})
        .has_lock_conflict;
  }
  bool LocksWithoutCommand(size_t index, LockMode mode) {
    const Instant start = cluster_.GetWorld().Now();
    return SetLock(index, mode) == 0 && SetLock(index, kUnlocked) == 0 &&
           cluster_.GetWorld().Now() == start;
  }
  void GainDelegation(size_t index, LockMode mode) {
    for (uint32_t count = 0; count <= DelegationPolicy::kMinThreshold; ++count) {
      LocksWithoutCommand(index, mode);
    }
    EXPECT_TRUE(LocksWithoutCommand(index, mode));
  }
  // Returns whether the last grant has required a refresh of the kernel's size.
  bool RepeatLock(size_t index, uint32_t count) {
    bool needs_refresh = false;
    for (; count > 0; --count) {
      EXPECT_EQ(SetLock(index, kExclusive), 0);
      needs_refresh =
          cluster_.GetNode(index).filesystem->TakeStalePages(openers_.at(index)->handle);
      EXPECT_EQ(SetLock(index, kUnlocked), 0);
    }
    return needs_refresh;
  }
  // Bug 2230.
  void ExpectNoDelayByCrashedWaiter() {
    ASSERT_EQ(SetLock(1, kShared), 0);
    for (uint32_t count = 0; count <= DelegationPolicy::kMinThreshold; ++count) {
      ASSERT_EQ(SetLock(0, kShared), 0);
      ASSERT_EQ(SetLock(0, kUnlocked), 0);
    }
    ASSERT_EQ(SetLock(0, kExclusive), EAGAIN);
    cluster_.GetWorld().RunFor(cluster_.GetLeasePeriod() / 100);
    cluster_.CrashNode(0);
    const Instant start = cluster_.GetWorld().Now();
    EXPECT_EQ(SetLock(1, kExclusive), 0);
    EXPECT_LT(cluster_.GetWorld().Now() - start, cluster_.GetLeasePeriod() / 100);
  }

  SimulatedCluster cluster_;
  std::array<const Operation*, 3> openers_{};
};

TEST_P(LockDelegationTest, SharedDelegationsCoexist) {
  GainDelegation(0, kShared);
  GainDelegation(1, kShared);
  EXPECT_EQ(SetLock(2, kShared), 0);
  EXPECT_TRUE(LocksWithoutCommand(0, kShared));
}

TEST_P(LockDelegationTest, UnusedDelegationIsNoConflict) {
  GainDelegation(0, kExclusive);
  EXPECT_FALSE(HasConflict(1, kShared));
  GainDelegation(2, kExclusive);
  EXPECT_EQ(SetLock(1, kExclusive), 0);
  EXPECT_EQ(SetLock(2, kShared), EAGAIN);
}

TEST_P(LockDelegationTest, RecallListsTheDelegatedLocks) {
  GainDelegation(0, kShared);
  ASSERT_EQ(SetLock(0, kShared), 0);
  EXPECT_EQ(SetLock(1, kExclusive, 1), 0);
  EXPECT_EQ(SetLock(1, kExclusive), EAGAIN);
  EXPECT_EQ(SetLock(0, kShared, 1), EAGAIN);
}

TEST_P(LockDelegationTest, SharedDelegationCoversNoExclusiveLock) {
  GainDelegation(0, kShared);
  ASSERT_EQ(SetLock(1, kShared), 0);
  EXPECT_EQ(SetLock(0, kExclusive), EAGAIN);
  EXPECT_EQ(SetLock(1, kExclusive), 0);
}

TEST_P(LockDelegationTest, DelegationEndsWithItsHandle) {
  GainDelegation(0, kExclusive);
  cluster_.Release(*openers_[0]);
  cluster_.GetWorld().RunFor(cluster_.GetLeasePeriod() / 100);
  cluster_.CrashNode(0);
  const Instant start = cluster_.GetWorld().Now();
  EXPECT_EQ(SetLock(1, kExclusive), 0);
  EXPECT_LT(cluster_.GetWorld().Now() - start, cluster_.GetLeasePeriod() / 100);
}

TEST_P(LockDelegationTest, DelegationEndsWithATakeover) {
  GainDelegation(0, kExclusive);
  cluster_.PauseNode(0);
  EXPECT_EQ(SetLock(1, kExclusive), 0);
  cluster_.ResumeNode(0);
  EXPECT_EQ(SetLock(0, kExclusive), EAGAIN);
}

TEST_P(LockDelegationTest, QueryTimesOutWhileALiveHolderCannotServeTheRecall) {
  GainDelegation(0, kExclusive);
  ASSERT_EQ(SetLock(0, kExclusive), 0);
  const Duration delay = cluster_.GetLeasePeriod() * 5 / 4;
  const Instant end = cluster_.GetWorld().Now() + delay;
  cluster_.GetHooks().intercept_command = [this, end](const LunCommand& command,
                                                      CommandPlan& plan) {
    const Instant now = cluster_.GetWorld().Now();
    if (now < end && command.process == cluster_.GetNode(0).process &&
        command.kind == Command::Kind::kRead && command.priority != Priority::kHeartbeat) {
      plan.reply_delay = end - now;
    }
  };
  cluster_.RecordFault(delay, 0);
  const Operation query = {
      .type = OperationType::kTestLock, .opener = openers_[1], .lock = {LockKind::kFcntl, kShared}};
  EXPECT_EQ(cluster_.Run(1, query).error, ETIMEDOUT);
  EXPECT_TRUE(HasConflict(1, kShared));
}

// Each node alternates between bursts of requests through a new handle, and idle periods.
TEST_P(LockDelegationTest, ConcurrentBurstsPassTheChecker) {
  World& world = cluster_.GetWorld();
  Random random(7);
  const auto run_bursts = [&](size_t index) -> Task<> {
    for (int burst = 0; burst < 8; ++burst) {
      co_await cluster_.GetNode(index).process->Sleep(cluster_.GetLeasePeriod() *
                                                      random.GenerateBelow(30) / 1000);
      const Operation open = {
          .type = OperationType::kOpen, .inode = openers_[0]->inode, .flags = O_RDWR};
      const Operation* const opener = co_await cluster_.Execute(index, open);
      const LockMode strongest_mode = random.ChooseValue({kShared, kExclusive});
      for (int count = 0; count < 50; ++count) {
        Operation request = {.type = OperationType::kSetLock, .opener = opener};
        for (const LockMode mode : {random.ChooseValue({kShared, strongest_mode}), kUnlocked}) {
          request.lock = {LockKind::kFlock, mode};
          co_await cluster_.Execute(index, request);
          co_await cluster_.GetNode(index).process->Sleep(cluster_.GetLeasePeriod() / 5000);
        }
      }
      cluster_.Release(*opener);
    }
  };
  TakeBranchCounts();
  std::vector<std::shared_ptr<std::optional<bool>>> results;
  results.reserve(openers_.size());
  for (size_t index = 0; index < openers_.size(); ++index) {
    results.push_back(world.Start(*cluster_.GetNode(index).process, run_bursts(index)));
  }
  for (const auto& result : results) {
    ASSERT_TRUE(
        world.RunUntil([&] { return result->has_value(); }, 10 * cluster_.GetLeasePeriod()));
  }
  EXPECT_GT(TakeBranchCounts()["advisory_lock.delegation_met"], 3);
}

TEST_P(LockDelegationTest, RepeatedLocksLeaveTheInodeUnchanged) {
  RepeatLock(0, DelegationPolicy::kMinThreshold + 1);
  size_t command_count = 0;
  cluster_.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& /*plan*/) {
    command_count += command.sector == openers_[0]->attributes.id.GetAddress().sector ? 1 : 0;
  };
  EXPECT_FALSE(RepeatLock(0, 10));
  cluster_.GetHooks().intercept_command = nullptr;
  EXPECT_EQ(command_count, 0);
}

// A peer can have written under a lock of its own until the delegation was listed.
TEST_P(LockDelegationTest, FirstDelegatedGrantRefreshesTheSize) {
  RepeatLock(0, DelegationPolicy::kMinThreshold - 1);
  ASSERT_EQ(SetLock(0, kExclusive), 0);
  cluster_.GetNode(0).filesystem->TakeStalePages(openers_[0]->handle);
  ASSERT_EQ(SetLock(0, kUnlocked), 0);
  EXPECT_TRUE(RepeatLock(0, 1));
}

TEST_P(LockDelegationTest, CrashOfAWaiterDelaysNoLock) { ExpectNoDelayByCrashedWaiter(); }

INSTANTIATE_TEST_SUITE_P(Fencing, LockDelegationTest, testing::Bool(), GetFencingModeName);

class DelegationWithoutLeaseTest : public LockDelegationTest {
 protected:
  DelegationWithoutLeaseTest() : LockDelegationTest(/*uses_read_leases=*/false) {}
};

TEST_P(DelegationWithoutLeaseTest, GrantNoticesATakeover) {
  RepeatLock(0, DelegationPolicy::kMinThreshold + 1);
  cluster_.PauseNode(0);
  EXPECT_EQ(SetLock(1, kExclusive), 0);
  cluster_.ResumeNode(0);
  EXPECT_EQ(SetLock(0, kExclusive), EAGAIN);
}

// Bug 2431.
TEST_P(DelegationWithoutLeaseTest, CrashInALoopOfLocksDelaysNoLock) {
  RepeatLock(0, 20);
  cluster_.CrashNode(0);
  const Instant start = cluster_.GetWorld().Now();
  EXPECT_EQ(SetLock(1, kExclusive, /*offset=*/100), 0);
  EXPECT_EQ(SetLock(1, kExclusive), 0);
  EXPECT_LT(cluster_.GetWorld().Now() - start, cluster_.GetLeasePeriod() / 100);
}

TEST_P(DelegationWithoutLeaseTest, CrashOfAWaiterDelaysNoLock) { ExpectNoDelayByCrashedWaiter(); }

INSTANTIATE_TEST_SUITE_P(Fencing, DelegationWithoutLeaseTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
