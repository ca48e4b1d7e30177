// The order in which contended advisory locks are granted, in virtual time.
#include "format/claim_records.h"
#include "support/contention_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// Each of four nodes has two processes. The parameter says whether they use read leases.
class LockQueuesTest : public ContentionFixture, public testing::WithParamInterface<bool> {
 protected:
  using enum LockMode;
  static constexpr size_t kNodeCount = 4;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StartNodes(kNodeCount, GetParam()));
    const InodeId file = MakeNode(0, {root, "file"})->id;
    for (size_t process = 0; process < handles.size(); ++process) {
      handles.at(process) =
          RunTask(process % kNodeCount, GetMount(process).Open(caller, file, O_RDWR)).value();
    }
  }

  Filesystem& GetMount(size_t process) { return GetFilesystem(process % kNodeCount); }
  Runtime& GetRuntime(size_t process) { return *cluster->GetNode(process % kNodeCount).process; }
  Task<Status> SetLock(size_t process, LockRange range, LockWait wait = {}) {
    const FileLock request = {range, process, handles.at(process)};
    co_return co_await GetMount(process).SetLock(request, wait);
  }
  Task<Status> SetFlock(size_t process, LockMode mode) {
    return SetLock(process, {LockKind::kFlock, mode}, {.is_blocking = true});
  }
  Task<Status> RunUnderFlock(size_t process, Duration idle_time = {}) {
    CO_RETURN_IF_ERROR(co_await SetFlock(process, kExclusive));
    holders.push_back(process);
    co_await GetRuntime(process).Sleep(200us);
    EXPECT_EQ(holders.back(), process);
    CO_RETURN_IF_ERROR(co_await SetFlock(process, kUnlocked));
    co_await GetRuntime(process).Sleep(idle_time);
    co_return Status();
  }
  // Polls for a shared lock and its upgrade to `mode`, as SQLite does, with a timeout of 5 s.
  Task<Status> RunTransaction(size_t process, LockMode mode) {
    for (int count = 0; count < 50; ++count) {
      Status status = co_await SetLock(process, {LockKind::kFcntl, kShared, 0, 0});
      if (status) {
        status = co_await SetLock(process, {LockKind::kFcntl, mode, mode == kShared ? 0U : 1U,
                                            mode == kShared ? 0U : 1U});
      }
      co_await GetRuntime(process).Sleep(status ? 30ms : 0ms);
      CO_RETURN_IF_ERROR(co_await SetLock(process, {LockKind::kFcntl, kUnlocked}));
      if (!HasErrorCode(status, EAGAIN)) {
        co_return status;
      }
      co_await GetRuntime(process).Sleep(100ms);
    }
    co_return MakeError(EBUSY);
  }
  void StartWaiter(size_t process) {
    GetWorld().Start(*cluster->GetNode(process % kNodeCount).process, RunUnderFlock(process));
    GetWorld().RunFor(100ms);
  }
  void RunLoops(size_t process_count, Duration max_step_time,
                const std::function<Task<Status>(size_t)>& step) {
    for (size_t process = 0; process < process_count; ++process) {
      StartLoop(process % kNodeCount,
                [=](Filesystem&, const std::string&) { return step(process); });
    }
    StopLoopsAfter(6s);
    for (const LoopResult& loop : loops) {
      EXPECT_EQ(loop.error_count, 0);
      EXPECT_LT(loop.max_step_time / 1ms, max_step_time / 1ms);
    }
  }

  std::array<FileHandle, 2 * kNodeCount> handles{};
  std::vector<size_t> holders;
};

TEST_P(LockQueuesTest, WaitersAreServedInTheOrderOfTheirArrival) {
  ASSERT_OK(RunTask(0, SetFlock(0, kExclusive)));
  for (const size_t process : {3, 1, 4, 2}) {
    StartWaiter(process);
  }
  GetWorld().RunFor(3s);
  ASSERT_OK(RunTask(0, SetFlock(0, kUnlocked)));
  GetWorld().RunFor(1s);
  EXPECT_THAT(holders, testing::ElementsAre(3, 1, 4, 2));
}

TEST_P(LockQueuesTest, SlowNodeGetsItsShare) {
  InterceptFirstNode(20ms);
  RunLoops(kNodeCount, 2s, [this](size_t process) { return RunUnderFlock(process, 5ms); });
  EXPECT_GT(loops[0].success_count * 3, loops[1].success_count);
}

TEST_P(LockQueuesTest, ProcessThatLocksAgainAtOnceYieldsAfterItsTimeSlice) {
  RunLoops(handles.size(), 2s, [this](size_t process) { return RunUnderFlock(process); });
  // Without a delegation, a lock and its unlock take eight round trips.
  EXPECT_GT(holders.size(), GetParam() ? 15000 : 500);
}

TEST_P(LockQueuesTest, PollingWritersAndAReaderAllProgress) {
  RunLoops(handles.size(), 3s, [this](size_t process) {
    return RunTransaction(process, process == 0 ? kShared : kExclusive);
  });
}

TEST_P(LockQueuesTest, CrashedWaiterDelaysItsSuccessorOnlyBriefly) {
  ASSERT_OK(RunTask(0, SetFlock(0, kExclusive)));
  StartWaiter(1);
  StartWaiter(2);
  cluster->CrashNode(1);
  ASSERT_OK(RunTask(0, SetFlock(0, kUnlocked)));
  GetWorld().RunFor(500ms);
  EXPECT_THAT(holders, testing::ElementsAre(2));
}

TEST_P(LockQueuesTest, InterruptedWaiterLeavesTheQueue) {
  ASSERT_OK(RunTask(0, SetFlock(0, kExclusive)));
  const LockWait wait = {true, [this, signal_time = GetWorld().Now() + 1s]() -> Status {
                           return GetWorld().Now() < signal_time ? Status() : MakeError(EINTR);
                         }};
  EXPECT_TRUE(HasErrorCode(RunTask(1, SetLock(1, {LockKind::kFlock, kExclusive}, wait)), EINTR));
  StartWaiter(2);
  ASSERT_OK(RunTask(0, SetFlock(0, kUnlocked)));
  GetWorld().RunFor(100ms);
  EXPECT_THAT(holders, testing::ElementsAre(2));
}

TEST_P(LockQueuesTest, RestartedWaiterKeepsItsPosition) {
  ASSERT_OK(RunTask(0, SetFlock(0, kExclusive)));
  const auto lock_despite_signals = [this]() -> Task<Status> {
    const LockWait wait = {true, []() -> Status { return MakeError(EINTR); }};
    const LockRange range = {LockKind::kFlock, kExclusive};
    while (HasErrorCode(co_await SetLock(1, range, wait), EINTR)) {
      co_await GetRuntime(1).Sleep(10ms);
    }
    co_return co_await RunUnderFlock(1);
  };
  GetWorld().Start(*cluster->GetNode(1).process, lock_despite_signals());
  GetWorld().RunFor(200ms);
  StartWaiter(2);
  StartWaiter(3);
  GetWorld().RunFor(1s);
  ASSERT_OK(RunTask(0, SetFlock(0, kUnlocked)));
  GetWorld().RunFor(2s);
  EXPECT_THAT(holders, testing::ElementsAre(1, 2, 3));
}

TEST_P(LockQueuesTest, SharedLockAndUpgradeOvertakeAnExclusiveWaiter) {
  ASSERT_OK(RunTask(0, SetFlock(0, kShared)));
  StartWaiter(4);
  const Instant start_time = GetWorld().Now();
  ASSERT_OK(RunTask(1, SetFlock(1, kShared)));
  ASSERT_OK(RunTask(1, SetFlock(1, kUnlocked)));
  ASSERT_OK(RunTask(0, SetFlock(0, kExclusive)));
  EXPECT_LT(GetWorld().Now() - start_time, 50ms);
}

TEST_P(LockQueuesTest, WaiterDoesNotMakeOtherNodesPollTheClaimTable) {
  ASSERT_OK(RunTask(1, SetFlock(1, kExclusive)));
  StartWaiter(2);
  const auto read_count = std::make_shared<size_t>();
  InterceptFirstNode({}, [=](const LunCommand& command, CommandPlan& /*plan*/) {
    *read_count += command.sector == kClaimTableSector ? 1 : 0;
  });
  for (int index = 0; index < 200; ++index) {
    ASSERT_OK(MakeNode(0, {root, std::to_string(index)}));
  }
  EXPECT_LT(*read_count, 8);
}

INSTANTIATE_TEST_SUITE_P(ReadLeases, LockQueuesTest, testing::Bool());

}  // namespace
}  // namespace diskbound
